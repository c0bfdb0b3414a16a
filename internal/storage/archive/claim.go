package archive

import (
	"context"
	"errors"
	"io/fs"

	"github.com/zeebo/xxh3"

	"quorate/internal/platform/codec"
)

const claimDirectory = "claims"

// Claim fixes the entries of a segment before its upload. All writers of a history follow one chain of
// claims, so two clusters cannot store different entries for an index.
type Claim struct {
	LastIndex uint64
	// Digest covers the term and fingerprint of each entry.
	Digest uint64
}

// NewClaim returns the Claim of entries, which are consecutive and not empty.
func NewClaim(entries []Entry) Claim {
	var content []byte
	for _, entry := range entries {
		content = appendUints(content, entry.Term, entry.Fingerprint)
	}
	return Claim{LastIndex: entries[len(entries)-1].Index, Digest: xxh3.Hash(content)}
}

// ClaimSegment stores proposed for the segment that starts at firstIndex, unless that has an intact claim.
// It returns the claim that holds.
func (h *History) ClaimSegment(ctx context.Context, firstIndex uint64, proposed Claim) (holding Claim, _ error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	name, content := h.joinName(claimDirectory, formatIndex(firstIndex)), appendUints(nil, proposed.LastIndex, proposed.Digest)
	if err := h.archive.writeObject(ctx, name, content, h.archive.store.Create); !errors.Is(err, fs.ErrExist) {
		return proposed, err
	}
	err := h.archive.readObject(ctx, name, func(reader *codec.Reader) {
		if holding = (Claim{LastIndex: reader.ReadUint(), Digest: reader.ReadUint()}); holding.LastIndex < firstIndex {
			reader.Fail("it ends at index %d", holding.LastIndex)
		}
	})
	if errors.Is(err, ErrDamaged) {
		return proposed, h.archive.putObject(ctx, name, content)
	}
	return holding, err
}
