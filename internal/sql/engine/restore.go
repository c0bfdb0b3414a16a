package engine

import (
	"context"
	"io"
	"math/rand/v2"
	"time"

	"github.com/klauspost/compress/s2"

	"quorate/internal/platform/codec"
	"quorate/internal/sql/importer"
	"quorate/internal/sql/query"
	"quorate/internal/sql/sqlite"
)

// restoreChunkBytes is the size of the pages in one commandRestorePages, before compression.
const restoreChunkBytes = 1 << 20

// restoreCommand is the body of the four restore commands.
type restoreCommand struct {
	id               uint64
	unixMilliseconds int64
	overwrite        bool
	// offset is the size in bytes of the pages that the earlier commands carried.
	offset          uint64
	compressedPages []byte
}

func (c *restoreCommand) encode(kind commandKind) []byte {
	command := codec.AppendUint(newCommand(kind, 48+len(c.compressedPages)), c.id)
	command = codec.AppendBool(codec.AppendInt(command, c.unixMilliseconds), c.overwrite)
	return codec.AppendBytes(codec.AppendUint(command, c.offset), c.compressedPages)
}

func decodeRestoreCommand(body *codec.Reader) (restoreCommand, error) {
	command := restoreCommand{
		id: body.ReadUint(), unixMilliseconds: body.ReadInt(), overwrite: body.ReadBool(),
		offset: body.ReadUint(), compressedPages: body.ReadBytes(),
	}
	return command, body.Finish()
}

// Restore replaces the database with source, a SQLite file or a SQL script. It refuses to replace a
// database that has a schema unless overwrite is set. It calls propose for one command after
// another; propose must replicate the command, wait until it is applied and return its
// Result.Error. Only the last command changes what clients see.
func (e *Engine) Restore(ctx context.Context, source io.Reader, overwrite bool, propose func(command []byte) error) error {
	file, err := importer.Import(source, e.options.TemporaryDirectory, func() *query.Error { return e.checkCanceled(ctx) })
	if err != nil {
		return err
	}
	defer file.Reset()
	id := rand.Uint64() | 1
	send := func(kind commandKind, offset int64, compressedPages []byte) error {
		if err := e.checkCanceled(ctx); err != nil && kind != commandAbortRestore {
			return err
		}
		command := restoreCommand{
			id: id, unixMilliseconds: time.Now().UnixMilli(), overwrite: overwrite,
			offset: uint64(offset), compressedPages: compressedPages,
		}
		return e.proposeAdmitted(ctx, command.encode(kind), propose)
	}
	if err := send(commandBeginRestore, 0, nil); err != nil {
		return err
	}
	if err := sendRestorePages(file, send); err != nil {
		_ = send(commandAbortRestore, 0, nil) // If this fails too, the staged pages expire.
		return err
	}
	return send(commandFinishRestore, file.Size(), nil)
}

func sendRestorePages(file sqlite.File, send func(kind commandKind, offset int64, compressedPages []byte) error) error {
	buffer := make([]byte, restoreChunkBytes)
	var compressed []byte
	for offset := int64(0); offset < file.Size(); offset += restoreChunkBytes {
		pages := buffer[:min(restoreChunkBytes, file.Size()-offset)]
		if _, err := file.ReadAt(pages, offset); err != nil {
			return err
		}
		compressed = s2.Encode(compressed[:cap(compressed)], pages)
		if err := send(commandRestorePages, offset, compressed); err != nil {
			return err
		}
	}
	return nil
}
