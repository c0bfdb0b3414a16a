package changeset

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/zstd"

	"quorate/internal/harness/require"
	"quorate/internal/platform/codec"
	"quorate/internal/storage/filesystem/memoryfs"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

func openSmallStore(t testing.TB) *pagestore.Store {
	return pagestoretest.OpenStore(t, pagestoretest.MakeOptions(memoryfs.New()))
}

func encodeChange(t testing.TB, change *pagestore.Change) (entries [][]byte) {
	require.NoError(t, new(Encoder).Encode(change, Header{Format: FirstFormat}, func(entry []byte) error {
		entries = append(entries, entry)
		return nil
	}))
	return entries
}

func applyEntries(applier *Applier, entries ...[]byte) error {
	for _, entry := range entries {
		_, body, err := SplitEntry(entry)
		if err := errors.Join(err, applier.Add(body)); err != nil {
			return err
		}
	}
	return applier.Flush()
}

// changeRandomly writes or truncates. Some writes exceed the cache, so that the writer spills.
func changeRandomly(t *testing.T, random *rand.Rand, model *pagestoretest.Model, writer *pagestore.Writer) {
	space := pagestore.Space(random.IntN(2))
	switch random.IntN(12) {
	case 0:
		require.NoError(t, model.Truncate(writer, space, random.Uint32N(60)))
	case 1:
		require.NoError(t, model.WritePages(writer, space, random.Uint32N(20), 100, random.Uint64()))
	default:
		similarSeed := random.Uint64()<<32 | 1
		require.NoError(t, model.WritePages(writer, space, random.Uint32N(10), 1+random.Uint32N(3), similarSeed))
	}
}

func TestFollowerEqualsThePublishedVersionsOfItsLeader(t *testing.T) {
	type sealedChange struct {
		change *pagestore.Change
		model  pagestoretest.Model
	}
	for seed := range require.ScaleSeedCount(12) {
		random, leader, follower := rand.New(rand.NewPCG(seed, 0)), openSmallStore(t), openSmallStore(t)
		writer, applier := leader.Writer(), NewApplier(follower)
		var pending, saved, published pagestoretest.Model
		var sealed []sealedChange
		for index := range uint64(200) {
			switch random.IntN(14) {
			case 0:
				writer.SetSavepoint()
				saved = pending.Clone()
			case 1:
				writer.Rollback()
				pending = saved.Clone()
			case 2, 3, 4:
				sealed = append(sealed, sealedChange{writer.Seal(), pending.Clone()})
				saved = pending.Clone()
			case 5:
				require.NoError(t, writer.DiscardUnpublished())
				pending, saved, sealed = published.Clone(), published.Clone(), nil
			case 6:
				require.NoError(t, pagestoretest.CheckpointLatest(t, leader))
			case 7, 8:
				if len(sealed) == 0 {
					continue
				}
				count := 1 + random.IntN(len(sealed))
				var entries [][]byte
				for _, committed := range sealed[:count] {
					entries = append(entries, encodeChange(t, committed.change)...)
				}
				require.NoError(t, leader.Publish(sealed[count-1].change, index, nil))
				require.NoError(t, applyEntries(applier, entries...))
				require.NoError(t, follower.Writer().Commit(index, nil))
				published, sealed = sealed[count-1].model, sealed[count:]
				require.NoError(t, published.VerifyLatest(follower))
			default:
				changeRandomly(t, random, &pending, writer)
				continue
			}
			if err := errors.Join(published.VerifyLatest(leader), pending.VerifyPages(writer)); err != nil {
				t.Fatalf("seed %d, step %d: %v", seed, index, err)
			}
		}
	}
}

func TestLargeChangeIsSplitIntoBoundedEntries(t *testing.T) {
	var model pagestoretest.Model
	leader := openSmallStore(t)
	require.NoError(t, model.WritePages(leader.Writer(), 0, 0, 1000, 1))
	entries := encodeChange(t, leader.Writer().Seal())
	for part, entry := range entries {
		header, _, err := SplitEntry(entry)
		if err != nil || header.Part != uint64(part) || header.IsFinal != (part == len(entries)-1) || len(entry) > maxPartBytes+2*pagestore.PageSize {
			t.Fatalf("entry %d of %d has %d bytes, header %+v and error %v", part, len(entries), len(entry), header, err)
		}
	}
}

