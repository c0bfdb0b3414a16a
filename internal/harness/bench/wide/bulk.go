package wide

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

const (
	importBatchSize = 1000
	attachmentBytes = 100_000
)

func countImportBatches(ticketCount int64) int64 { return ticketCount / 5 / importBatchSize }

func countAttachments(ticketCount int64) int64 { return ticketCount / 2000 }

func (w *worker) buildImportRows() (rows [][]any) {
	lastID := w.importCount.Add(importBatchSize)
	for id := lastID - importBatchSize + 1; id <= lastID; id++ {
		ticket := computeTicket(id)
		rows = append(rows, []any{id, ticket.assignee, ticket.minutesSpent, ticket.title})
	}
	return rows
}

func (w *worker) importByBatch(ctx context.Context) (int64, error) {
	return importBatchSize, w.executeBatch(ctx, "INSERT INTO imports VALUES ($1, $2, $3, $4)", w.buildImportRows())
}

func (w *worker) importByValues(ctx context.Context) (int64, error) {
	tuples := make([]string, importBatchSize)
	for index := range tuples {
		tuples[index] = fmt.Sprintf("($%d, $%d, $%d, $%d)", 4*index+1, 4*index+2, 4*index+3, 4*index+4)
	}
	return importBatchSize, w.execute(ctx, "INSERT INTO imports VALUES "+strings.Join(tuples, ", "),
		slices.Concat(w.buildImportRows()...)...)
}

func (w *worker) checkImports(ctx context.Context) error {
	var expected int64
	for id := int64(1); id <= w.importCount.Load(); id++ {
		ticket := computeTicket(id)
		expected += id + ticket.minutesSpent + int64(len(ticket.assignee)+len(ticket.title))
	}
	return w.checkInteger(ctx, "SELECT CAST(sum(minutes_spent + id + length(assignee) + length(title)) AS BIGINT) FROM imports", expected)
}

// computeAttachment returns incompressible content.
func computeAttachment(number int64) (name string, content []byte) {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], uint64(number))
	content = make([]byte, attachmentBytes)
	_, _ = rand.NewChaCha8(seed).Read(content) // It never fails.
	return fmt.Sprintf("screenshot-%d.png", number), content
}

func (w *worker) addAttachment(ctx context.Context) (int64, error) {
	name, content := computeAttachment(w.attachmentCount.Add(1))
	return 1, w.execute(ctx, "INSERT INTO attachments VALUES ($1, $2)", name, content)
}

func (w *worker) checkAttachments(ctx context.Context) error {
	return w.checkInteger(ctx, "SELECT CAST(sum(length(content)) AS BIGINT) FROM attachments", w.attachmentCount.Load()*attachmentBytes)
}

func (w *worker) ensureAttachments(ctx context.Context) (err error) {
	for err == nil && w.attachmentCount.Load() < countAttachments(w.TicketCount) {
		_, err = w.addAttachment(ctx)
	}
	return err
}

func (w *worker) readAttachment(ctx context.Context) (int64, error) {
	var actual []byte
	name, expected := computeAttachment(1 + w.random.Int64N(w.attachmentCount.Load()))
	err := queryRow(ctx, w, "SELECT content FROM attachments WHERE name = $1", []any{name}, &actual)
	if err == nil && !bytes.Equal(actual, expected) {
		err = fmt.Errorf("wrong answer: the %d bytes of attachment %s differ from those written", len(actual), name)
	}
	return 1, err
}
