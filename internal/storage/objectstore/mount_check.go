package objectstore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync/atomic"
)

// newArchiveName is the file with which an operator confirms that a directory is empty on purpose.
const newArchiveName = "new-archive"

// MountCheck keeps the archive of an unmounted share off the local disk. It is safe for concurrent use.
type MountCheck struct {
	root                        string
	hasWritten, requiresContent atomic.Bool
}

// GetMountCheck returns nil unless store is a directory.
func GetMountCheck(store Store) *MountCheck {
	if directory, isDirectory := store.(*directoryStore); isDirectory {
		return &directory.MountCheck
	}
	return nil
}

// GetUsedRoot returns the path of the store's directory if that is known to have held an object, and otherwise "".
func (c *MountCheck) GetUsedRoot() string {
	if c == nil || !c.hasWritten.Load() && !c.requiresContent.Load() {
		return ""
	}
	return c.root
}

// RequireContent makes an empty directory an error if usedRoot, a result of GetUsedRoot on any node, is its
// path. It reports whether that changed anything.
func (c *MountCheck) RequireContent(usedRoot string) (hasChanged bool) {
	return c != nil && usedRoot == c.root && !c.requiresContent.Swap(true)
}

// checkRoot fails if the root is missing, or has no subdirectory after RequireContent.
func (c *MountCheck) checkRoot() error {
	entries, err := os.ReadDir(c.root)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the archive directory %s does not exist; mount its file system, or create it for a new archive", c.root)
	}
	isContent := func(entry fs.DirEntry) bool { return !entry.Type().IsRegular() || entry.Name() == newArchiveName }
	if err == nil && c.requiresContent.Load() && !slices.ContainsFunc(entries, isContent) {
		return fmt.Errorf("the archive directory %s no longer holds any history; mount its file system, or create the file %s in it to begin anew",
			c.root, newArchiveName)
	}
	return err
}
