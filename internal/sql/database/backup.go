package database

import (
	"cmp"
	"io"
	"io/fs"
	"sync"

	"quorate/internal/service/backup"
	"quorate/internal/sql/idempotency"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
	"quorate/internal/storage/pagestore"
)

// OpenBackup returns the latest version as an ordinary SQLite file without free pages, followed by its
// checksum. The version stays pinned until Close.
func (d *Database) OpenBackup() (backup.Image, error) {
	version, err := d.AcquireLatest()
	if err != nil {
		return backup.Image{}, err
	}
	pages, err := d.openCompactPages(version)
	maxKeyTime, keyError := idempotency.ReadMaxKeyTime(version,
		idempotency.Region{Space: IdempotencySpace}, idempotency.Region{Space: SystemSpace, DirectoryPage: ResultsPage})
	if err = cmp.Or(err, keyError); err != nil {
		version.Release()
		return backup.Image{}, err
	}
	file := &session.DatabaseFile{Pages: pages}
	reader := &backupReader{content: backup.AppendChecksum(io.NewSectionReader(file, 0, file.Size()), maxKeyTime), version: version}
	return backup.Image{ReadCloser: reader, SizeBytes: file.Size() + backup.TrailerBytes, LogIndex: version.Index()}, nil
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

// FindStagedFile returns a function that opens the pages that the restore with restoreID has staged in version, or nil if
// it has ended. The files must not be written.
func (d *Database) FindStagedFile(version *pagestore.Version, restoreID uint64) (openFile func() sqlite.File, _ error) {
	_, state, err := d.OpenLivePages(version)
	if err != nil || state.RestoreID != restoreID {
		return nil, err
	}
	return func() sqlite.File {
		staged := LivePages{version: version, space: state.StagingSpace()}
		return &session.DatabaseFile{Pages: &overlayPages{LivePages: staged, pageCount: staged.PageCount(), changed: d.NewPrivatePages()}}
	}, nil
}
