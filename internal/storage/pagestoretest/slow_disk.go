package pagestoretest

import (
	"time"

	"quorate/internal/storage/filesystem"
)

// SlowDisk is the file system of the operating system, with a delay before each read.
type SlowDisk struct {
	filesystem.OS
	ReadLatency time.Duration
}

// Open implements filesystem.FileSystem.
func (d SlowDisk) Open(path string, mode filesystem.OpenMode) (filesystem.File, error) {
	file, err := d.OS.Open(path, mode)
	return slowFile{file, d.ReadLatency}, err
}

type slowFile struct {
	filesystem.File
	readLatency time.Duration
}

func (f slowFile) ReadAt(destination []byte, offset int64) (int, error) {
	time.Sleep(f.readLatency)
	return f.File.ReadAt(destination, offset)
}
