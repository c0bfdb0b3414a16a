// Package importer converts an untrusted SQLite file or SQL script to a checked database file in
// the engine's format: UTF-8, pages of pagestore.PageSize, a rollback journal and no auto_vacuum.
package importer

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"quorate/internal/query"
	"quorate/internal/service/backup"
	"quorate/internal/sql/sqlite"
	"quorate/internal/storage/pagestore"
)

// The fields of a SQLite file header that decide how the file is converted.
const (
	fileMagic           = "SQLite format 3\x00"
	headerBytes         = 100
	pageSizeOffset      = 16
	formatVersionOffset = 18
	changeCounterOffset = 24
	pageCountOffset     = 28
	autoVacuumOffset    = 52
	encodingOffset      = 56
	validForOffset      = 92
	formatVersionWAL    = 2
	encodingUTF8        = 1
)

const (
	maxWarnings = 20
	// The connections that run at once share these limits.
	maxMemoryBytes, cacheKibibytes = 1 << 30, 64 << 10
)

// Database is a converted database file.
type Database struct {
	*sqlite.TemporaryFile
	// Warnings describe what was accepted but will not work as the user may expect.
	Warnings []string
	// MaxKeyTime is that of backup.AppendChecksum. For any other input, the present stands in for it.
	MaxKeyTime uint64
}

// Import reads source and returns the converted database, which the caller must Reset. It calls
// poll regularly, on several goroutines, and stops if poll returns an error. Every error is a *query.Error.
func Import(source io.Reader, temporaryDirectory string, poll func() *query.Error) (*Database, error) {
	job := &importJob{directory: temporaryDirectory, poll: poll, connectionCount: 1, file: sqlite.NewTemporaryFile(temporaryDirectory)}
	reader := bufio.NewReader(source)
	prefix, err := reader.Peek(len(fileMagic))
	switch {
	case err != nil && !errors.Is(err, io.EOF):
	case string(prefix) == fileMagic:
		err = job.importFile(reader)
	default:
		err = job.useDatabase(job.file, func(conn *sqlite.Conn) error { return job.runScript(conn, reader) })
	}
	if err == nil {
		err = job.useDatabase(job.file, job.checkDatabase)
	}
	if !job.isBackup {
		job.maxKeyTime = uint64(time.Now().UnixMilli())
	}
	if err == nil {
		return &Database{TemporaryFile: job.file, Warnings: job.warnings, MaxKeyTime: job.maxKeyTime}, nil
	}
	job.file.Reset()
	return nil, ConvertError(err)
}

// ConvertError returns the *query.Error that reports err, a failure to read or accept the input of a restore, or nil.
func ConvertError(err error) error {
	if err == nil {
		return nil
	}
	if failure, found := errors.AsType[*query.Error](err); found {
		return &query.Error{Class: failure.Class, SQLiteCode: failure.SQLiteCode, Message: "restore: " + err.Error()}
	}
	return query.NewError(query.ClassInvalid, "restore: %v", err)
}

// importJob is the state of one Import. It is also the sqlite.Host of its connections.
type importJob struct {
	maxKeyTime uint64
	directory  string
	poll       func() *query.Error
	file       *sqlite.TemporaryFile
	// openStaged, if set, takes the place of file. The check then leaves any repair to a later Import.
	openStaged func() sqlite.File
	// connectionCount is the number of jobs that share the memory limits.
	connectionCount int
	isTrusted       bool
	// isBackup says that the checksum of the file shows it to be exactly what a cluster served.
	isBackup bool
	warnings []string
}

func (j *importJob) addWarning(format string, arguments ...any) {
	if len(j.warnings) < maxWarnings {
		j.warnings = append(j.warnings, fmt.Sprintf(format, arguments...))
	} else if len(j.warnings) == maxWarnings {
		j.warnings = append(j.warnings, "further warnings are omitted")
	}
}

var permittedPragmas = []string{
	"user_version", "application_id", "writable_schema", "legacy_alter_table", "foreign_keys", "defer_foreign_keys",
	"recursive_triggers", "ignore_check_constraints", "integrity_check", "table_xinfo", "index_list", "index_xinfo",
	"foreign_key_check", "case_sensitive_like", "quick_check",
}

// Authorize implements sqlite.Host. It ignores the PRAGMAs that would change the file format.
func (j *importJob) Authorize(action sqlite.Action, first, second, _ string) sqlite.Decision {
	switch {
	case j.isTrusted:
	case action == sqlite.ActionAttach && first != "": // VACUUM attaches an unnamed database.
		return sqlite.Deny
	case action == sqlite.ActionPragma && second != "" && !slices.Contains(permittedPragmas, strings.ToLower(first)):
		return sqlite.Ignore
	}
	return sqlite.Allow
}

// GetTime implements sqlite.Host.
func (j *importJob) GetTime() int64 { return time.Now().UnixMilli() }

