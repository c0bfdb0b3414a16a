package database

import (
	"io"
	"io/fs"
	"sync"

	"quorate/internal/sql/session"
	"quorate/internal/storage/pagestore"
)

// OpenBackup returns the latest version as an ordinary SQLite file without free pages, and its size in
// bytes. The version stays pinned until Close.
func (d *Database) OpenBackup() (io.ReadCloser, int64, error) {
	version := d.Store.Acquire()
	pages, err := d.openCompactPages(version)
	if err != nil {
		version.Release()
		return nil, 0, err
	}
	file := &session.DatabaseFile{Pages: pages}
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
