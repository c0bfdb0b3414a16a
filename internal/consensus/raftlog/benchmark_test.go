package raftlog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"

	"quorate/internal/consensus/raft"
	"quorate/internal/harness/require"
	"quorate/internal/storage/filesystem"
)

// generateFreightEntries imitates logged transactions: SQL text, a key, a seed, a time and parameters.
func generateFreightEntries(count int) []raft.Entry {
	random := rand.New(rand.NewPCG(1, 0))
	entries := make([]raft.Entry, count)
	for position := range entries {
		text := "UPDATE shipments SET status = ?, version = version + 1, updated_at = unixepoch() WHERE id = ?;" +
			"INSERT INTO shipment_events (shipment_id, status, location, created_at) VALUES (?, ?, ?, unixepoch())"
		if random.IntN(10) < 3 {
			text = "INSERT INTO invoices (account_id, shipment_id, amount_cents, created_at) VALUES (?, ?, ?, unixepoch());" +
				"UPDATE accounts SET balance_cents = balance_cents + ? WHERE id = ?"
		}
		data := fmt.Appendf(byteOrder.AppendUint64(nil, random.Uint64()), "%016x%016x %d %s %d in_transit depot-%d",
			random.Uint64(), random.Uint64(), 1800000000000+position, text, random.IntN(1e6), random.IntN(500))
		entries[position] = raft.Entry{Term: 1, Kind: raft.EntryCommand, Data: data}
	}
	return entries
}

func appendEntries(b *testing.B, log *Log, entries []raft.Entry) {
	for position := range entries {
		entries[position].Index = log.state.LastIndex + 1 + raft.Index(position)
	}
	require.NoError(b, log.Persist([]raft.Write{{Entries: entries}}))
}

func BenchmarkCompression(b *testing.B) {
	for _, count := range []int{1, 2, 4, 16, 64} {
		b.Run(fmt.Sprintf("entries=%d", count), func(b *testing.B) {
			payload := appendWrite(nil, raft.Write{Entries: generateFreightEntries(count)})
			var compressed []byte
			for b.Loop() {
				compressed = s2.Encode(compressed[:cap(compressed)], payload)
			}
			b.ReportMetric(float64(len(payload)), "raw-bytes")
			b.ReportMetric(float64(len(compressed)), "stored-bytes")
		})
	}
}

// BenchmarkPersist alternates between a log with prepared segments and one whose files grow, so that
// both see the same background load.
func BenchmarkPersist(b *testing.B) {
	names, entries := [...]string{"prepared", "growing"}, generateFreightEntries(16)
	var logs [len(names)]*Log
	var latencies [len(names)][]time.Duration
	for variant := range logs {
		logs[variant] = openIntactLog(b, Config{FileSystem: filesystem.OS{}, Directory: b.TempDir()})
		defer logs[variant].Close()
	}
	for b.Loop() {
		finishMaintenance(b, logs[0])
		for variant, log := range logs {
			start := time.Now()
			appendEntries(b, log, entries)
			latencies[variant] = append(latencies[variant], time.Since(start))
		}
	}
	for variant, name := range names {
		slices.Sort(latencies[variant])
		for _, percentile := range []int{50, 99} {
			b.ReportMetric(float64(latencies[variant][b.N*percentile/100].Microseconds()), fmt.Sprintf("%s-p%d-µs", name, percentile))
		}
	}
}

func BenchmarkRetained512MiB(b *testing.B) {
	config := Config{FileSystem: filesystem.OS{}, Directory: b.TempDir()}
	log, entries := openIntactLog(b, config), generateFreightEntries(4000)
	for log.RetainedBytes() < 519<<20 {
		appendEntries(b, log, entries)
	}
	finishMaintenance(b, log)
	b.Run("read", func(b *testing.B) {
		b.SetBytes(1 << 20)
		for b.Loop() {
			_, err := log.ReadEntries(1+rand.N(log.state.LastIndex/2), log.state.LastIndex, 1<<20)
			require.NoError(b, err)
		}
	})
	require.NoError(b, log.Close())
	for _, config.VerifyAll = range []bool{false, true} {
		b.Run(fmt.Sprintf("open/verify-all=%t", config.VerifyAll), func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, openIntactLog(b, config).Close())
			}
		})
	}
}
