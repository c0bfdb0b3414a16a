package identity

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/harness/require"
	"quorate/internal/platform/codec"
)

func newEscrowedHost(t *testing.T) *host {
	escrowed := newHost(t)
	require.NoError(t, escrowed.store.WriteShutdownRecord([]raft.WitnessID{{1}}))
	return escrowed
}

// startRedemption returns the nonce of the started process.
func (h *host) startRedemption() membership.Incarnation {
	h.t.Helper()
	h.restartProcess(ContinuityEscrowed)
	return h.store.ProcessLineage()[0]
}

func TestEscrowedStorePersistsNothing(t *testing.T) {
	h := newEscrowedHost(t)
	for range 2 {
		if err := h.appendEntry(); !errors.Is(err, ErrEscrowed) {
			t.Fatalf("error = %v, expected ErrEscrowed", err)
		}
		h.startRedemption()
	}
}

func TestNonceLastsForOneBootAndIsNotInTheLineage(t *testing.T) {
	h := newEscrowedHost(t)
	first, second := h.startRedemption(), h.startRedemption()
	h.bootID = "next"
	if third := h.startRedemption(); first != second || third == first || slices.Contains(h.store.Lineage, first) {
		t.Fatalf("nonces = %s, %s and after a reboot %s; lineage = %v", first, second, third, h.store.Lineage)
	}
}

func TestVerdictOfWitnessesDecidesTheNextStart(t *testing.T) {
	for isRedeemed, expected := range map[bool]ContinuityResult{true: ContinuityContinued, false: ContinuityExtended} {
		h := newEscrowedHost(t)
		h.cutPower()
		h.startRedemption()
		require.NoError(t, h.store.FinishRedemption(isRedeemed))
		h.restartProcess(expected)
		h.cutPower()
		h.restartProcess(ContinuityExtended)
	}
}

func TestDamagedShutdownRecordCountsAsNone(t *testing.T) {
	h := newEscrowedHost(t)
	h.cutPower()
	require.NoError(t, h.disk.FlipByte("/data/seal", 20))
	h.restartProcess(ContinuityExtended)
}

func TestWitnessNeverGrantsShutdownRecordTwice(t *testing.T) {
	getRecordPath := func(h *host) string { return filepath.Join(newTokenDirectory(h.getConfig()).path, witnessName) }
	for name, changeHost := range map[string]func(*host, raft.WitnessID){
		"restarted": func(h *host, _ raft.WitnessID) { h.restartProcess(ContinuityContinued) },
		"deleted":   func(h *host, _ raft.WitnessID) { require.NoError(t, h.runtime.Remove(getRecordPath(h))) },
		"damaged":   func(h *host, _ raft.WitnessID) { require.NoError(t, h.runtime.FlipByte(getRecordPath(h), 40)) },
		"full": func(h *host, witness raft.WitnessID) {
			for number := range maxGrantCount {
				shutdown := &raft.ShutdownRecord{ID: raft.ShutdownID{2, byte(number), byte(number >> 8)}, Witnesses: []raft.WitnessID{witness}}
				_, err := h.store.GrantShutdownRecord(shutdown, membership.Incarnation{1})
				require.NoError(t, err)
			}
			if next, err := h.store.GetWitnessID(); err != nil || next == witness {
				t.Errorf("witness ID = %x, %v; expected a new record", next, err)
			}
		},
	} {
		h := newHost(t)
		witness, err := h.store.GetWitnessID()
		require.NoError(t, err)
		expectGrant := func(redeemer byte, expected raft.WitnessID) {
			shutdown := &raft.ShutdownRecord{ID: raft.ShutdownID{1}, Witnesses: []raft.WitnessID{witness}}
			if actual, err := h.store.GrantShutdownRecord(shutdown, membership.Incarnation{redeemer}); err != nil || actual != expected {
				t.Errorf("%s record, redeemer %d: grant = %x, %v; expected %x", name, redeemer, actual, err, expected)
			}
		}
		expectGrant(1, witness)
		expectGrant(2, raft.WitnessID{})
		expectGrant(1, witness)
		changeHost(h, witness)
		_, err = h.store.GetWitnessID()
		require.NoError(t, err)
		expectGrant(2, raft.WitnessID{})
	}
}

func FuzzDecodeEscrowFiles(f *testing.F) {
	shutdown, record := storedShutdownRecord{ShutdownRecord: raft.ShutdownRecord{Witnesses: []raft.WitnessID{{1}}}}, witnessRecord{grants: make([]grant, 2)}
	for _, encoded := range [][]byte{shutdown.encode(), record.encode(0)} {
		f.Add(encoded[:len(encoded)-codec.ChecksumSize])
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		data := codec.AppendChecksum(slices.Clone(content))
		if decoded := decodeShutdownRecord(data); decoded != nil && decodeShutdownRecord(decoded.encode()).ID != decoded.ID {
			t.Errorf("shutdown record %+v does not survive encoding", decoded)
		}
		if decoded := decodeWitnessRecord(data, 0); !slices.Equal(decodeWitnessRecord(decoded.encode(0), 0).grants, decoded.grants) {
			t.Errorf("record %+v does not survive encoding", decoded)
		}
	})
}

func TestInterruptedStartOnNewHostKeepsTheShutdownRecord(t *testing.T) {
	errInterrupted := errors.New("injected tmpfs failure")
	for operationNumber := 1; ; operationNumber++ {
		h := newEscrowedHost(t)
		h.cutPower()
		h.runtime.FailFrom(operationNumber, errInterrupted)
		_, err := Open(h.getConfig())
		h.runtime.SetHook(nil)
		h.startRedemption()
		if !errors.Is(err, errInterrupted) {
			require.NoError(t, err)
			return
		}
	}
}
