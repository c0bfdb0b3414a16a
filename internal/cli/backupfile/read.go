package backupfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"

	"github.com/ncruces/go-sqlite3"
)

// UploadFunc consumes a file's content. sizeBytes is -1 for a pipe.
type UploadFunc func(source io.Reader, sizeBytes int64) error

// Read passes the content of the file at path to upload. Beside a write-ahead log or a rollback
// journal, a database file alone is outdated or inconsistent, so upload then receives a temporary
// copy that SQLite makes. A read fails if the file has changed since it was opened.
func Read(ctx context.Context, path string, upload UploadFunc) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	opened, err := file.Stat()
	if err != nil {
		return err
	}
	if opened.IsDir() {
		return fmt.Errorf("%s is a directory, expected a SQLite file or a script", path)
	}
	if !opened.Mode().IsRegular() {
		return upload(file, -1)
	}
	// SQLite keeps a journal beside the target of a symbolic link.
	if path, err = filepath.EvalSymlinks(path); err != nil {
		return err
	}
	if journalPath := findJournal(path); journalPath != "" {
		return readConsistentCopy(ctx, path, journalPath, upload)
	}
	if opened.Size() == 0 {
		return fmt.Errorf("%s is empty", path)
	}
	return upload(unchangedFile{file, opened}, opened.Size())
}

// findJournal returns the path of a write-ahead log or rollback journal with content, or "".
func findJournal(databasePath string) string {
	for _, path := range []string{databasePath + "-wal", databasePath + "-journal"} {
		if journal, err := os.Stat(path); err == nil && journal.Size() > 0 {
			return path
		}
	}
	return ""
}

func readConsistentCopy(ctx context.Context, path, journalPath string, upload UploadFunc) error {
	directory, err := os.MkdirTemp("", "quorate-restore-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	copyPath := filepath.Join(directory, "copy.db")
	err = copyDatabase(ctx, path, copyPath)
	if errors.Is(err, sqlite3.READONLY_ROLLBACK) {
		err = rollBackCopy(path, copyPath)
	}
	if err != nil {
		return fmt.Errorf("copy %s together with %s: %w; make a single file with sqlite3's .backup command and restore that",
			path, journalPath, err)
	}
	return Read(ctx, copyPath, upload)
}

func copyDatabase(ctx context.Context, sourcePath, destinationPath string) error {
	const pagesPerStep = 1024
	source, err := sqlite3.OpenFlags(sourcePath, sqlite3.OPEN_READONLY)
	if err != nil {
		return err
	}
	defer source.Close()
	// One read transaction spans all steps, so that a concurrent writer does not restart the copy.
	if err := source.Exec("BEGIN; SELECT count(*) FROM sqlite_master"); err != nil {
		return err
	}
	backup, err := source.BackupInit("main", "file:"+url.PathEscape(destinationPath))
	if err != nil {
		return err
	}
	for isDone := false; !isDone && err == nil; err = cmp.Or(err, ctx.Err()) {
		isDone, err = backup.Step(pagesPerStep)
	}
	return errors.Join(err, backup.Close())
}

// unchangedFile returns only bytes that were read before any change to the file.
type unchangedFile struct {
	file   *os.File
	opened os.FileInfo
}

func (f unchangedFile) Read(buffer []byte) (int, error) {
	byteCount, readErr := f.file.Read(buffer)
	current, err := f.file.Stat()
	if err != nil {
		return 0, err
	}
	if current.Size() != f.opened.Size() || !current.ModTime().Equal(f.opened.ModTime()) {
		return 0, fmt.Errorf("%s changed while it was read; stop the program that writes it", f.file.Name())
	}
	return byteCount, readErr
}
