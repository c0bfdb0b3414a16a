package backupfile

import (
	"context"
	"errors"
	"os"

	"quorate/internal/service/backup"
	"quorate/internal/sql/database"
	"quorate/internal/storage/archive"
	"quorate/internal/storage/filesystem"
	"quorate/internal/storage/pagestore"
)

// ArchiveRead holds the parameters of ReadArchive.
type ArchiveRead struct {
	Coverage archive.Coverage
	Target   archive.Target
	Progress archive.Progress
	// TemporaryDirectory receives a compressed copy of the database, and CacheBytes limits its part in memory.
	TemporaryDirectory string
	CacheBytes         int64
}

// ReadArchive rebuilds an archived state, and passes it to use as a backup file.
func ReadArchive(ctx context.Context, read ArchiveRead, use func(backup.Image) error) (_ archive.Position, err error) {
	directory, err := os.MkdirTemp(read.TemporaryDirectory, "quorate-restore-")
	if err != nil {
		return archive.Position{}, err
	}
	defer os.RemoveAll(directory)
	store, err := pagestore.Open(directory, pagestore.Options{CacheBytes: read.CacheBytes, FileSystem: unsyncedFileSystem{}})
	if err != nil {
		return archive.Position{}, err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	position, err := read.Coverage.Restore(ctx, read.Target, store, read.Progress)
	if err != nil {
		return position, err
	}
	image, err := database.New(store, database.Options{TemporaryDirectory: directory}).OpenBackup()
	if err != nil {
		return position, err
	}
	defer image.Close()
	defer context.AfterFunc(ctx, func() { image.Close() })()
	return position, use(image)
}

// unsyncedFileSystem is for files that need not survive a crash.
type unsyncedFileSystem struct{ filesystem.OS }

func (s unsyncedFileSystem) Open(path string, mode filesystem.OpenMode) (filesystem.File, error) {
	file, err := s.OS.Open(path, mode)
	if err != nil {
		return nil, err
	}
	return unsyncedFile{file}, nil
}

func (unsyncedFileSystem) SyncDirectory(string) error { return nil }

type unsyncedFile struct{ filesystem.File }

func (unsyncedFile) SyncData() error { return nil }

func (unsyncedFile) WriteBack(_, _ int64) error { return nil }
