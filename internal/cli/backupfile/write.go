// Package backupfile writes and reads the local files of backup and restore.
package backupfile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
)

// signatureBytes is the length of the text by which SQLite recognizes a database file.
const signatureBytes = 16

// Write stores what download writes at path, durably and atomically. Until download has succeeded,
// the file has another name and no SQLite signature, so not even a crash leaves a partial file that
// looks whole. Without overwrite, Write refuses to replace a file that has content.
func Write(path string, overwrite bool, download func(io.Writer) error) error {
	if err := CheckDestination(path, overwrite); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*.partial")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	writer := &signatureWithholder{remainder: io.NewOffsetWriter(file, signatureBytes)}
	if err := download(writer); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	_, err = file.WriteAt(writer.signature, 0)
	if err = errors.Join(err, file.Sync(), CheckDestination(path, overwrite)); err != nil {
		return err
	}
	return renameDurably(file.Name(), path)
}

// CheckDestination returns the error with which Write would refuse path.
func CheckDestination(path string, overwrite bool) error {
	if journalPath := findJournal(path); journalPath != "" {
		return fmt.Errorf("%s exists, and SQLite would apply it to the backup; choose another file name", journalPath)
	}
	existing, err := os.Lstat(path)
	switch {
	case errors.Is(err, os.ErrNotExist):
		return nil
	case err == nil && !existing.Mode().IsRegular():
		return fmt.Errorf("%s exists and is not a regular file", path)
	case err == nil && existing.Size() > 0 && !overwrite:
		return fmt.Errorf("%s exists; pass --overwrite to replace it", path)
	default:
		return err
	}
}

func renameDurably(oldPath, newPath string) error {
	directory, err := os.Open(filepath.Dir(newPath))
	if err != nil {
		return err
	}
	defer directory.Close()
	return errors.Join(os.Rename(oldPath, newPath), directory.Sync())
}

// signatureWithholder keeps the first signatureBytes and passes on the rest.
type signatureWithholder struct {
	signature []byte
	remainder io.Writer
}

func (w *signatureWithholder) Write(data []byte) (int, error) {
	withheldBytes := min(len(data), signatureBytes-len(w.signature))
	w.signature = append(w.signature, data[:withheldBytes]...)
	writtenBytes, err := w.remainder.Write(data[withheldBytes:])
	return withheldBytes + writtenBytes, err
}
