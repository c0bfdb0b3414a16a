package workload_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"quorate/internal/harness/require"
	"quorate/internal/harness/workload"
)

var readKinds = []workload.Kind{workload.ReadShipment, workload.ReadEvents, workload.ReadBalance}

func TestCorrectDatabasePassesAcrossRuns(t *testing.T) {
	runOnEachSchema(t, func(t *testing.T, schema workload.Schema) {
		f := newSchemaFixture(t, schema, 200)
		for run := range uint64(2) {
			source := f.ledger.NewSource(int(run), workload.Mix{WriteFraction: 0.3}, 1)
			writeCount := int64(0)
			for range 1500 {
				operation := source.IssueOperation(source.DrawKind())
				if rows := f.runStatements(operation); operation.Kind.IsWrite() {
					operation.RecordAcknowledgement()
					writeCount++
				} else if err := operation.CheckAnswer(rows); err != nil {
					t.Fatalf("run %d: %v", run, err)
				}
			}
			audit := f.auditDatabase()
			if audit.Violations.Count != 0 || audit.AcknowledgedWriteCount != writeCount ||
				audit.InvoicedCents == 0 || audit.InvoicedCents != audit.BilledCents {
				t.Fatalf("run %d: audit = %+v, expected %d writes, equal totals and no violation", run, audit, writeCount)
			}
			f.ledger = f.database.OpenLedger(t, workload.Dataset{ShipmentCount: 999, Seed: 1, Schema: schema})
		}
	})
}

func TestCheckRejectsAnyAlteredValue(t *testing.T) {
	runOnEachSchema(t, func(t *testing.T, schema workload.Schema) {
		f := newSchemaFixture(t, schema, 100)
		for _, writeCount := range []int{0, 3, 12} {
			f.commitWrites(writeCount)
			for _, kind := range readKinds {
				read := f.ledger.IssueOperation(kind, testKey)
				rows := f.runStatements(read)
				for rowIndex, row := range rows {
					for column, value := range row {
						// The server chooses the IDs of new events, so only their order is known.
						if kind == workload.ReadEvents && column == 0 {
							continue
						}
						value[len(value)-1] ^= 1
						if read.CheckAnswer(rows) == nil {
							t.Errorf("%s accepted %q in row %d, column %d", kind, value, rowIndex, column)
						}
						value[len(value)-1] ^= 1
					}
				}
				if allocationCount := require.CountAllocations(func() { _ = read.CheckAnswer(rows) }); allocationCount != 0 {
					t.Errorf("%s: the check of the right answer allocates %v times: %v", kind, allocationCount, read.CheckAnswer(rows))
				}
			}
		}
	})
}

func TestCheckRejectsMissingRepeatedAndReorderedRows(t *testing.T) {
	runOnEachSchema(t, func(t *testing.T, schema workload.Schema) {
		f := newSchemaFixture(t, schema, 100)
		f.commitWrites(3)
		for _, kind := range readKinds {
			read := f.ledger.IssueOperation(kind, testKey)
			rows := f.runStatements(read)
			answers := [][]workload.Row{
				nil, rows[1:], rows[:len(rows)-1], slices.Concat(rows[:1], rows), {rows[0][1:]},
				f.runStatements(f.ledger.IssueOperation(kind, testKey+1)),
			}
			if kind == workload.ReadEvents {
				answers = append(answers, slices.Concat(rows[:1], rows[2:3], rows[1:2], rows[3:]))
			}
			for _, answer := range answers {
				if read.CheckAnswer(answer) == nil {
					t.Errorf("%s accepted %q instead of %q", kind, answer, rows)
				}
			}
		}
	})
}

func TestCheckRejectsAnswerThatMissesOneAcknowledgedWrite(t *testing.T) {
	runOnEachSchema(t, func(t *testing.T, schema workload.Schema) {
		for _, kind := range readKinds {
			f := newSchemaFixture(t, schema, 100)
			for writeCount := range 15 {
				concurrentRead := f.ledger.IssueOperation(kind, testKey)
				oldRows := f.runStatements(concurrentRead)
				f.commitWrites(1)
				if err := concurrentRead.CheckAnswer(oldRows); err != nil {
					t.Errorf("a read that overlapped write %d was rejected: %v", writeCount+1, err)
				}
				laterRead := f.ledger.IssueOperation(kind, testKey)
				if err := laterRead.CheckAnswer(oldRows); !errors.Is(err, workload.ErrStaleRead) {
					t.Errorf("%s after write %d: error = %v, expected a stale read", kind, writeCount+1, err)
				}
			}
		}
	})
}

func TestCheckRejectsAnswerOlderThanAnEarlierRead(t *testing.T) {
	f := newFixture(t, 100)
	firstRead := f.ledger.IssueOperation(workload.ReadBalance, testKey)
	oldRows := f.runStatements(firstRead)
	f.runStatements(f.ledger.IssueOperation(workload.BillAccount, testKey))
	require.NoError(t, firstRead.CheckAnswer(f.runStatements(firstRead)))
	secondRead := f.ledger.IssueOperation(workload.ReadBalance, testKey)
	if err := secondRead.CheckAnswer(oldRows); !errors.Is(err, workload.ErrStaleRead) {
		t.Errorf("error = %v, expected a stale read", err)
	}
}

func TestDetailsAreNeitherRandomNorRepetitive(t *testing.T) {
	const shipmentCount, pageBytes = 4000, 4096
	var text []byte
	for _, row := range newFixture(t, shipmentCount).queryRows("SELECT DISTINCT details FROM shipments") {
		text = append(text, row[0]...)
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	require.NoError(t, err)
	var zstdBytes, s2Bytes float64
	for page := range slices.Chunk(text, pageBytes) {
		zstdBytes += float64(len(encoder.EncodeAll(page, nil)))
		s2Bytes += float64(len(s2.Encode(nil, page)))
	}
	meanLength, ratio := len(text)/shipmentCount, float64(len(text))/zstdBytes
	t.Logf("%d bytes on average; compression per page: zstd %.2f, s2 %.2f; %s",
		meanLength, ratio, float64(len(text))/s2Bytes, text[:1+bytes.Index(text[1:], []byte("Container"))])
	if meanLength < 190 || meanLength > 210 || ratio < 2 || ratio > 5 {
		t.Error("expected 190 to 210 bytes and a zstd ratio of 2 to 5")
	}
}

func BenchmarkCheckAnswer(b *testing.B) {
	f := newFixture(b, 100)
	f.commitWrites(12)
	for _, kind := range readKinds {
		read := f.ledger.IssueOperation(kind, testKey)
		rows := f.runStatements(read)
		b.Run(kind.String(), func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, read.CheckAnswer(rows))
			}
		})
	}
}
