package bench

import (
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"quorate/internal/harness/localcluster"
)

// A replaced node's disk is its own, and discarding it delays no other node. Local nodes share one device, on which
// freeing 2 GB at once delays every sync for half a second. These values free 250 MB in a second.
const (
	removalStepBytes    = 2 << 20
	removalStepInterval = 8 * time.Millisecond
)

// removeImageInSteps truncates the files of image gradually until loadEnded is closed, and then removes it.
func removeImageInSteps(image *localcluster.Image, loadEnded <-chan struct{}) error {
	// The truncation only spreads the work of Remove, which reports any error.
	_ = filepath.Walk(image.Directory, func(path string, info fs.FileInfo, err error) error {
		if err != nil || !info.Mode().IsRegular() {
			return err
		}
		for size := info.Size(); size > 0 && err == nil; err = os.Truncate(path, size) {
			select {
			case <-loadEnded:
				return filepath.SkipAll
			case <-time.After(removalStepInterval):
				size = max(size-removalStepBytes, 0)
			}
		}
		return err
	})
	return image.Remove()
}
