package filesystem

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// OS is the file system of the operating system. It creates files that only their owner can read.
type OS struct{}

var openFlags = [...]int{
	ReadOnly:     os.O_RDONLY,
	ReadWrite:    os.O_RDWR,
	OpenOrCreate: os.O_RDWR | os.O_CREATE,
	CreateEmpty:  os.O_RDWR | os.O_CREATE | os.O_TRUNC,
}

// Open implements FileSystem.
func (OS) Open(path string, mode OpenMode) (File, error) {
	file, err := os.OpenFile(path, openFlags[mode], 0o600)
	if err != nil {
		return nil, err
	}
	descriptor := int(file.Fd())
	inode, err := getInodeID(descriptor, "", unix.AT_EMPTY_PATH)
	if err != nil {
		return nil, errors.Join(wrapError("statx", path, err), file.Close())
	}
	return &osFile{File: file, descriptor: descriptor, inode: inode}, nil
}

// Rename implements FileSystem.
func (OS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

// Remove implements FileSystem.
func (OS) Remove(path string) error { return os.Remove(path) }

// List implements FileSystem.
func (OS) List(directory string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, err
}

// MakeDirectory implements FileSystem.
func (o OS) MakeDirectory(directory string) error {
	if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(directory))
	if err := o.MakeDirectory(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return o.SyncDirectory(parent)
}

// SyncDirectory implements FileSystem.
func (OS) SyncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// IsTmpfs implements FileSystem.
func (OS) IsTmpfs(directory string) (bool, error) {
	var status unix.Statfs_t
	err := unix.Statfs(directory, &status)
	return status.Type == unix.TMPFS_MAGIC, wrapError("statfs", directory, err)
}

// VerifyOwner implements FileSystem. For a symbolic link, it checks both the link and its target.
func (OS) VerifyOwner(directory string) error {
	var status unix.Stat_t
	for _, readStatus := range []func(string, *unix.Stat_t) error{unix.Lstat, unix.Stat} {
		if err := readStatus(filepath.Clean(directory), &status); err != nil {
			return wrapError("stat", directory, err)
		}
		if status.Uid != 0 && int(status.Uid) != os.Geteuid() {
			return fmt.Errorf("%s has owner %d, expected user ID %d or root", directory, status.Uid, os.Geteuid())
		}
	}
	if status.Mode&(unix.S_IWOTH|unix.S_ISVTX) == unix.S_IWOTH {
		return fmt.Errorf("%s has mode %#o, so every account can replace its files; run chmod o-w on it", directory, status.Mode&0o777)
	}
	return nil
}

type inodeID struct {
	deviceMajor, deviceMinor uint32
	number                   uint64
}

// getInodeID requests no timestamps: since Linux 6.13, reading one makes the next write update the
// inode, which joins the file system's journal.
func getInodeID(descriptor int, path string, flags int) (inodeID, error) {
	var status unix.Statx_t
	err := unix.Statx(descriptor, path, flags, unix.STATX_INO, &status)
	if errors.Is(err, unix.ENOSYS) { // Linux before 4.11 and some sandboxes.
		var fullStatus unix.Stat_t
		err = unix.Fstatat(descriptor, path, &fullStatus, flags)
		return inodeID{unix.Major(fullStatus.Dev), unix.Minor(fullStatus.Dev), fullStatus.Ino}, err
	}
	return inodeID{status.Dev_major, status.Dev_minor, status.Ino}, err
}

type osFile struct {
	*os.File
	descriptor int
	inode      inodeID
	direct     directHandle
}

func (f *osFile) Close() error {
	f.direct.close()
	return f.File.Close()
}

func (f *osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f *osFile) SyncData() error {
	return wrapError("fdatasync", f.Name(), unix.Fdatasync(f.descriptor))
}

func (f *osFile) WriteBack(offset, length int64) error {
	err := unix.SyncFileRange(f.descriptor, offset, length, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	if errors.Is(err, unix.ENOSYS) { // SyncData then does all of the work.
		return nil
	}
	return wrapError("sync_file_range", f.Name(), err)
}

// Advice affects only speed, so its errors are ignored.

func (f *osFile) AdviseRandomReads() {
	_ = unix.Fadvise(f.descriptor, 0, 0, unix.FADV_RANDOM)
}

func (f *osFile) Prefetch(offset, length int64) {
	_ = unix.Fadvise(f.descriptor, offset, length, unix.FADV_WILLNEED)
}

// EvictFromCache makes the next read of file's clean pages go to the device. It ignores a file that OS did not open.
func EvictFromCache(file File) { EvictPrefixFromCache(file, math.MaxInt64) }

// EvictPrefixFromCache is EvictFromCache for the pages that lie wholly before the positive offset end.
func EvictPrefixFromCache(file File, end int64) {
	if f, isOS := file.(*osFile); isOS {
		_ = unix.Fadvise(f.descriptor, 0, end, unix.FADV_DONTNEED)
	}
}

func (f *osFile) Lock() error {
	err := unix.Flock(f.descriptor, unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		err = ErrLocked
	}
	return wrapError("flock", f.Name(), err)
}

func (f *osFile) IsAt(path string) (bool, error) {
	inode, err := getInodeID(unix.AT_FDCWD, path, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return inode == f.inode, wrapError("statx", path, err)
}

func wrapError(operation, path string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: operation, Path: path, Err: err}
}
