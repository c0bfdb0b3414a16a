package statemachine

import (
	"context"
	"errors"
	"net"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"quorate/internal/consensus/raft"
	"quorate/internal/harness/require"
	"quorate/internal/storage/pagestore"
)

func TestOpenContinuesFromTheCheckpoint(t *testing.T) {
	log := newLog(t, newView(1, "a"), 2, "old", "new")
	options := createCheckpoint(t, log[:2])
	log[1].Data = []byte("fails if it is applied again")
	expectRecord(t, openMachine(t, options, log), "new")
}

func TestDatabaseOfAnotherClusterIsSetAsideAndTheLogIsReplayed(t *testing.T) {
	options := createCheckpoint(t, newLog(t, newView(2, "a"), 2, "foreign"))
	expectRecord(t, openMachine(t, options, newLog(t, newView(1, "a"), 2, "own")), "own")
	if paths, _ := filepath.Glob(filepath.Join(options.DataDirectory, "database-of-cluster-*", "manifest")); len(paths) != 1 {
		t.Fatalf("set-aside manifests = %v, expected one", paths)
	}
}

func TestRepairFromALaggingSourceIsRewoundUntilTheLogIsReplayed(t *testing.T) {
	log, options := newLog(t, newView(1, "a", "b", "c"), 2, "old", "new"), newOptions(t)
	options.DialSource = newSourceDialer(t, openMachine(t, createCheckpoint(t, log[:2]), log[:2]))
	m := openMachine(t, options, log)
	m.ReportFailure(pagestore.ErrCorrupt)
	require.NoError(t, m.fetchSnapshotIfNeeded(t.Context()))
	if expectRecord(t, m, "old"); !m.IsRewound() || m.GetDamage() != nil {
		t.Fatalf("IsRewound = %t and damage = %v, expected true and nil", m.IsRewound(), m.GetDamage())
	}
	_, err := m.applyCommitted()
	require.NoError(t, err)
	if expectRecord(t, m, "new"); m.IsRewound() {
		t.Fatal("IsRewound = true after the replay")
	}
}

func TestTransferFailureIsReportedUntilTheRepair(t *testing.T) {
	log, options := newLog(t, newView(1, "a", "b", "c"), 2, "value"), newOptions(t)
	options.DialSource = func(context.Context, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED }
	m := openMachine(t, options, log)
	m.ReportFailure(pagestore.ErrCorrupt)
	require.NoError(t, m.fetchSnapshotIfNeeded(t.Context()))
	require.ErrorIs(t, m.GetTransferFailure(), syscall.ECONNREFUSED)
	m.options.DialSource = newSourceDialer(t, openMachine(t, newOptions(t), log))
	for range 2 {
		require.NoError(t, m.fetchSnapshotIfNeeded(t.Context()))
	}
	require.NoError(t, m.GetTransferFailure())
}

func TestOnlyDamageOnAClusterMemberIsRepaired(t *testing.T) {
	for failure, isRepairable := range map[error]bool{
		pagestore.ErrCorrupt: true, syscall.EIO: true, syscall.ENOSPC: false, errors.Join(pagestore.ErrWriteFailed, syscall.EIO): false,
	} {
		m := &Machine{options: newOptions(t)}
		if err := m.handleLocalFailure(failure); !errors.Is(err, failure) {
			t.Errorf("standalone error = %v, expected %v", err, failure)
		}
		m.options.DialSource = newSourceDialer(t, nil)
		if err := m.handleLocalFailure(failure); (err == nil) != isRepairable || (m.GetDamage() != nil) != isRepairable {
			t.Errorf("failure %q: error = %v and damage = %v, with isRepairable = %t", failure, err, m.GetDamage(), isRepairable)
		}
	}
}

func TestDigestDescribesTheVerifiedIndexInsideABatch(t *testing.T) {
	openVerified := func(before, after string) *Machine {
		log := newLog(t, newView(1, "a"), 2, before, "", after)
		return openMachine(t, newOptions(t), log)
	}
	computeDigest := func(before, after string) string {
		digest, err := openVerified(before, after).ComputeDigest(t.Context(), 3)
		require.NoError(t, err)
		return digest
	}
	if digest := computeDigest("x", "y"); digest != computeDigest("x", "z") || digest == computeDigest("z", "y") {
		t.Error("the digest must depend on the entries up to index 3 and on no later one")
	}
	m := openVerified("x", "y")
	m.verifications.expire(time.Now().Add(2 * verificationLifetime))
	if _, err := m.ComputeDigest(t.Context(), 3); err == nil {
		t.Error("the version is still pinned after its lifetime")
	}
}

func TestRecoverAppliesOnlyALogThatContinuesTheCheckpoint(t *testing.T) {
	view := newView(1, "a", "b", "c")
	for logTerm, expectedIndex := range map[raft.Term]raft.Index{2: 2, 3: 3, 4: 2} {
		options, log := createCheckpoint(t, newLog(t, view, 3, "committed")), newLog(t, view, logTerm, "committed", "uncommitted")
		restored, _ := log.describeLog()
		var last raft.Base
		require.NoError(t, Recover(t.Context(), options, log, restored, func(*Machine) func() { return func() {} }, func(base raft.Base) ([]byte, error) {
			last = base
			return base.View, nil
		}))
		if last.Index != expectedIndex {
			t.Errorf("log of term %d beside a checkpoint of term 3: index = %d, expected %d", logTerm, last.Index, expectedIndex)
		}
	}
}

func TestUnknownMetadataVersionIsRefused(t *testing.T) {
	_, err := decodePosition(pagestore.Description{Index: 1, Metadata: []byte{99, 1, 0}})
	if err == nil || !strings.Contains(err.Error(), "version 99") {
		t.Fatalf("error = %v, expected one that names version 99", err)
	}
}
