package importer

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"slices"

	"quorate/internal/query"
	"quorate/internal/sql/sqlite"
	"quorate/internal/storage/pagestore"
)

// FindNativeFileBytes returns the size of the pages of source if it starts like a file that SQLite wrote in the engine's
// format, apart from its journal mode. Otherwise it returns 0. It consumes nothing.
func FindNativeFileBytes(source *bufio.Reader) int64 {
	header, err := source.Peek(headerBytes)
	if err != nil || !bytes.HasPrefix(header, []byte(fileMagic)) {
		return 0
	}
	readField := func(offset int) uint32 { return binary.BigEndian.Uint32(header[offset:]) }
	if binary.BigEndian.Uint16(header[pageSizeOffset:]) != pagestore.PageSize || max(header[formatVersionOffset], header[formatVersionOffset+1]) > formatVersionWAL ||
		readField(encodingOffset) > encodingUTF8 || readField(autoVacuumOffset) != 0 ||
		readField(changeCounterOffset) == 0 || readField(changeCounterOffset) != readField(validForOffset) {
		return 0
	}
	return int64(readField(pageCountOffset)) * pagestore.PageSize
}

// ConvertJournalMode returns the content of source, which FindNativeFileBytes has accepted, with a rollback journal.
func ConvertJournalMode(source *bufio.Reader) io.Reader {
	header, _ := source.Peek(headerBytes) // The bytes are buffered.
	header = slices.Clone(header)
	_, _ = source.Discard(headerBytes)
	header[formatVersionOffset], header[formatVersionOffset+1] = 1, 1
	return io.MultiReader(bytes.NewReader(header), source)
}

// CheckNativeFile is the check of Import for a result of ConvertJournalMode. It calls openFile for each connection, and
// changes nothing, so it also fails for a file that Import can repair.
func CheckNativeFile(openFile func() sqlite.File, temporaryDirectory string, poll func() *query.Error) (warnings []string, err error) {
	job := &importJob{directory: temporaryDirectory, poll: poll, connectionCount: 1, openStaged: openFile}
	err = job.useDatabase(job.openReadOnlyFile(), job.checkDatabase)
	return job.warnings, ConvertError(err)
}
