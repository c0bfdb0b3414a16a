package workload

import (
	"sync/atomic"

	"golang.org/x/sys/cpu"
)

const writeChunkSize = 4096

// writeRecord is what the client knows of one write.
type writeRecord struct {
	key  int32
	kind Kind
	// isRefused means that the server reported every attempt as not executed. Only the issuing
	// thread and the final check access it.
	isRefused bool
	// returnedID is the row ID that the committed attempt returned, or 0. It is accessed like isRefused.
	returnedID int64
	// ceiling is 0 until the write is acknowledged. It is then the key's issued total at that time,
	// which bounds the key's counter in any state in which this write is the newest.
	ceiling atomic.Int64
}

// writeLog is an append-only list with one writer and lock-free readers. Records never move, so
// its growth causes no pause.
type writeLog struct {
	chunks atomic.Pointer[[]*[writeChunkSize]writeRecord]
	length atomic.Int64
	_      cpu.CacheLinePad
}

// appendRecord returns the index of the new record.
func (w *writeLog) appendRecord(kind Kind, key int64) int64 {
	index := w.length.Load()
	if index%writeChunkSize == 0 {
		var chunks []*[writeChunkSize]writeRecord
		if index > 0 {
			chunks = *w.chunks.Load()
		}
		w.chunks.Store(new(append(chunks, new([writeChunkSize]writeRecord))))
	}
	record := w.getRecord(index)
	record.kind, record.key = kind, int32(key)
	w.length.Store(index + 1)
	return index
}

func (w *writeLog) getRecord(index int64) *writeRecord {
	return &(*w.chunks.Load())[index/writeChunkSize][index%writeChunkSize]
}
