package backupfile

import (
	"errors"
	"io"
	"os"

	"github.com/ncruces/go-sqlite3"
)

// rollBackCopy copies the database at sourcePath and its hot rollback journal, and rolls back only the copy.
func rollBackCopy(sourcePath, copyPath string) error {
	database, err := os.Stat(sourcePath)
	if err != nil {
		return err
	}
	journal, err := os.Stat(sourcePath + "-journal")
	if err != nil {
		return err
	}
	// The database is copied last, so that a concurrent rollback of the source fails the copy.
	err = errors.Join(copyUnchangedFile(sourcePath+"-journal", copyPath+"-journal", journal), copyUnchangedFile(sourcePath, copyPath, database))
	if err != nil {
		return err
	}
	conn, err := sqlite3.OpenFlags(copyPath, sqlite3.OPEN_READWRITE)
	if err != nil {
		return err
	}
	return errors.Join(conn.Exec("SELECT count(*) FROM sqlite_master"), conn.Close())
}

// copyUnchangedFile fails if the size or modification time of sourcePath differs from expected.
func copyUnchangedFile(sourcePath, destinationPath string, expected os.FileInfo) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	destination, err := os.Create(destinationPath)
	if err != nil {
		return err
	}
	_, err = io.Copy(destination, unchangedFile{source, expected})
	return errors.Join(err, destination.Close())
}
