// Package archive keeps the log and the checkpoints of a page store in an object store, and rebuilds
// any archived state from them. docs/internals/archive-format.md describes the objects.
package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/platform/codec"
	"quorate/internal/storage/objectstore"
)

// A request to the store fails after requestTimeout, or after transferTimeout if it can be large.
const (
	requestTimeout    = 15 * time.Second
	transferTimeout   = 10 * time.Minute
	minBytesPerSecond = 128 << 10
	// parallelRequestCount hides the latency of a remote store.
	parallelRequestCount = 16
)

// ErrDamaged is wrapped by every error about a missing or corrupt object.
var ErrDamaged = errors.New("the archive is damaged")

func newDamageError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrDamaged, fmt.Errorf(format, arguments...))
}

func newMissingObjectError(name string) error { return newDamageError("object %s is missing", name) }

// Archive is safe for concurrent use.
type Archive struct {
	store objectstore.Store
	key   []byte
	// origins caches the Origin of each history, which never changes, by the history's key.
	origins      sync.Map
	writesParity atomic.Bool
}

// New returns the archive in store. Its objects are encrypted unless key, which must be random, is empty.
func New(store objectstore.Store, key []byte) *Archive { return &Archive{store: store, key: key} }

// GetMountCheck returns nil unless the archive is a directory.
func (a *Archive) GetMountCheck() *objectstore.MountCheck { return objectstore.GetMountCheck(a.store) }

func (a *Archive) putObject(ctx context.Context, name string, content []byte) error {
	return a.writeObject(ctx, name, content, a.store.Put)
}

// writeObject passes the sealed content to write, a method of the store.
func (a *Archive) writeObject(ctx context.Context, name string, content []byte, write func(context.Context, string, []byte) error) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout+time.Duration(len(content)/minBytesPerSecond)*time.Second)
	defer cancel()
	object := sealObject(a.key, name, content)
	if a.needsParity(name) {
		object = addParity(object)
	}
	if err := write(ctx, name, object); err != nil {
		return fmt.Errorf("write %s: %w", name, err)
	}
	return nil
}

// readObject passes the verified content of an object to decode, which must consume all of it.
func (a *Archive) readObject(ctx context.Context, name string, decode func(*codec.Reader)) error {
	return a.readAndRepairObject(ctx, name, false, decode)
}

// readAndRepairObject is readObject. With storesRepair, it also replaces an object that its parity has repaired.
func (a *Archive) readAndRepairObject(ctx context.Context, name string, storesRepair bool, decode func(*codec.Reader)) error {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	object, err := a.store.Get(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return newMissingObjectError(name)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", name, err)
	}
	envelope, isRepaired := removeParity(object)
	if storesRepair = storesRepair && isRepaired; storesRepair {
		envelope = bytes.Clone(envelope) // openObject overwrites it.
	}
	content, err := openObject(a.key, name, envelope)
	if err != nil {
		return err
	}
	if storesRepair {
		if err := a.store.Put(ctx, name, object); err != nil {
			return fmt.Errorf("write the repaired %s: %w", name, err)
		}
	}
	reader := codec.NewReader(content)
	decode(&reader)
	if err := reader.Finish(); err != nil {
		return newDamageError("object %s: %w", name, err)
	}
	return nil
}

func (a *Archive) listPage(ctx context.Context, directory, startAfter string) (names []string, hasMore bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	if names, hasMore, err = a.store.List(ctx, directory, startAfter); err != nil {
		return nil, false, fmt.Errorf("list the archive: %w", err)
	}
	return names, hasMore, nil
}

// listObjects has a timeout for each request only, so a directory may have any size.
func (a *Archive) listObjects(ctx context.Context, directory, startAfter string) (names []string, _ error) {
	for {
		page, hasMore, err := a.listPage(ctx, directory, startAfter)
		if err != nil {
			return nil, err
		}
		if names = append(names, page...); !hasMore {
			return names, nil
		}
		startAfter = page[len(page)-1]
	}
}

// fetchInOrder calls fetch for several items at once, and consume for one result after another.
func fetchInOrder[Item, Result any](
	ctx context.Context, items []Item, fetch func(context.Context, Item) (Result, error), consume func(Item, Result) error,
) error {
	type outcome struct {
		result Result
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	var pending []chan outcome
	defer func() {
		cancel()
		for _, done := range pending {
			<-done
		}
	}()
	for index, item := range items {
		for len(pending) < parallelRequestCount && index+len(pending) < len(items) {
			done, next := make(chan outcome, 1), items[index+len(pending)]
			pending = append(pending, done)
			go func() {
				result, err := fetch(ctx, next)
				done <- outcome{result, err}
			}()
		}
		fetched := <-pending[0]
		pending = pending[1:]
		if fetched.err != nil {
			return fetched.err
		}
		if err := consume(item, fetched.result); err != nil {
			return err
		}
	}
	return nil
}

// FormatTime returns the RFC 3339 form of instant, with the precision of archived times.
func FormatTime(instant time.Time) string { return instant.UTC().Format("2006-01-02T15:04:05.000Z") }
