// Package objectstore reads and writes whole objects in a directory or an S3-compatible bucket.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"path"
	"time"
)

// MaxObjectBytes bounds the memory that reading one object takes.
const MaxObjectBytes = 128 << 20

// Store holds objects whose names are paths with slashes. It is safe for concurrent use, by several
// processes too. A method returns when its context ends, even if the store does not answer.
type Store interface {
	// Put creates or replaces an object, atomically and durably. content must not change afterwards.
	Put(ctx context.Context, name string, content []byte) error
	// Create is Put, but returns an error that wraps fs.ErrExist instead of replacing an object. In a store
	// without conditional writes, two concurrent calls can both succeed.
	Create(ctx context.Context, name string, content []byte) error
	// Get returns an error that wraps fs.ErrNotExist for a missing object.
	Get(ctx context.Context, name string) ([]byte, error)
	// GetModificationTime returns the time of the store's clock at which an object was written, perhaps truncated to seconds.
	// Its error for a missing object wraps fs.ErrNotExist.
	GetModificationTime(ctx context.Context, name string) (time.Time, error)
	// List returns, in ascending order, the base names that sort after startAfter among the objects and
	// subdirectories of directory. A missing directory is empty, but a missing bucket or root directory is an error.
	// If hasMore is set, names is not empty and further names may follow its last one.
	List(ctx context.Context, directory, startAfter string) (names []string, hasMore bool, err error)
	// Delete also succeeds for a missing object.
	Delete(ctx context.Context, name string) error
}

// Open returns the store at file:///DIRECTORY or s3://BUCKET/PREFIX. It does not contact it.
func Open(storeURL string) (Store, error) {
	parsed, err := url.Parse(storeURL)
	switch {
	case err != nil: // Its text would repeat the URL, with any credentials in it.
		return nil, errors.New("the URL is malformed, expected file:///DIRECTORY or s3://BUCKET/PREFIX")
	case parsed.User != nil:
		return nil, errors.New("the URL must not contain credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	case parsed.Fragment != "":
		return nil, errors.New("the URL contains #; write it as %23")
	case parsed.Scheme == "file" && parsed.Host == "" && parsed.RawQuery == "" && path.IsAbs(parsed.Path):
		return newDirectoryStore(path.Clean(parsed.Path)), nil
	case parsed.Scheme == "s3" && parsed.Host != "":
		return openS3Store(parsed)
	}
	return nil, fmt.Errorf("the URL is %q, expected file:///DIRECTORY or s3://BUCKET/PREFIX", storeURL)
}

func checkObjectSize(name string, sizeBytes int64) error {
	if sizeBytes < 0 || sizeBytes > MaxObjectBytes {
		return fmt.Errorf("object %s has %d bytes, the limit is %d", name, sizeBytes, MaxObjectBytes)
	}
	return nil
}
