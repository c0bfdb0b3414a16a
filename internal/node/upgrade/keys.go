package upgrade

import (
	"encoding/binary"
	"errors"

	"quorate/internal/sql/database"
	"quorate/internal/sql/idempotency"
	"quorate/internal/storage/pagestore"
)

const (
	headerBytes          = 28
	maxInlineResultBytes = 100
	maxResultBytes       = 1 << 20
	// referenceTag starts the inline results of a key whose results are in the other ring.
	referenceTag = 0
)

// extent locates the live records of a ring, as offsets that never wrap.
type extent struct{ Tail, Head uint64 }

// ring is a circular array of records: a key, a request hash, a 32-bit length and the results.
type ring struct {
	*extent
	pages               *pagestore.Writer
	source              database.PageReader
	space               pagestore.Space
	firstPage           uint32
	maxCount, sizeBytes uint64
	offsets             map[idempotency.Key]uint64
	page                [pagestore.PageSize]byte
}

// transferBytes reads content from offset, or writes it there.
func (r *ring) transferBytes(content []byte, offset uint64, isWrite bool) (err error) {
	for len(content) > 0 && err == nil {
		number, rest := r.firstPage+uint32(offset%r.sizeBytes/pagestore.PageSize), r.page[offset%pagestore.PageSize:]
		err = r.source.ReadPage(r.space, number, r.page[:])
		if isWrite {
			copy(rest, content)
			err = errors.Join(err, r.pages.WritePage(r.space, number, r.page[:]))
		} else {
			copy(content, rest)
		}
		length := min(len(content), len(rest))
		content, offset = content[length:], offset+uint64(length)
	}
	return err
}

func (r *ring) readRecord(offset uint64) (key idempotency.Key, record idempotency.Record, next uint64, err error) {
	var header [headerBytes]byte
	order := binary.LittleEndian
	if err := r.transferBytes(header[:], offset, false); err != nil {
		return key, record, 0, err
	}
	key = idempotency.Key{Lo: order.Uint64(header[:]), Hi: order.Uint64(header[8:])}
	record = idempotency.Record{RequestHash: order.Uint64(header[16:]), Results: make([]byte, order.Uint32(header[24:]))}
	return key, record, offset + headerBytes + uint64(len(record.Results)), r.transferBytes(record.Results, offset+headerBytes, false)
}

// visitRecords visits the live records, oldest first.
func (r *ring) visitRecords(visit func(offset uint64, key idempotency.Key, record idempotency.Record) error) error {
	for offset := r.Tail; offset < r.Head; {
		key, record, next, err := r.readRecord(offset)
		if err != nil {
			return err
		}
		if err := visit(offset, key, record); err != nil {
			return err
		}
		offset = next
	}
	return nil
}

func (r *ring) buildIndex() error {
	r.offsets = map[idempotency.Key]uint64{}
	return r.visitRecords(func(offset uint64, key idempotency.Key, _ idempotency.Record) error {
		r.offsets[key] = offset
		return nil
	})
}

func (r *ring) addRecord(key idempotency.Key, record idempotency.Record) error {
	order := binary.LittleEndian
	encoded := order.AppendUint64(order.AppendUint64(order.AppendUint64(nil, key.Lo), key.Hi), record.RequestHash)
	encoded = append(order.AppendUint32(encoded, uint32(len(record.Results))), record.Results...)
	offset := r.Head
	r.Head += uint64(len(encoded))
	for uint64(len(r.offsets)) == r.maxCount || r.Head-r.Tail > r.sizeBytes {
		evicted, _, next, err := r.readRecord(r.Tail)
		if err != nil {
			return err
		}
		delete(r.offsets, evicted)
		r.Tail = next
	}
	r.offsets[key] = offset
	return r.transferBytes(encoded, offset, true)
}

// keyRings holds the idempotency records of state format 1.
type keyRings struct{ keys, results ring }

func newKeyRings(pages *pagestore.Writer, source database.PageReader, state *legacyState) *keyRings {
	return &keyRings{
		keys: ring{extent: &state.Keys, pages: pages, source: source, space: database.IdempotencySpace, maxCount: 1 << 21, sizeBytes: 128 << 20},
		results: ring{
			extent: &state.Results, pages: pages, source: source, space: database.SystemSpace, firstPage: database.ResultsPage,
			maxCount: 1 << 19, sizeBytes: 64 << 20,
		},
	}
}

func (k *keyRings) addKey(key idempotency.Key, record idempotency.Record) error {
	if len(record.Results) > maxInlineResultBytes {
		reference := binary.LittleEndian.AppendUint64([]byte{referenceTag}, k.keys.Head)
		if len(record.Results) <= maxResultBytes {
			if err := k.results.addRecord(idempotency.NewKey(string(reference)), record); err != nil {
				return err
			}
		}
		record.Results = reference
	}
	return k.keys.addRecord(key, record)
}

// resolveReference returns record with its results. It requires the index of k.results.
func (k *keyRings) resolveReference(record idempotency.Record) (idempotency.Record, error) {
	if len(record.Results) == 0 || record.Results[0] != referenceTag {
		return record, nil
	}
	offset, found := k.results.offsets[idempotency.NewKey(string(record.Results))]
	if !found {
		return idempotency.Record{RequestHash: record.RequestHash, LacksResults: true}, nil
	}
	_, resolved, _, err := k.results.readRecord(offset)
	return resolved, err
}
