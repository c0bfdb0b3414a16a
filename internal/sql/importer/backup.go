package importer

import (
	"bufio"
	"encoding/binary"

	"quorate/internal/query"
	"quorate/internal/service/backup"
	"quorate/internal/sql/sqlite"
)

// FindBackupBytes returns the size of the pages of source if it starts like a backup, which needs no conversion. Otherwise it
// returns 0. It consumes nothing.
func FindBackupBytes(source *bufio.Reader) int64 {
	header, err := source.Peek(headerBytes)
	if err != nil || max(header[formatVersionOffset], header[formatVersionOffset+1]) >= formatVersionWAL ||
		binary.BigEndian.Uint32(header[encodingOffset:]) > encodingUTF8 || binary.BigEndian.Uint32(header[autoVacuumOffset:]) != 0 {
		return 0
	}
	return backup.FindDeclaredBytes(header)
}

// CheckSchema is the part of Import that a backup with a valid checksum needs: its rows are those that a cluster has
// served, but maybe under another release. It does not change file.
func CheckSchema(file sqlite.File, temporaryDirectory string, poll func() *query.Error) (warnings []string, err error) {
	job := &importJob{directory: temporaryDirectory, poll: poll, connectionCount: 1}
	err = job.useDatabase(readOnlyFile{file}, func(conn *sqlite.Conn) error {
		if err := conn.CheckSchemaSize(); err != nil {
			return err
		}
		return job.reportUnreadableTables(conn)
	})
	return job.warnings, ConvertError(err)
}
