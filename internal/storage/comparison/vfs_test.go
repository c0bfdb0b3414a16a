package comparison

import (
	"io"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/vfs"

	"quorate/internal/storage"
)

// pageVFS is the smallest VFS that runs SQLite on space 0 of a page store.
type pageVFS struct{ store *storage.Store }

func (v pageVFS) Open(_ string, flags vfs.OpenFlag) (vfs.File, vfs.OpenFlag, error) {
	if flags&vfs.OPEN_MAIN_DB == 0 {
		return nil, flags, sqlite3.CANTOPEN
	}
	return &pageFile{store: v.store, isWriter: flags&vfs.OPEN_READWRITE != 0}, flags, nil
}

func (pageVFS) Delete(string, bool) error                   { return nil }
func (pageVFS) Access(string, vfs.AccessFlag) (bool, error) { return false, nil }
func (pageVFS) FullPathname(name string) (string, error)    { return name, nil }

// pageFile is the writer, or a reader that pins a version while it holds a shared lock.
type pageFile struct {
	store    *storage.Store
	isWriter bool
	version  *storage.Version
	page     [storage.PageSize]byte
}

func (f *pageFile) ReadAt(destination []byte, offset int64) (int, error) {
	if size, _ := f.Size(); offset >= size {
		return 0, io.EOF
	}
	readPage, number := f.store.Writer().ReadPage, uint32(offset/storage.PageSize)
	if !f.isWriter {
		readPage = f.version.ReadPage
	}
	if len(destination) == storage.PageSize {
		return len(destination), readPage(0, number, destination)
	}
	err := readPage(0, number, f.page[:])
	return copy(destination, f.page[offset%storage.PageSize:]), err
}

func (f *pageFile) WriteAt(source []byte, offset int64) (int, error) {
	return len(source), f.store.Writer().WritePage(0, uint32(offset/storage.PageSize), source)
}

func (f *pageFile) Truncate(size int64) error {
	return f.store.Writer().Truncate(0, uint32(size/storage.PageSize))
}

func (f *pageFile) Size() (int64, error) {
	switch {
	case f.isWriter:
		return int64(f.store.Writer().PageCount(0)) * storage.PageSize, nil
	case f.version != nil:
		return int64(f.version.PageCount(0)) * storage.PageSize, nil
	}
	return 0, nil
}

func (f *pageFile) Lock(vfs.LockLevel) error {
	if !f.isWriter && f.version == nil {
		f.version = f.store.Acquire()
	}
	return nil
}

func (f *pageFile) Unlock(level vfs.LockLevel) error {
	if level == vfs.LOCK_NONE && f.version != nil {
		f.version.Release()
		f.version = nil
	}
	return nil
}

func (f *pageFile) CommitPhaseTwo() error          { return f.store.Writer().Commit(1, nil) }
func (*pageFile) Close() error                     { return nil }
func (*pageFile) Sync(vfs.SyncFlag) error          { return nil }
func (*pageFile) CheckReservedLock() (bool, error) { return false, nil }
func (*pageFile) SectorSize() int                  { return storage.PageSize }
func (*pageFile) DeviceCharacteristics() vfs.DeviceCharacteristic {
	return vfs.IOCAP_POWERSAFE_OVERWRITE
}
