package localcluster

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
)

// Image is a copy of a node's data directory. Cluster.Close removes it.
type Image struct {
	// Directory holds the image's files.
	Directory string
}

// Remove deletes the image's files.
func (i *Image) Remove() error { return os.RemoveAll(i.Directory) }

func (n *Node) newImage() *Image { return &Image{Directory: n.DataDirectory + "-image-" + rand.Text()} }

// Wipe kills the process and deletes its data directory. The host keeps its continuity token.
func (n *Node) Wipe() error {
	return n.changeStopped("wipe", func() error { return os.RemoveAll(n.DataDirectory) })
}

// TakeImage copies the data directory. A running process is paused meanwhile and then continues,
// so the image is crash-consistent.
func (n *Node) TakeImage() (*Image, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if process := n.getRunningProcess(); process != nil && !process.isPaused.Load() {
		defer process.resume()
		if err := process.pause(); err != nil {
			return nil, err
		}
	}
	image := n.newImage()
	if err := errors.Join(os.MkdirAll(n.DataDirectory, 0o700), os.CopyFS(image.Directory, os.DirFS(n.DataDirectory))); err != nil {
		return nil, fmt.Errorf("take image of node %s: %w", n.ID, err)
	}
	return image, nil
}

// RestoreImage kills the process and replaces its data directory with a copy of image. To restore
// onto a new host, call MoveToNewHost as well.
func (n *Node) RestoreImage(image *Image) error {
	return n.changeStopped("restore", func() error {
		return errors.Join(os.RemoveAll(n.DataDirectory), os.CopyFS(n.DataDirectory, os.DirFS(image.Directory)))
	})
}

// SwapDisk kills the process, replaces its data directory with replacement, which it consumes, and
// returns the previous directory as an image. A nil replacement is an empty disk. It only renames,
// so its cost does not depend on the data size.
func (n *Node) SwapDisk(replacement *Image) (*Image, error) {
	previous := n.newImage()
	return previous, n.changeStopped("swap disk of", func() error {
		err := errors.Join(os.MkdirAll(n.DataDirectory, 0o700), os.Rename(n.DataDirectory, previous.Directory))
		if err != nil || replacement == nil {
			return err
		}
		return os.Rename(replacement.Directory, n.DataDirectory)
	})
}
