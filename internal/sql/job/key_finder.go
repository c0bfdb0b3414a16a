package job

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"quorate/internal/query"
)

const (
	// A search by the statement's own indexes is abandoned at maxFoundKeyCount keys, at maxFoundKeyBytes, or after
	// maxSearchTime. The next waits for searchPauseFactor times as long.
	maxFoundKeyCount  = 1 << 18
	maxFoundKeyBytes  = 16 << 20
	maxSearchTime     = 500 * time.Millisecond
	searchPauseFactor = 10
	// windowRowCount is the number of rows that a search in the order of the key tests.
	windowRowCount = 16384
	// maxFollowedMoveCount is the number of moved rows at which the keys are searched again.
	maxFollowedMoveCount = 4096
)

var errSearchTooLong = query.NewError(query.ClassCanceled, "the search for the rows of a batched statement exceeds its limits")

// keyFinder searches, beside the writer, the rows that a batched statement would change, so that the batches visit no others.
type keyFinder struct {
	// keys holds, in the order of the table, the rows after the cursor and up to endKey that matched the condition in
	// one version. Each stands for rowsPerKey visited rows. endKey is nil while there is no result.
	keys       [][]query.Value
	endKey     []query.Value
	rowsPerKey float64
	// isDisabled says that the batches must test every row themselves.
	isDisabled bool
	// deadline is set during a search by the indexes, and the next may start at nextSearchTime.
	deadline, nextSearchTime time.Time

	// movedKeys holds the keys to which rows have moved since that version. Only steps access it and hasLostMoves.
	movedKeys    [][]query.Value
	hasLostMoves bool
}

// recordMove takes a new key that is after the cursor.
func (f *keyFinder) recordMove(key []query.Value) {
	if f.hasLostMoves = f.hasLostMoves || len(f.movedKeys) == maxFollowedMoveCount; !f.hasLostMoves {
		f.movedKeys = append(f.movedKeys, cloneValues(key))
	}
}

func (f *keyFinder) checkDeadline() *query.Error {
	if !f.deadline.IsZero() && time.Now().After(f.deadline) {
		return errSearchTooLong
	}
	return nil
}

// hasKeysAfter discards the keys up to cursor, and reports whether the result covers any later ones.
func (f *keyFinder) hasKeysAfter(cursor []query.Value, order keyOrder) bool {
	if f.endKey == nil || len(cursor) == 0 {
		return f.endKey != nil
	}
	index, found := slices.BinarySearchFunc(f.keys, cursor, order)
	if found {
		index++
	}
	f.keys = f.keys[index:]
	return order(cursor, f.endKey) < 0
}

// findKeys fills r.finder from the attached version, for the rows after next.cursor.
func (r *batchedRun) findKeys(next *batchedRecord) (err error) {
	f, key := &r.finder, r.target.key
	f.keys, f.endKey = nil, nil
	if startTime := time.Now(); startTime.After(f.nextSearchTime) {
		f.deadline = startTime.Add(cmp.Or(r.manager.MaxSearchTime, maxSearchTime))
		err = r.collectKeys(nil, next.cursor, next.lastKey)
		f.deadline, f.nextSearchTime = time.Time{}, time.Now().Add(searchPauseFactor*time.Since(startTime))
		if err == nil {
			next.estimatedCount, f.rowsPerKey, f.nextSearchTime = next.visitedRowCount+int64(len(f.keys)), 1, time.Time{}
		}
		if !errors.Is(err, errSearchTooLong) {
			return r.finishSearch(next.lastKey, err)
		}
		f.keys = nil
	}
	endKey, err := r.findUpperKey(next, windowRowCount)
	if err != nil {
		return err
	}
	if endKey == nil {
		endKey = next.lastKey
	}
	for _, keys := range key.listRanges(next.cursor, endKey) {
		if err == nil {
			err = r.collectKeys(keys, next.cursor, endKey)
		}
	}
	f.rowsPerKey = windowRowCount / float64(max(len(f.keys), 1))
	return r.finishSearch(endKey, err)
}

// collectKeys adds the matching keys of a range, which may be nil, that are after lowerKey and up to upperKey.
func (r *batchedRun) collectKeys(keys keyRange, lowerKey, upperKey []query.Value) error {
	f, order, sizeBytes := &r.finder, r.target.key.newOrder(), 0
	keyQuery, isPossible := r.statement.selectKeys(keys)
	if !isPossible {
		return errUnsupported
	}
	return queryKeys(r.connection.Session, r.statement, keyQuery, r.newCommand(nil).Environment, func(key []query.Value) error {
		if !order.isBetween(key, lowerKey, upperKey) {
			return nil
		}
		if sizeBytes += query.EstimateValueBytes(key); len(f.keys) == maxFoundKeyCount || sizeBytes > maxFoundKeyBytes {
			return errSearchTooLong
		}
		f.keys = append(f.keys, cloneValues(key))
		return nil
	})
}

// finishSearch leaves the failure of a search to the batches, which then meet it at the same row or not at all.
func (r *batchedRun) finishSearch(endKey []query.Value, err error) error {
	f, order := &r.finder, r.target.key.newOrder()
	if err != nil {
		f.keys, f.isDisabled = nil, query.GetClass(err) != query.ClassOverloaded
		if f.isDisabled {
			return r.sleep(0)
		}
		return err
	}
	slices.SortFunc(f.keys, order)
	f.keys, f.endKey = slices.CompactFunc(f.keys, func(left, right []query.Value) bool { return order(left, right) == 0 }), endKey
	return nil
}

// listBatchKeys returns the keys that the batch after the cursor and up to upperKey must visit, given the planned ones
// and the sorted skippedKeys. It must run in a step.
func (f *keyFinder) listBatchKeys(planned [][]query.Value, cursor, upperKey []query.Value, skippedKeys [][]query.Value, order keyOrder) [][]query.Value {
	keys := slices.DeleteFunc(slices.Concat(planned, f.movedKeys), func(key []query.Value) bool {
		_, isSkipped := slices.BinarySearchFunc(skippedKeys, key, order)
		return isSkipped || !order.isBetween(key, cursor, upperKey)
	})
	slices.SortFunc(keys, order)
	return slices.CompactFunc(keys, func(left, right []query.Value) bool { return order(left, right) == 0 })
}
