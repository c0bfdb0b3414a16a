package idempotency

import (
	"encoding/binary"

	"quorate/internal/storage/pagestore"
)

// A timed key carries the time of its first attempt, in Unix milliseconds. The table keeps a watermark that is at least the time
// of every timed key that it has forgotten, so an unknown key above the watermark has never run. No clock is involved: a wrong
// time can cause a refusal, and never a repeat.

// keyTimesOffset is the position of keyTimes in the directory page, after the last possible block.
const keyTimesOffset = pagestore.PageSize - 16

// archivedTimeStep is the precision, in milliseconds, of the copy of keyTimes.maximum in the directory of the results, which an
// archive holds. The copy is rounded up, so that few batches change that page.
const archivedTimeStep = 100

type keyTimes struct {
	// Invariant: watermark <= maximum, which is at least the time of every key that was ever admitted.
	watermark, maximum uint64
}

func decodeKeyTimes(directoryPage []byte) keyTimes {
	return keyTimes{binary.LittleEndian.Uint64(directoryPage[keyTimesOffset:]), binary.LittleEndian.Uint64(directoryPage[keyTimesOffset+8:])}
}

func (k keyTimes) encodeInto(directoryPage []byte) {
	binary.LittleEndian.PutUint64(directoryPage[keyTimesOffset:], k.watermark)
	binary.LittleEndian.PutUint64(directoryPage[keyTimesOffset+8:], k.maximum)
}

// ReadMaxKeyTime returns a bound on the time of every timed key whose write is in version, or 0 if there was none.
// A version that was restored from an archive has results, but no keys.
func ReadMaxKeyTime(version pageReader, keys, results Region) (uint64, error) {
	page := make([]byte, pagestore.PageSize)
	err := version.ReadPage(keys.Space, keys.DirectoryPage, page)
	if err == nil && decodeKeyTimes(page).maximum == 0 {
		err = version.ReadPage(results.Space, results.DirectoryPage, page)
	}
	return decodeKeyTimes(page).maximum, err
}

// GetWatermark returns the time up to which the table may have forgotten timed keys.
func (t *Table) GetWatermark() uint64 { return t.keys.times.watermark }

// AdmitKeyTime precedes any effect of a write with a key of that time.
func (t *Table) AdmitKeyTime(keyTime uint64) {
	if keyTime > t.keys.times.maximum {
		t.keys.times.maximum, t.keys.isDirectoryDirty = keyTime, true
	}
	if keyTime > t.results.times.maximum {
		t.results.times.maximum, t.results.isDirectoryDirty = (keyTime+archivedTimeStep-1)/archivedTimeStep*archivedTimeStep, true
	}
}

// The directory has no room for a time in each block. Instead, a block begins with a record under timeMarkerKey, whose request
// hash bounds the times in all earlier blocks. It is absent until the first timed key, and no index holds it.
var timeMarkerKey = Key{}

// appendTimeMarker follows the start of a block.
func (t *Table) appendTimeMarker() error {
	if t.keys.times.maximum == 0 {
		return nil
	}
	var marker [headerBytes]byte
	binary.LittleEndian.PutUint64(marker[16:], t.keys.times.maximum)
	_, err := t.keys.appendRecord(t.pages, marker[:])
	t.keys.blocks[len(t.keys.blocks)-1].recordCount--
	return err
}

// raiseWatermark follows an eviction that has left at least one block.
func (t *Table) raiseWatermark() error {
	var marker [headerBytes]byte
	found, err := t.keys.read(marker[:], t.keys.getTail())
	if found && [16]byte(marker[:16]) == [16]byte{} {
		t.keys.times.watermark = max(t.keys.times.watermark, binary.LittleEndian.Uint64(marker[16:]))
	}
	return err
}