func TestBundlesAreShorterAndHaveTheSameOperations(t *testing.T) {
	const pageCount = 3000
	leader, random := openSmallStore(t), rand.NewChaCha8([32]byte{})
	page := make([]byte, pagestore.PageSize)
	_, _ = random.Read(page)
	for number := range uint32(pageCount) { // Each page is incompressible by itself, and similar to the others.
		_, _ = random.Read(page[:100])
		require.NoError(t, leader.Writer().WritePage(0, number, page))
	}
	change := leader.Writer().Seal()
	encodeBodies := func(format uint64) (bodies []byte) {
		encoder := Encoder{ShouldBundle: func() bool { return true }}
		require.NoError(t, encoder.Encode(change, Header{Format: format}, func(entry []byte) error {
			_, body, err := SplitEntry(entry)
			bodies = append(bodies, body...)
			return err
		}))
		return bodies
	}
	plain, bundled := encodeBodies(Format050), encodeBodies(Format060)
	var expanded []byte
	require.NoError(t, VisitOperations(bundled, func(_ Target, encoded []byte) { expanded = append(expanded, encoded...) }))
	if len(bundled) > len(plain)/10 || !bytes.Equal(expanded, plain) {
		t.Fatalf("bundles of %d bytes expand to %d, expected the %d bytes of format 5", len(bundled), len(expanded), len(plain))
	}

	follower := openSmallStore(t)
	applier := NewApplier(follower)
	require.NoError(t, applier.Add(bundled))
	if len(applier.operations) > 0 {
		t.Errorf("%d operations remain queued, expected a flush after %d bytes", len(applier.operations), maxBundledBytes)
	}
	var applied, replayed [pagestore.PageSize]byte
	require.NoError(t, follower.Writer().ReadPage(0, pageCount-1, applied[:]))
	require.NoError(t, ReplayPage(bundled, pagestore.PageID{Number: pageCount - 1}, &replayed))
	if !bytes.Equal(applied[:], page) || replayed != applied {
		t.Error("the last page differs from the leader's")
	}
}

func TestInvalidBundlesAreMalformed(t *testing.T) {
	encoder := bundleEncoderPool.Get().(*zstd.Encoder)
	buildBundle := func(content []byte) []byte {
		return appendOperation(nil, operation{kind: operationBundle, content: encoder.EncodeAll(content, nil)})
	}
	resize := appendOperation(nil, operation{kind: operationResize})
	for name, body := range map[string][]byte{
		"uncompressed": appendOperation(nil, operation{kind: operationBundle, content: resize}),
		"nested":       buildBundle(buildBundle(resize)),
		"oversized":    buildBundle(bytes.Repeat(resize, maxBundleBytes)),
	} {
		if err := VisitOperations(body, func(Target, []byte) {}); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("%s: error = %v, expected ErrMalformed", name, err)
		}
	}
}

func TestPatchOfAnotherBaseIsDamage(t *testing.T) {
	leader, page := openSmallStore(t), pagestoretest.MakePage(1)
	require.NoError(t, leader.Writer().WritePage(0, 0, page))
	leader.Writer().Seal()
	page[0]++
	require.NoError(t, leader.Writer().WritePage(0, 0, page))
	if err := applyEntries(NewApplier(openSmallStore(t)), encodeChange(t, leader.Writer().Seal())...); !errors.Is(err, pagestore.ErrCorrupt) {
		t.Fatalf("error = %v, expected ErrCorrupt", err)
	}
}

func FuzzApplyEntry(f *testing.F) {
	var model pagestoretest.Model
	store := openSmallStore(f)
	require.NoError(f, model.WritePages(store.Writer(), 0, 0, 2, 1))
	f.Add(encodeChange(f, store.Writer().Seal())[0])
	applier := NewApplier(store)
	f.Fuzz(func(t *testing.T, entry []byte) {
		defer applier.Rollback()
		err := applyEntries(applier, entry)
		if err != nil && !errors.Is(err, codec.ErrMalformed) && !errors.Is(err, ErrUnknownFormat) && !errors.Is(err, pagestore.ErrCorrupt) {
			t.Fatalf("unclassified error %v for entry %x", err, entry)
		}
	})
}
