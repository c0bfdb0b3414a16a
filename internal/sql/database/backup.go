package database

import (
	"io"
	"io/fs"
	"sync"

	"quorate/internal/sql/session"
	"quorate/internal/storage/pagestore"
)

// OpenBackup returns the latest version as an ordinary SQLite file, and its size in bytes. The
// version stays pinned until Close.
func (d *Database) OpenBackup() (io.ReadCloser, int64, error) {
	version := d.Store.Acquire()
	var state State
	if err := state.Read(version, new([pagestore.PageSize]byte)); err != nil {
		version.Release()
		return nil, 0, err
	}
	space := state.LiveSpace()
	file := &session.DatabaseFile{Pages: &overlayPages{version: version, space: space, pageCount: version.PageCount(space)}}
	return &backupReader{content: io.NewSectionReader(file, 0, file.Size()), version: version}, file.Size(), nil
}

type backupReader struct {
	mutex   sync.Mutex
	content io.Reader
	version *pagestore.Version // It is nil after Close.
}

func (b *backupReader) Read(destination []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.version == nil {
		return 0, fs.ErrClosed
	}
	return b.content.Read(destination)
}

func (b *backupReader) Close() error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.version != nil {
		b.version.Release()
		b.version = nil
	}
	return nil
}