// FillRandom implements sqlite.Host.
func (j *importJob) FillRandom(destination []byte) { rand.Read(destination) }

// FillSeed implements sqlite.Host.
func (j *importJob) FillSeed(destination []byte) { rand.Read(destination) }

// Poll implements sqlite.Host.
func (j *importJob) Poll() *query.Error { return j.poll() }

// useDatabase calls use with a connection to file.
func (j *importJob) useDatabase(file sqlite.File, use func(*sqlite.Conn) error) error {
	journal := sqlite.NewTemporaryFile(j.directory)
	defer journal.Reset()
	conn, err := sqlite.Open(sqlite.Config{
		Host: j, Database: file, Journal: journal, TemporaryDirectory: j.directory, MaxMemoryBytes: maxMemoryBytes / j.connectionCount,
	})
	if err != nil {
		return err
	}
	defer conn.Close()
	conn.Configure(sqlite.SettingForeignKeys, false)
	j.isTrusted = true
	err = conn.Execute(fmt.Sprintf("PRAGMA page_size=%d; PRAGMA auto_vacuum=NONE; PRAGMA locking_mode=EXCLUSIVE; "+
		"PRAGMA synchronous=OFF; PRAGMA cache_size=-%d", pagestore.PageSize, cacheKibibytes/j.connectionCount))
	j.isTrusted = false
	if err != nil {
		return err
	}
	return use(conn)
}

func (j *importJob) importFile(source io.Reader) error {
	header := make([]byte, headerBytes)
	if _, err := io.ReadFull(source, header); err != nil {
		return fmt.Errorf("read the file header: %w", err)
	}
	if _, err := io.Copy(io.NewOffsetWriter(j.file, 0), io.MultiReader(bytes.NewReader(header), source)); err != nil {
		return err
	}
	databaseBytes, err := backup.VerifyChecksum(j.file, j.file.Size())
	if err == nil {
		j.isBackup = databaseBytes < j.file.Size() && binary.BigEndian.Uint32(header[changeCounterOffset:]) == 0
		if j.isBackup {
			j.maxKeyTime, err = backup.ReadMaxKeyTime(j.file, databaseBytes)
		}
		err = errors.Join(err, j.file.Truncate(databaseBytes))
	}
	formatVersion := max(header[formatVersionOffset], header[formatVersionOffset+1])
	if err == nil && formatVersion == formatVersionWAL {
		_, err = j.file.WriteAt([]byte{1, 1}, formatVersionOffset)
	}
	if err != nil {
		return err
	}
	// The two bytes are big-endian, except that 1 stands for 65,536.
	pageSize := int64(header[pageSizeOffset])<<8 | int64(header[pageSizeOffset+1])<<16
	hasDeclaredPages := bytes.Equal(header[changeCounterOffset:][:4], header[validForOffset:][:4]) &&
		j.file.Size() >= pageSize*int64(binary.BigEndian.Uint32(header[pageCountOffset:]))
	switch {
	case formatVersion > formatVersionWAL:
		return fmt.Errorf("the file has format version %d, expected at most %d", formatVersion, formatVersionWAL)
	case pageSize == 0 || j.file.Size()%pageSize != 0 && !hasDeclaredPages:
		return fmt.Errorf("the file is truncated: its %d bytes are not a multiple of the page size %d", j.file.Size(), pageSize)
	case binary.BigEndian.Uint32(header[encodingOffset:]) > encodingUTF8:
		return j.convertEncoding()
	case pageSize != pagestore.PageSize || binary.BigEndian.Uint32(header[autoVacuumOffset:]) != 0:
		return j.convertFile(j.file, rebuildFile)
	}
	return j.useDatabase(j.file, j.storePageCount)
}

// storePageCount makes the header and the length of the file agree, as the engine assumes. SQLite ignores
// the pages beyond the count in the header, and ignores a count that a release before 3.7.0 has outdated.
func (j *importJob) storePageCount(conn *sqlite.Conn) error {
	pageCount, err := conn.QueryInteger("PRAGMA page_count")
	if err != nil {
		return err
	}
	_, err = j.file.WriteAt(binary.BigEndian.AppendUint32(nil, uint32(pageCount)), pageCountOffset)
	return errors.Join(err, j.file.Truncate(pageCount*pagestore.PageSize))
}

func (j *importJob) convertFile(file sqlite.File, convert func(*sqlite.Conn) error) error {
	if err := j.useDatabase(file, checkStructure); err != nil {
		return err
	}
	return j.useDatabase(file, convert)
}

func (j *importJob) convertEncoding() error {
	original := j.file
	defer original.Reset()
	j.file = sqlite.NewTemporaryFile(j.directory)
	return j.convertFile(original, func(source *sqlite.Conn) error {
		return j.useDatabase(j.file, func(destination *sqlite.Conn) error { return copyDatabase(source, destination) })
	})
}
