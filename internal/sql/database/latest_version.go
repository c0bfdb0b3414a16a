package database

import (
	"quorate/internal/query"
	"quorate/internal/storage/pagestore"
)

// RecordPublication follows the publication of the version at index. One goroutine calls it.
func (d *Database) RecordPublication(index uint64) {
	d.maxPublishedIndex.Store(max(index, d.maxPublishedIndex.Load()))
}

// MaxPublishedIndex returns the highest index that RecordPublication has received.
func (d *Database) MaxPublishedIndex() uint64 { return d.maxPublishedIndex.Load() }

// AcquireLatest pins the latest version for a client's read. It refuses one that is older than an earlier
// publication, because a repair can install an old checkpoint after the read was confirmed.
func (d *Database) AcquireLatest() (*pagestore.Version, error) {
	minIndex := d.maxPublishedIndex.Load()
	version := d.Store.Acquire()
	if index := version.Index(); index < minIndex {
		version.Release()
		return nil, query.NewError(query.ClassUnavailable, "not executed: a repair rewound the database from index %d to %d", minIndex, index)
	}
	return version, nil
}
