package statemachine

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"quorate/internal/platform/scheduler"
	"quorate/internal/storage/changeset"
	"quorate/internal/storage/pagestore"
)

const (
	// verificationLifetime is how long a pinned version waits for ComputeDigest.
	verificationLifetime = 30 * time.Second
	maxVerificationCount = 16
	// maxDigestWorkerCount goroutines hash about 1 GB/s. They get at most half of the processors.
	maxDigestWorkerCount = 4
)

type verification struct {
	index    uint64
	version  *pagestore.Version
	deadline time.Time
}

// verificationSet holds the versions that Writer.RequestVerification pinned, oldest first.
type verificationSet struct {
	mutex     sync.Mutex
	pinned    []verification
	lastIndex uint64 // The index of the last version that was added.
}

func (s *verificationSet) add(version *pagestore.Version) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pinned = append(s.pinned, verification{version.Index(), version, time.Now().Add(verificationLifetime)})
	s.lastIndex = version.Index()
}

func (s *verificationSet) expire(now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.pinned) > maxVerificationCount || len(s.pinned) > 0 && now.After(s.pinned[0].deadline) {
		s.pinned[0].version.Release()
		s.pinned = slices.Delete(s.pinned, 0, 1)
	}
}

// take removes and returns the version at index. isPending reports that it may still be added.
func (s *verificationSet) take(index uint64) (version *pagestore.Version, isPending bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	offset := slices.IndexFunc(s.pinned, func(v verification) bool { return v.index == index })
	if offset < 0 {
		return nil, s.lastIndex < index
	}
	version = s.pinned[offset].version
	s.pinned = slices.Delete(s.pinned, offset, offset+1)
	return version, false
}

// ComputeDigest returns the digest of the database as of the verification at index.
func (m *Machine) ComputeDigest(ctx context.Context, index uint64) (string, error) {
	for deadline := time.Now().Add(verificationLifetime); ctx.Err() == nil; time.Sleep(pollInterval) {
		version, isPending := m.verifications.take(index)
		if version != nil {
			defer version.Release()
			return m.hashVersion(ctx, version)
		}
		if !isPending || m.GetSnapshotProgress() != nil || time.Now().After(deadline) {
			return "", fmt.Errorf("the replica has no version at index %d because it is catching up", index)
		}
	}
	return "", ctx.Err()
}

// hashVersion hashes the pages, which are the same on every replica and include the indexes. While a member
// may run release 0.5.0, it hashes the rows as that does, which takes one thread about 9 s for each GB.
func (m *Machine) hashVersion(ctx context.Context, version *pagestore.Version) (string, error) {
	published, err := decodePosition(version.Description())
	if err != nil {
		return "", err
	}
	if published.clusterVersion < changeset.Format060 {
		return m.Database.ComputeDigest(ctx, version)
	}
	digest, err := version.ComputeDigest(ctx, min(max(scheduler.GetProcessorCount()/2, 1), maxDigestWorkerCount))
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("%x", digest.Bytes()), nil
}
