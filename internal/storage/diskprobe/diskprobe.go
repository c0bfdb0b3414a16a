// Package diskprobe runs a fixed sequence of writes, syncs and reads, so that the disks of different nodes
// can be compared under the same work.
package diskprobe

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"

	"quorate/internal/storage/filesystem"
)

const (
	// StepCount is the number of steps of a complete probe. Each writes stepBytes, waits for the device, and reads
	// readBytes from it at each multiple of readStrideBytes.
	StepCount                  = 16
	stepBytes                  = 256 << 10
	readBytes, readStrideBytes = 4 << 10, stepBytes / 2
)

// ErrBusy is returned while a step of an earlier probe still waits for the device.
var ErrBusy = errors.New("an earlier disk probe is still running")

// Prober runs one probe at a time. The zero value is ready for use.
type Prober struct{ isRunning atomic.Bool }

// RunSteps writes to a temporary file at path, and returns the number of steps that finished before
// ctx ended. The end of ctx is not an error.
func (p *Prober) RunSteps(ctx context.Context, disk filesystem.FileSystem, path string) (finishedCount int, err error) {
	if p.isRunning.Swap(true) {
		return 0, ErrBusy
	}
	var progress atomic.Int32
	result := make(chan error, 1)
	go func() {
		err := writeSteps(ctx, disk, path, &progress)
		p.isRunning.Store(false)
		result <- err
	}()
	select {
	case err = <-result:
	case <-ctx.Done():
	}
	return int(progress.Load()), err
}

func writeSteps(ctx context.Context, disk filesystem.FileSystem, path string, progress *atomic.Int32) (err error) {
	file, err := disk.Open(path, filesystem.CreateEmpty)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close(), disk.Remove(path)) }()
	file.AdviseRandomReads()
	content := make([]byte, stepBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It never fails. A file system cannot compress these bytes.
	for step := int64(0); step < StepCount && ctx.Err() == nil; step++ {
		if _, err := file.WriteAt(content, step*stepBytes); err != nil {
			return err
		}
		if step%2 == 0 { // The page store uses both kinds of sync.
			err = file.WriteBack(step*stepBytes, stepBytes)
		} else {
			err = file.SyncData()
		}
		if err != nil {
			return err
		}
		filesystem.EvictFromCache(file)
		for offset := int64(0); offset < stepBytes; offset += readStrideBytes {
			if _, err := file.ReadAt(content[offset:][:readBytes], step*stepBytes+offset); err != nil {
				return err
			}
		}
		progress.Add(1)
	}
	return nil
}
