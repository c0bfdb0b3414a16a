package job

import (
	"math/rand/v2"

	"github.com/klauspost/compress/s2"

	"quorate/internal/sql/sqlite"
)

// restoreChunkBytes is the size of the pages in one RestoreStep, before compression.
const restoreChunkBytes = 1 << 20

// SendRestore passes to send the steps that replace a database by file. send takes each to
// Manager.RunRestoreStep on the leader, which may be another node for each step.
func SendRestore(file sqlite.File, overwrite bool, send func(RestoreStep) error) error {
	step := RestoreStep{Action: RestoreBegin, RestoreID: rand.Uint64() | 1, Overwrite: overwrite}
	if err := send(step); err != nil {
		return err
	}
	err := sendRestoreContent(file, step, send)
	if err != nil {
		step.Action = RestoreAbort
		_ = send(step) // If this fails too, the staged pages expire.
	}
	return err
}

func sendRestoreContent(file sqlite.File, step RestoreStep, send func(RestoreStep) error) error {
	buffer := make([]byte, restoreChunkBytes)
	for step.Action = RestorePages; step.Offset < file.Size(); step.Offset += restoreChunkBytes {
		pages := buffer[:min(restoreChunkBytes, file.Size()-step.Offset)]
		if _, err := file.ReadAt(pages, step.Offset); err != nil {
			return err
		}
		step.CompressedPages = s2.Encode(nil, pages)
		if err := send(step); err != nil {
			return err
		}
	}
	step.Action, step.Offset, step.CompressedPages = RestoreFinish, file.Size(), nil
	return send(step)
}
