package objectstore

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	temporaryPrefix = ".partial-"
	// abandonedFileAge is the age at which a temporary file can only be that of a killed process.
	abandonedFileAge = time.Hour
	// maxDirectoryOperations bounds the threads that a hung network file system can block.
	maxDirectoryOperations = 32
)

type directoryStore struct {
	MountCheck
	slots chan struct{}
}

func newDirectoryStore(root string) *directoryStore {
	return &directoryStore{MountCheck: MountCheck{root: root}, slots: make(chan struct{}, maxDirectoryOperations)}
}

// runCancelable abandons operation when ctx ends, because a system call cannot be interrupted.
func runCancelable[T any](ctx context.Context, s *directoryStore, operation func() (T, error)) (zero T, _ error) {
	select {
	case s.slots <- struct{}{}:
	case <-ctx.Done():
		return zero, ctx.Err()
	}
	var result T
	done := make(chan error, 1)
	go func() {
		defer func() { <-s.slots }()
		err := ctx.Err()
		if err == nil {
			result, err = operation()
		}
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return zero, ctx.Err()
	}
}

func (s *directoryStore) Put(ctx context.Context, name string, content []byte) error {
	_, err := runCancelable(ctx, s, func() (any, error) { return nil, s.writeFile(filepath.Join(s.root, name), content, os.Rename) })
	return err
}

func (s *directoryStore) Create(ctx context.Context, name string, content []byte) error {
	_, err := runCancelable(ctx, s, func() (any, error) { return nil, s.writeFile(filepath.Join(s.root, name), content, linkFile) })
	return err
}

// linkFile renames the file instead if the file system has no hard links.
func linkFile(oldPath, newPath string) error {
	err := os.Link(oldPath, newPath)
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, fs.ErrPermission) {
		return os.Rename(oldPath, newPath)
	}
	return err
}

// writeFile calls publish to give a synced temporary file the name path.
func (s *directoryStore) writeFile(path string, content []byte, publish func(temporaryPath, path string) error) error {
	if err := s.createDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	file, err := os.CreateTemp(s.root, temporaryPrefix)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := publish(file.Name(), path); err != nil {
		return err
	}
	s.hasWritten.Store(true)
	return syncParent(path)
}

// createDirectory is a durable os.MkdirAll for a path below the root.
func (s *directoryStore) createDirectory(path string) error {
	if path == s.root {
		return s.checkRoot()
	}
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := s.createDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncParent(path)
}

func syncParent(path string) error {
	parent, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}

func (s *directoryStore) Get(ctx context.Context, name string) ([]byte, error) {
	return runCancelable(ctx, s, func() ([]byte, error) {
		path := filepath.Join(s.root, name)
		information, err := os.Stat(path)
		if err != nil {
			return nil, cmp.Or(s.checkRoot(), err)
		}
		if err := checkObjectSize(name, information.Size()); err != nil {
			return nil, err
		}
		return os.ReadFile(path)
	})
}

func (s *directoryStore) GetModificationTime(ctx context.Context, name string) (time.Time, error) {
	return runCancelable(ctx, s, func() (time.Time, error) {
		information, err := os.Stat(filepath.Join(s.root, name))
		if err != nil {
			return time.Time{}, err
		}
		return information.ModTime(), nil
	})
}

func (s *directoryStore) List(ctx context.Context, directory, startAfter string) (names []string, hasMore bool, err error) {
	names, err = runCancelable(ctx, s, func() ([]string, error) { return s.listDirectory(filepath.Join(s.root, directory), startAfter) })
	return names, false, err
}

// listDirectory filters before it sorts, because a directory can have a million files.
func (s *directoryStore) listDirectory(path, startAfter string) (names []string, _ error) {
	if path == s.root {
		if err := s.checkRoot(); err != nil {
			return nil, err
		}
	}
	directory, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, s.checkRoot()
	}
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	for {
		batch, err := directory.Readdirnames(1024)
		if errors.Is(err, io.EOF) {
			slices.Sort(names)
			return names, nil
		}
		if err != nil {
			return nil, err
		}
		for _, name := range batch {
			if strings.HasPrefix(name, temporaryPrefix) {
				removeIfAbandoned(filepath.Join(path, name))
			} else if name > startAfter {
				names = append(names, name)
			}
		}
	}
}

func removeIfAbandoned(temporaryPath string) {
	if information, err := os.Stat(temporaryPath); err == nil && time.Since(information.ModTime()) > abandonedFileAge {
		_ = os.Remove(temporaryPath) // A reader may lack the permission.
	}
}

// Delete also removes the directories that become empty, as in a bucket.
func (s *directoryStore) Delete(ctx context.Context, name string) error {
	_, err := runCancelable(ctx, s, func() (any, error) {
		path := filepath.Join(s.root, name)
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for parent := filepath.Dir(path); parent != s.root && os.Remove(parent) == nil; {
			parent = filepath.Dir(parent)
		}
		return nil, nil
	})
	return err
}
