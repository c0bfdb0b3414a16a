package memoryfs

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync/atomic"
)

// Operation is a kind of call that a Hook can fail.
type Operation string

// The operations. All but OperationRead are mutating.
const (
	OperationRead          Operation = "read"
	OperationCreate        Operation = "create"
	OperationWrite         Operation = "write"
	OperationTruncate      Operation = "truncate"
	OperationSyncData      Operation = "fdatasync"
	OperationRename        Operation = "rename"
	OperationRemove        Operation = "remove"
	OperationSyncDirectory Operation = "fsync"
)

// Hook runs before an operation, with no lock held, so it may call Clone. If it returns an error, the
// operation fails with no effect.
type Hook func(operation Operation, path string) error

// SetHook replaces the hook, including one that FailAt or FailFrom installed. nil removes it.
func (m *FileSystem) SetHook(hook Hook) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hook = hook
}

// FailAt makes the nth mutating operation from now, counted from 1, fail with err.
func (m *FileSystem) FailAt(n int, err error) {
	m.failWhen(err, func(count int) bool { return count == n })
}

// FailFrom is like FailAt, but every later mutating operation fails too. Followed by Crash, it models
// a power failure just before that operation.
func (m *FileSystem) FailFrom(n int, err error) {
	m.failWhen(err, func(count int) bool { return count >= n })
}

func (m *FileSystem) failWhen(err error, shouldFail func(count int) bool) {
	var count atomic.Int64
	m.SetHook(func(operation Operation, _ string) error {
		if operation != OperationRead && shouldFail(int(count.Add(1))) {
			return err
		}
		return nil
	})
}

// OperationCount returns the number of mutating operations attempted so far.
func (m *FileSystem) OperationCount() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.operationCount
}

func (m *FileSystem) beginOperation(operation Operation, path string) error {
	m.mutex.Lock()
	if operation != OperationRead {
		m.operationCount++
	}
	hook := m.hook
	m.mutex.Unlock()
	if hook != nil {
		if err := hook(operation, path); err != nil {
			return newPathError(string(operation), path, err)
		}
	}
	return nil
}

// SetCapacity makes growth of the files beyond byteCount in total fail with ENOSPC. 0 removes the limit.
func (m *FileSystem) SetCapacity(byteCount int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.capacity = byteCount
}

func (m *FileSystem) hasSpaceLocked(growth int) bool {
	if growth <= 0 || m.capacity == 0 {
		return true
	}
	total := growth
	for _, node := range m.files {
		total += len(node.visible.bytes)
	}
	return int64(total) <= m.capacity
}

// CloseFiles models the exit of a process: it closes every open file, which releases the locks, and
// removes the hook. Unsynced writes stay visible, and a later Crash can still lose them.
func (m *FileSystem) CloseFiles() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.generation++
	m.hook = nil
}

// Crash models a power failure. Besides the effect of CloseFiles, it drops, tears or keeps each
// unsynced write, and drops or keeps each unsynced directory change, as a function of seed.
func (m *FileSystem) Crash(seed uint64) {
	m.CloseFiles()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	random := rand.New(rand.NewPCG(seed, 0))
	for _, change := range m.pendingLinks {
		if random.IntN(2) == 0 {
			change.applyTo(m.durableFiles)
		}
	}
	if m.isTmpfs {
		clear(m.durableFiles)
	}
	m.files, m.pendingLinks = maps.Clone(m.durableFiles), nil
	for _, path := range slices.Sorted(maps.Keys(m.files)) {
		m.files[path].crash(random)
	}
}

// MarkPagesClean models what Linux does when fdatasync fails: unsynced writes stay visible, but no
// later SyncData persists them.
func (m *FileSystem) MarkPagesClean() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, node := range m.files {
		node.pending = nil
	}
}

// Clone returns an independent copy-on-write copy with no open files, hook or capacity. Unsynced
// changes are unsynced in the copy too: call its Crash for a block-level image.
func (m *FileSystem) Clone() *FileSystem {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	copies := map[*inode]*inode{}
	copyInode := func(node *inode) *inode {
		if copies[node] == nil {
			copies[node] = &inode{visible: node.visible.share(), durable: node.durable.share(), pending: slices.Clone(node.pending)}
		}
		return copies[node]
	}
	clone := New()
	clone.isTmpfs, clone.directories = m.isTmpfs, maps.Clone(m.directories)
	for path, node := range m.files {
		clone.files[path] = copyInode(node)
	}
	for path, node := range m.durableFiles {
		clone.durableFiles[path] = copyInode(node)
	}
	for _, change := range m.pendingLinks {
		clone.pendingLinks = append(clone.pendingLinks, linkChange{change.oldPath, change.newPath, copyInode(change.inode)})
	}
	return clone
}

// ListPaths returns the sorted paths of all files.
func (m *FileSystem) ListPaths() []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Sorted(maps.Keys(m.files))
}

// FlipByte inverts the byte at offset in the file at path, in the cache and on the disk.
func (m *FileSystem) FlipByte(path string, offset int64) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	node := m.files[filepath.Clean(path)]
	if node == nil || offset >= int64(len(node.visible.bytes)) {
		return fmt.Errorf("flip byte: path %s has no offset %d", path, offset)
	}
	for _, version := range []*content{&node.visible, &node.durable} {
		if offset < int64(len(version.bytes)) {
			version.applyChange(contentChange{offset: int(offset), data: []byte{^version.bytes[offset]}})
		}
	}
	return nil
}
