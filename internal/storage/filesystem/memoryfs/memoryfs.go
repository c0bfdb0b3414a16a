// Package memoryfs is a deterministic in-memory file system with fault injection, for tests and the
// simulator.
package memoryfs

import (
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"quorate/internal/storage/filesystem"
)

// FileSystem implements filesystem.FileSystem. Directories are durable at once.
type FileSystem struct {
	mutex       sync.Mutex // Guards all fields, inodes and open files.
	isTmpfs     bool
	directories map[string]bool
	// Invariant: files is durableFiles with pendingLinks applied.
	files, durableFiles map[string]*inode
	pendingLinks        []linkChange
	// generation counts process exits. Files opened in an earlier generation are closed.
	generation     uint64
	operationCount int
	hook           Hook
	capacity       int64 // 0 means unlimited.
}

// linkChange is a creation if oldPath is empty, a removal if newPath is empty, and otherwise a rename.
type linkChange struct {
	oldPath, newPath string
	inode            *inode
}

func (c linkChange) applyTo(files map[string]*inode) {
	if c.oldPath != "" && files[c.oldPath] != c.inode {
		return // A crash dropped the change on which this one depends.
	}
	delete(files, c.oldPath)
	if c.newPath != "" {
		files[c.newPath] = c.inode
	}
}

// New returns an empty disk.
func New() *FileSystem {
	return &FileSystem{
		directories:  map[string]bool{"/": true, ".": true},
		files:        map[string]*inode{},
		durableFiles: map[string]*inode{},
	}
}

// NewTmpfs returns an empty file system that reports itself as tmpfs and loses every file in Crash.
func NewTmpfs() *FileSystem {
	fileSystem := New()
	fileSystem.isTmpfs = true
	return fileSystem
}

// Open implements filesystem.FileSystem.
func (m *FileSystem) Open(path string, mode filesystem.OpenMode) (filesystem.File, error) {
	path = filepath.Clean(path)
	mayCreate := mode == filesystem.OpenOrCreate || mode == filesystem.CreateEmpty
	if mayCreate {
		if err := m.beginOperation(OperationCreate, path); err != nil {
			return nil, err
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	node := m.files[path]
	switch {
	case m.directories[path]:
		return nil, newPathError("open", path, syscall.EISDIR)
	case node == nil && (!mayCreate || !m.directories[filepath.Dir(path)]):
		return nil, newPathError("open", path, fs.ErrNotExist)
	case node == nil:
		node = &inode{}
		m.changeLinkLocked(linkChange{newPath: path, inode: node})
	case mode == filesystem.CreateEmpty:
		node.changeContent(contentChange{isTruncation: true})
	}
	return &file{
		fileSystem: m, inode: node, path: path, generation: m.generation, isReadOnly: mode == filesystem.ReadOnly,
	}, nil
}

func (m *FileSystem) changeLinkLocked(change linkChange) {
	change.applyTo(m.files)
	m.pendingLinks = append(m.pendingLinks, change)
}

// Rename implements filesystem.FileSystem.
func (m *FileSystem) Rename(oldPath, newPath string) error {
	oldPath, newPath = filepath.Clean(oldPath), filepath.Clean(newPath)
	if err := m.beginOperation(OperationRename, oldPath); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.files[oldPath] == nil || !m.directories[filepath.Dir(newPath)] {
		return newPathError("rename", oldPath, fs.ErrNotExist)
	}
	m.changeLinkLocked(linkChange{oldPath, newPath, m.files[oldPath]})
	return nil
}

// Remove implements filesystem.FileSystem.
func (m *FileSystem) Remove(path string) error {
	path = filepath.Clean(path)
	if err := m.beginOperation(OperationRemove, path); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case m.files[path] != nil:
		m.changeLinkLocked(linkChange{oldPath: path, inode: m.files[path]})
	case !m.directories[path]:
		return newPathError("remove", path, fs.ErrNotExist)
	case len(m.listLocked(path)) > 0:
		return newPathError("remove", path, syscall.ENOTEMPTY)
	default:
		m.syncDirectoryLocked(path)
		delete(m.directories, path)
	}
	return nil
}

// List implements filesystem.FileSystem.
func (m *FileSystem) List(directory string) ([]string, error) {
	directory = filepath.Clean(directory)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.directories[directory] {
		return nil, newPathError("list", directory, fs.ErrNotExist)
	}
	return m.listLocked(directory), nil
}

func (m *FileSystem) listLocked(directory string) []string {
	names := append(listChildren(m.files, directory), listChildren(m.directories, directory)...)
	slices.Sort(names)
	return names
}

func listChildren[Value any](paths map[string]Value, directory string) []string {
	var names []string
	for path := range paths {
		if path != directory && filepath.Dir(path) == directory {
			names = append(names, filepath.Base(path))
		}
	}
	return names
}

// MakeDirectory implements filesystem.FileSystem.
func (m *FileSystem) MakeDirectory(directory string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for path := filepath.Clean(directory); !m.directories[path]; path = filepath.Dir(path) {
		m.directories[path] = true
	}
	return nil
}

// SyncDirectory implements filesystem.FileSystem.
func (m *FileSystem) SyncDirectory(directory string) error {
	directory = filepath.Clean(directory)
	if err := m.beginOperation(OperationSyncDirectory, directory); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.directories[directory] {
		return newPathError("sync", directory, fs.ErrNotExist)
	}
	m.syncDirectoryLocked(directory)
	return nil
}

// syncDirectoryLocked persists the changes in directory. A rename between two directories is atomic,
// so it also persists the earlier changes in the other one.
func (m *FileSystem) syncDirectoryLocked(directory string) {
	synced := map[string]bool{directory: true}
	var persisted, remaining []linkChange
	for _, change := range slices.Backward(m.pendingLinks) {
		paths := slices.DeleteFunc([]string{change.oldPath, change.newPath}, func(path string) bool { return path == "" })
		if !slices.ContainsFunc(paths, func(path string) bool { return synced[filepath.Dir(path)] }) {
			remaining = append(remaining, change)
			continue
		}
		for _, path := range paths {
			synced[filepath.Dir(path)] = true
		}
		persisted = append(persisted, change)
	}
	for _, change := range slices.Backward(persisted) {
		change.applyTo(m.durableFiles)
	}
	slices.Reverse(remaining)
	m.pendingLinks = remaining
}

// IsTmpfs implements filesystem.FileSystem.
func (m *FileSystem) IsTmpfs(string) (bool, error) { return m.isTmpfs, nil }

func newPathError(operation, path string, err error) error {
	return &fs.PathError{Op: operation, Path: path, Err: err}
}

// VerifyOwner implements filesystem.FileSystem. Files in memory have no owner.
func (*FileSystem) VerifyOwner(string) error { return nil }
