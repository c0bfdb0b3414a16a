package faults

import (
	"context"
	"encoding/binary"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"quorate/internal/harness/localcluster"
)

// These follow docs/internals/log-format.md.
const (
	segmentHeaderSize  = 40
	recordHeaderSize   = 56
	recordLengthOffset = 40
)

// logSegment is a segment file whose last record spans the bytes from lastOffset to end.
type logSegment struct {
	path            string
	content         []byte
	lastOffset, end int
}

// readLogSegments returns a stopped node's segments that hold records, oldest first.
func readLogSegments(node *localcluster.Node) (segments []logSegment, err error) {
	for _, name := range listStateFiles(node.DataDirectory) {
		if filepath.Dir(name) != "log" {
			continue
		}
		segment := logSegment{path: filepath.Join(node.DataDirectory, name), end: segmentHeaderSize}
		if segment.content, err = os.ReadFile(segment.path); err != nil {
			return nil, err
		}
		marker := xxh3.HashSeed(segment.content[24:32], binary.LittleEndian.Uint64(segment.content[16:]))
		for rest := segment.content[segment.end:]; len(rest) >= recordHeaderSize && binary.LittleEndian.Uint64(rest) == marker; {
			size := min(len(rest), recordHeaderSize+int(binary.LittleEndian.Uint32(rest[recordLengthOffset:])))
			segment.lastOffset, segment.end, rest = segment.end, segment.end+size, rest[size:]
		}
		if segment.lastOffset > 0 {
			segments = append(segments, segment)
		}
	}
	return segments, nil
}

// listStateFiles returns the relative paths of the files that a node relies on. The directory may be missing.
func listStateFiles(directory string) (names []string) {
	_ = fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || strings.Contains(name, "set-aside") ||
			strings.Contains(name, "damaged") || filepath.Ext(name) == ".tmp" {
			return err
		}
		if info, err := entry.Info(); err == nil && info.Size() > 0 {
			names = append(names, name)
		}
		return nil
	})
	return names
}

// tearLogTail writes the start of a record after the last complete one.
func (i *injector) tearLogTail(_ context.Context, target *localcluster.Node) error {
	target.Kill()
	segments, err := readLogSegments(target)
	if len(segments) == 0 {
		return err
	}
	newest := segments[len(segments)-1]
	torn := slices.Clone(newest.content[newest.lastOffset:newest.end])
	binary.LittleEndian.PutUint64(torn[8:], binary.LittleEndian.Uint64(torn[8:])+1)
	return i.overwriteBytes(newest.path, newest.end, torn[:i.random.IntN(len(torn))])
}

func (i *injector) overwriteBytes(path string, offset int, data []byte) error {
	i.events.Info("overwrite bytes", "path", path, "offset", offset, "length", len(data))
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.WriteAt(data, int64(offset))
	return err
}

func (i *injector) flipByte(path string, content []byte) error {
	offset := i.random.IntN(len(content))
	return i.overwriteBytes(path, offset, []byte{^content[offset]})
}

func (i *injector) corruptLog(_ context.Context, target *localcluster.Node) error {
	target.Kill()
	segments, err := readLogSegments(target)
	if len(segments) == 0 {
		return err
	}
	index := i.random.IntN(len(segments))
	if index < len(segments)-1 { // An older segment is verified only when it is read.
		i.mayHaveLatentDamage = append(i.mayHaveLatentDamage, target)
	}
	return i.flipByte(segments[index].path, segments[index].content[:segments[index].end])
}

func (i *injector) corruptDatabase(_ context.Context, target *localcluster.Node) error {
	target.Kill()
	names := slices.DeleteFunc(listStateFiles(target.DataDirectory), func(name string) bool {
		return name == "identity" || filepath.Dir(name) == "log"
	})
	if len(names) == 0 {
		i.counters.addCount("faults/corrupt-database", -1) // The node has no checkpoint yet.
		return nil
	}
	path := filepath.Join(target.DataDirectory, chooseElement(i.random, names))
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return i.flipByte(path, content)
}

func (i *injector) removeFile(_ context.Context, target *localcluster.Node) error {
	target.Kill()
	name := chooseElement(i.random, listStateFiles(target.DataDirectory))
	i.events.Info("remove file", "name", name)
	return os.Remove(filepath.Join(target.DataDirectory, name))
}

// restoreFile copies one file from the node's image over its current disk.
func (i *injector) restoreFile(_ context.Context, target *localcluster.Node) error {
	target.Kill()
	name := chooseElement(i.random, listStateFiles(i.images[target].Directory))
	i.events.Info("restore file", "name", name)
	content, err := os.ReadFile(filepath.Join(i.images[target].Directory, name))
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(target.DataDirectory, name), content, 0o600)
}
