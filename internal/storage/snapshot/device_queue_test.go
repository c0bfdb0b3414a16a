package snapshot

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/storage/filesystem"
	"quorate/internal/storage/filesystem/memoryfs"
	"quorate/internal/storage/pagestoretest"
)

// queueingDisk delays each write-back by latency, and records the most bytes that were in its queue at once.
type queueingDisk struct {
	filesystem.FileSystem
	latency                     time.Duration
	mutex                       sync.Mutex
	queuedBytes, maxQueuedBytes int64
}

func (d *queueingDisk) Open(path string, mode filesystem.OpenMode) (filesystem.File, error) {
	file, err := d.FileSystem.Open(path, mode)
	return queueingFile{file, d}, err
}

func (d *queueingDisk) addQueuedBytes(byteCount int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.queuedBytes += byteCount
	d.maxQueuedBytes = max(d.maxQueuedBytes, d.queuedBytes)
}

type queueingFile struct {
	filesystem.File
	disk *queueingDisk
}

func (f queueingFile) WriteBack(offset, length int64) error {
	f.disk.addQueuedBytes(length)
	defer f.disk.addQueuedBytes(-length)
	time.Sleep(f.disk.latency)
	return f.File.WriteBack(offset, length)
}

func TestReceiverLimitsItsDeviceQueueOnlyBrieflyAndBesideClients(t *testing.T) {
	const limitBytes = 256 << 10
	synctest.Test(t, func(t *testing.T) {
		source := &testSource{replica: newSource(t, largePageCount)}
		for _, testCase := range []struct {
			hasClients, isLimited bool
			latency               time.Duration
		}{
			{hasClients: true, latency: 10 * time.Millisecond, isLimited: true},
			{hasClients: true, latency: 200 * time.Millisecond},
			{hasClients: false, latency: 10 * time.Millisecond},
		} {
			disk, pacer := &queueingDisk{FileSystem: memoryfs.New(), latency: testCase.latency}, new(Pacer)
			options := pagestoretest.MakeOptions(disk)
			options.SegmentBytes = 4 << 20
			destination := &replica{Store: pagestoretest.OpenStore(t, options)}
			if testCase.hasClients {
				pacer.ObserveLatency(usualLatency, usualLatency)
			}
			_, err := fetchFrom(t.Context(), destination, FetchOptions{Pacer: pacer}, source)
			require.NoError(t, errors.Join(err, source.pages.VerifyLatest(destination.Store)))
			if isLimited := disk.maxQueuedBytes <= limitBytes; isLimited != testCase.isLimited {
				t.Errorf("%+v: the device's queue held %d bytes, and the limit is %d", testCase, disk.maxQueuedBytes, limitBytes)
			}
		}
	})
}
