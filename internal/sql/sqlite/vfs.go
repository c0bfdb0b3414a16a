package sqlite

import (
	"errors"
	"io"
	"slices"

	"quorate/internal/query"
)

const (
	databaseName = "quorate"
	journalName  = databaseName + "-journal"
	// fileHandleOffset locates the handle that follows struct sqlite3_file.
	fileHandleOffset = 4
)

// File is the storage behind a database, journal or temporary file.
type File interface {
	io.ReaderAt
	io.WriterAt
	Truncate(size int64) error
	Size() int64
}

// enterFile returns the File of a sqlite3_file. The caller must end its use with leaveFile.
func (c *Conn) enterFile(address int32) File {
	c.revocation.suspend()
	c.isInsideFile = true
	return c.files[c.memory.readInt32(address+fileHandleOffset)]
}

func (c *Conn) closeFile(handle int32) {
	if file := c.files[handle]; file != nil && file != c.config.Database && file != c.config.Journal {
		c.meter.growthBytes -= file.Size()
		file.(*TemporaryFile).Reset()
	}
	c.files[handle] = nil
}

// leaveFile records a local failure, so that it cannot be mistaken for the result of a statement.
// A *query.Error is a refusal to grow the file, which fails only the statement.
func (c *Conn) leaveFile(err error) int32 {
	c.isInsideFile = false
	c.revocation.resume()
	if err == nil {
		return codeOK
	}
	if refusal, isRefusal := errors.AsType[*query.Error](err); isRefusal {
		c.meter.interruption = refusal
		return codeFull
	}
	if c.failure == nil {
		c.failure = err
	}
	return codeIOError
}

func (i *imports) Xgo_open(_, name, address, flags, resultFlags, _ int32) int32 {
	var file File
	switch i.memory.aliasString(name) {
	case databaseName:
		file = i.config.Database
	case journalName:
		file = i.config.Journal
	case "":
		file = NewTemporaryFile(i.config.TemporaryDirectory)
	}
	if file == nil {
		return codeCantOpen
	}
	handle := slices.Index(i.files, nil)
	if handle < 0 {
		handle = len(i.files)
		i.files = append(i.files, nil)
	}
	i.files[handle] = file
	i.memory.writeInt32(address+fileHandleOffset, int32(handle))
	if resultFlags != 0 {
		i.memory.writeInt32(resultFlags, flags)
	}
	return codeOK
}

func (i *imports) Xgo_close(address int32) int32 {
	i.closeFile(i.memory.readInt32(address + fileHandleOffset))
	return codeOK
}

func (i *imports) Xgo_read(address, buffer, length int32, offset int64) int32 {
	destination := i.memory.slice(buffer, length)
	file := i.enterFile(address)
	i.recordProgress(int64(length / fileBytesPerStep))
	if i.meter.interruption != nil && i.config.FailsReadsWhenInterrupted && file != i.config.Journal {
		i.leaveFile(nil)
		return codeInterrupt
	}
	if i.tracker.isActive && file == i.config.Database { // SQLite reads some overflow pages past its cache.
		i.tracker.recordRead(offset, length)
	}
	readCount, err := file.ReadAt(destination, offset)
	if errors.Is(err, io.EOF) && offset+int64(length) > file.Size() {
		clear(destination[readCount:])
		i.leaveFile(nil)
		return codeShortRead
	}
	return i.leaveFile(err)
}

func (i *imports) Xgo_write(address, buffer, length int32, offset int64) int32 {
	file := i.enterFile(address)
	i.recordProgress(int64(length / fileBytesPerStep))
	if growth := offset + int64(length) - file.Size(); growth > 0 && file != i.config.Journal && !i.chargeGrowth(growth) {
		i.leaveFile(nil)
		return codeFull
	}
	_, err := file.WriteAt(i.memory.slice(buffer, length), offset)
	return i.leaveFile(err)
}

func (i *imports) Xgo_truncate(address int32, size int64) int32 {
	return i.leaveFile(i.enterFile(address).Truncate(size))
}

func (i *imports) Xgo_file_size(address, result int32) int32 {
	i.memory.writeInt64(result, i.enterFile(address).Size())
	return i.leaveFile(nil)
}

func (i *imports) isExistingJournal(name int32) bool {
	return i.config.Journal != nil && i.config.Journal.Size() > 0 && i.memory.aliasString(name) == journalName
}

func (i *imports) Xgo_access(_, name, _, result int32) int32 {
	i.memory.writeInt32(result, toInt32(i.isExistingJournal(name)))
	return codeOK
}

func (i *imports) Xgo_delete(_, name, _ int32) int32 {
	if !i.isExistingJournal(name) {
		return codeOK
	}
	i.revocation.suspend()
	return i.leaveFile(i.config.Journal.Truncate(0))
}

func (i *imports) Xgo_full_pathname(_, name, capacity, result int32) int32 {
	path := i.memory.slice(result, capacity)
	path[copy(path[:capacity-1], i.memory.aliasString(name))] = 0
	return codeOK
}

func (i *imports) Xgo_check_reserved_lock(_, result int32) int32 {
	i.memory.writeInt32(result, 0)
	return codeOK
}

// A Conn never shares a mutable file, and durability is the job of the log, so locking and
// synchronization do nothing.

func (*imports) Xgo_lock(_, _ int32) int32              { return codeOK }
func (*imports) Xgo_unlock(_, _ int32) int32            { return codeOK }
func (*imports) Xgo_sync(_, _ int32) int32              { return codeOK }
func (*imports) Xgo_file_control(_, _, _ int32) int32   { return codeNotFound }
func (*imports) Xgo_sector_size(int32) int32            { return 512 }
func (*imports) Xgo_device_characteristics(int32) int32 { return 0 }
