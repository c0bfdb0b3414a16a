package faults

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"time"

	"quorate/internal/harness/localcluster"
)

// refreshImages gives each voter an image and renews one, so that images have many different ages.
func (i *injector) refreshImages() error {
	err := i.discardImages(chooseElement(i.random, i.voters))
	for _, node := range i.voters {
		if err == nil && i.images[node] == nil {
			i.images[node], err = node.TakeImage()
		}
	}
	return err
}

func (i *injector) discardImages(nodes ...*localcluster.Node) (err error) {
	for _, node := range nodes {
		if image := i.images[node]; image != nil {
			err = errors.Join(err, image.Remove())
			delete(i.images, node)
		}
	}
	return err
}

func (i *injector) wipeDisk(_ context.Context, target *localcluster.Node) error { return target.Wipe() }

// wipeRunningNode takes the data directory away from under the process, which may exit.
func (i *injector) wipeRunningNode(_ context.Context, target *localcluster.Node) error {
	removedDirectory := target.DataDirectory + "-removed"
	if err := os.Rename(target.DataDirectory, removedDirectory); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	i.sleepUpTo(time.Second)
	return errors.Join(target.Wipe(), os.RemoveAll(removedDirectory))
}

func (i *injector) restoreInPlace(_ context.Context, target *localcluster.Node) error {
	return target.RestoreImage(i.images[target])
}

// restoreElsewhere is a rollback that no token reveals.
func (i *injector) restoreElsewhere(_ context.Context, target *localcluster.Node) error {
	return errors.Join(target.RestoreImage(i.images[target]), target.MoveToNewHost())
}

// changeAddress moves the node with or without its disk.
func (i *injector) changeAddress(_ context.Context, target *localcluster.Node) (err error) {
	if i.random.IntN(2) == 0 {
		err = target.Wipe()
	}
	return errors.Join(err, target.MoveToNewHost())
}

// startClone runs a copy of the disk on another host. The original is paused for a time, during which the
// clone may take its row, and then runs beside it.
func (i *injector) startClone(ctx context.Context, target *localcluster.Node) error {
	clone, err := i.getExtraNode(target.ID)
	if err != nil {
		return err
	}
	image, err := target.TakeImage()
	if err != nil {
		return err
	}
	defer target.Resume()
	return errors.Join(clone.PowerOff(), clone.RestoreImage(image), image.Remove(), clone.Start(), i.pauseNode(ctx, target))
}
