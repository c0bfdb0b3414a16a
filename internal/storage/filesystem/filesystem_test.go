package filesystem_test

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"testing"

	"quorate/internal/storage/filesystem"
	"quorate/internal/storage/filesystem/memoryfs"
)

// TestImplementationsShareOneContract keeps the simulated file system faithful to the real one.
func TestImplementationsShareOneContract(t *testing.T) {
	for name, disk := range map[string]filesystem.FileSystem{"os": filesystem.OS{}, "memory": memoryfs.New()} {
		t.Run(name, func(t *testing.T) {
			expectError := func(actual, expected error) {
				t.Helper()
				if !errors.Is(actual, expected) {
					t.Fatalf("error = %v, expected %v", actual, expected)
				}
			}
			directory := filepath.Join(t.TempDir(), "a", "b")
			path := filepath.Join(directory, "file")
			_, err := disk.Open(path, filesystem.CreateEmpty)
			expectError(err, fs.ErrNotExist)
			expectError(disk.MakeDirectory(directory), nil)
			_, err = disk.Open(path, filesystem.ReadWrite)
			expectError(err, fs.ErrNotExist)

			first, err := disk.Open(path, filesystem.OpenOrCreate)
			expectError(err, nil)
			_, err = first.WriteAt([]byte("abcd"), 2)
			expectError(errors.Join(err, first.Truncate(4), first.Truncate(5), first.WriteBack(0, 5), first.SyncData()), nil)
			if actual, err := filesystem.ReadFile(disk, path); err != nil || string(actual) != "\x00\x00ab\x00" {
				t.Fatalf("content = %q, %v", actual, err)
			}
			_, err = first.ReadAt(make([]byte, 2), 4)
			expectError(err, io.EOF)

			second, err := disk.Open(path, filesystem.ReadOnly)
			expectError(errors.Join(err, first.Lock()), nil)
			defer second.Close()
			expectError(second.Lock(), filesystem.ErrLocked)
			expectError(errors.Join(first.Close(), second.Lock()), nil)
			for _, expected := range []bool{true, false} {
				if actual, err := second.IsAt(path); err != nil || actual != expected {
					t.Fatalf("IsAt = %t, %v, expected %t", actual, err, expected)
				}
				expectError(filesystem.ReplaceFile(disk, path, []byte("new")), nil)
			}
			if names, err := disk.List(directory); err != nil || !slices.Equal(names, []string{"file"}) {
				t.Fatalf("names = %v, %v", names, err)
			}
			expectError(disk.Remove(directory), fs.ErrExist)
			expectError(errors.Join(disk.Remove(path), disk.Remove(directory)), nil)
			expectError(disk.Remove(path), fs.ErrNotExist)
		})
	}
}

func TestIsTmpfs(t *testing.T) {
	for directory, expected := range map[string]bool{"/dev/shm": true, "/proc": false} {
		if actual, err := (filesystem.OS{}).IsTmpfs(directory); err != nil || actual != expected {
			t.Errorf("IsTmpfs(%s) = %t, %v, expected %t", directory, actual, err, expected)
		}
	}
}
