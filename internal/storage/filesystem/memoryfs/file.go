package memoryfs

import (
	"io"
	"io/fs"
	"path/filepath"
	"syscall"

	"quorate/internal/storage/filesystem"
)

type file struct {
	fileSystem           *FileSystem
	inode                *inode
	path                 string // At the time of opening.
	generation           uint64
	isReadOnly, isClosed bool
}

func (f *file) isOpenLocked() bool { return !f.isClosed && f.generation == f.fileSystem.generation }

// runIfOpen calls action with the file system's mutex held.
func (f *file) runIfOpen(action func() error) error {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	if !f.isOpenLocked() {
		return newPathError("access", f.path, fs.ErrClosed)
	}
	return action()
}

func (f *file) ReadAt(buffer []byte, offset int64) (length int, err error) {
	if err := f.fileSystem.beginOperation(OperationRead, f.path); err != nil {
		return 0, err
	}
	err = f.runIfOpen(func() error {
		bytes := f.inode.visible.bytes
		if length = copy(buffer, bytes[min(int(offset), len(bytes)):]); length < len(buffer) {
			return io.EOF
		}
		return nil
	})
	return length, err
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	if err := f.changeContent(OperationWrite, contentChange{offset: int(offset), data: data}); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (f *file) Truncate(size int64) error {
	return f.changeContent(OperationTruncate, contentChange{offset: int(size), isTruncation: true})
}

func (f *file) changeContent(operation Operation, change contentChange) error {
	if err := f.fileSystem.beginOperation(operation, f.path); err != nil {
		return err
	}
	return f.runIfOpen(func() error {
		switch {
		case f.isReadOnly:
			return newPathError(string(operation), f.path, syscall.EBADF)
		case !f.fileSystem.hasSpaceLocked(change.offset + len(change.data) - len(f.inode.visible.bytes)):
			return newPathError(string(operation), f.path, syscall.ENOSPC)
		case f.fileSystem.isTmpfs:
			f.inode.visible.applyChange(change)
		default:
			f.inode.changeContent(change)
		}
		return nil
	})
}

func (f *file) Size() (size int64, err error) {
	err = f.runIfOpen(func() error {
		size = int64(len(f.inode.visible.bytes))
		return nil
	})
	return size, err
}

func (f *file) SyncData() error {
	if err := f.fileSystem.beginOperation(OperationSyncData, f.path); err != nil {
		return err
	}
	return f.runIfOpen(func() error {
		f.inode.syncData()
		return nil
	})
}

func (f *file) WriteBack(_, _ int64) error { return f.runIfOpen(func() error { return nil }) }

func (*file) AdviseRandomReads() {}

func (*file) Prefetch(_, _ int64) {}

func (f *file) Lock() error {
	return f.runIfOpen(func() error {
		if holder := f.inode.lockHolder; holder != nil && holder != f && holder.isOpenLocked() {
			return newPathError("flock", f.path, filesystem.ErrLocked)
		}
		f.inode.lockHolder = f
		return nil
	})
}

func (f *file) IsAt(path string) (isAt bool, err error) {
	err = f.runIfOpen(func() error {
		isAt = f.fileSystem.files[filepath.Clean(path)] == f.inode
		return nil
	})
	return isAt, err
}

func (f *file) Close() error {
	return f.runIfOpen(func() error {
		f.isClosed = true
		return nil
	})
}
