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

func (i *injector) wipeDisk(_ context.Context, victim *localcluster.Node) error { return victim.Wipe() }

// wipeRunningNode takes the data directory away from under the process, which may exit.
func (i *injector) wipeRunningNode(_ context.Context, victim *localcluster.Node) error {
	removedDirectory := victim.DataDirectory + "-removed"
	if err := os.Rename(victim.DataDirectory, removedDirectory); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	i.sleepUpTo(time.Second)
	return errors.Join(victim.Wipe(), os.RemoveAll(removedDirectory))
}

func (i *injector) restoreInPlace(_ context.Context, victim *localcluster.Node) error {
	return victim.RestoreImage(i.images[victim])
}

// restoreElsewhere is a rollback that no token reveals.
func (i *injector) restoreElsewhere(_ context.Context, victim *localcluster.Node) error {
	return errors.Join(victim.RestoreImage(i.images[victim]), victim.MoveToNewHost())
}

// changeAddress moves the node with or without its disk.
func (i *injector) changeAddress(_ context.Context, victim *localcluster.Node) (err error) {
	if i.random.IntN(2) == 0 {
		err = victim.Wipe()
	}
	return errors.Join(err, victim.MoveToNewHost())
}

// startClone runs a copy of the disk on another host. The original is paused for a time, during which the
// clone may take its row, and then runs beside it.
func (i *injector) startClone(ctx context.Context, victim *localcluster.Node) error {
	clone, err := i.getExtraNode(victim.ID)
	if err != nil {
		return err
	}
	image, err := victim.TakeImage()
	if err != nil {
		return err
	}
	defer victim.Resume()
	return errors.Join(clone.PowerOff(), clone.RestoreImage(image), image.Remove(), clone.Start(), i.pauseNode(ctx, victim))
}
