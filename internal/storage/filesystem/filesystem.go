// Package filesystem is the interface through which durable state reaches a disk, and its Linux
// implementation. Tests and the simulator substitute the one in package memoryfs.
//
// Errors wrap io/fs.ErrNotExist, io/fs.ErrExist and syscall.ENOSPC where those apply.
package filesystem

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
)

// ErrLocked is wrapped by the error of File.Lock if another open file holds the lock.
var ErrLocked = errors.New("locked by another process")

// ErrNotReplaced is wrapped by an error of ReplaceFile after which the file certainly has its old content.
var ErrNotReplaced = errors.New("file was not replaced")

// OpenMode says how FileSystem.Open treats a path.
type OpenMode uint8

// The open modes. All but ReadOnly permit both reads and writes.
const (
	ReadOnly     OpenMode = iota // The file must exist.
	ReadWrite                    // The file must exist.
	OpenOrCreate                 // An existing file keeps its content.
	CreateEmpty                  // An existing file is truncated.
)

// FileSystem is safe for concurrent use. Creating, renaming or removing a file is durable only after
// SyncDirectory.
type FileSystem interface {
	Open(path string, mode OpenMode) (File, error)
	// Rename atomically moves a file, not a directory, replacing any file at newPath.
	Rename(oldPath, newPath string) error
	// Remove unlinks a file or an empty directory.
	Remove(path string) error
	// List returns the sorted names of the files and directories in directory.
	List(directory string) ([]string, error)
	// MakeDirectory durably creates directory and its parents, unless they exist.
	MakeDirectory(directory string) error
	SyncDirectory(directory string) error
	// IsTmpfs reports whether the content of directory is lost at reboot and absent from disk images.
	IsTmpfs(directory string) (bool, error)
	// VerifyOwner fails if directory belongs to an account other than this one or root, or if every
	// account can replace its entries.
	VerifyOwner(directory string) error
}

// File is safe for concurrent use. A write or truncation is durable only after SyncData.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	// SyncData is fdatasync. After it fails, earlier writes may be lost even if a later call succeeds.
	SyncData() error
	// WriteBack sends a range's dirty pages to the device and waits for them, without a journal commit
	// or a cache flush. It shortens a later SyncData and guarantees no durability.
	WriteBack(offset, length int64) error
	// AdviseRandomReads keeps a read from loading more of the file into the kernel's cache than it needs.
	AdviseRandomReads()
	// Prefetch starts to load a range into the kernel's cache, and does not wait for it.
	Prefetch(offset, length int64)
	// Lock takes an exclusive advisory lock without waiting. Close releases it.
	Lock() error
	// IsAt reports whether path names this file. It is false after deletion or replacement.
	IsAt(path string) (bool, error)
}

// ReadFile returns the content of the file at path.
func ReadFile(fileSystem FileSystem, path string) ([]byte, error) {
	file, err := fileSystem.Open(path, ReadOnly)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	content := make([]byte, size)
	_, err = file.ReadAt(content, 0)
	return content, err
}

// ReplaceFile atomically and durably sets the content of the file at path. It uses path + ".tmp".
func ReplaceFile(fileSystem FileSystem, path string, content []byte) error {
	temporaryPath := path + ".tmp"
	if err := writeDurableFile(fileSystem, temporaryPath, content); err != nil {
		return fmt.Errorf("%w: %w", ErrNotReplaced, err)
	}
	if err := fileSystem.Rename(temporaryPath, path); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(filepath.Dir(path))
}

func writeDurableFile(fileSystem FileSystem, path string, content []byte) error {
	file, err := fileSystem.Open(path, CreateEmpty)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.WriteAt(content, 0); err != nil {
		return err
	}
	return file.SyncData()
}
