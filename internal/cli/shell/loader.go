package shell

import (
	"context"
	"fmt"
	"strings"

	"quorate/client"
	"quorate/internal/sql/syntax"
)

const (
	// loadBatchBytes is about the size of a request that holds a part of the rows. Other writes wait for it.
	loadBatchBytes = 2 << 20
	// maxDirectLoadBytes is about the size up to which all rows are sent in one request, which can be retried.
	maxDirectLoadBytes = 8 << 20
	// These estimates also keep a request within the server's limits on statements and parameters.
	rowOverheadBytes, valueOverheadBytes = 32, 8
)

// rowLoader inserts rows into one table in one transaction, or in many if isBatched is set. Rows that
// exceed one request are streamed to client.Client.Import.
type rowLoader struct {
	database  Database
	table     string
	isBatched bool
	// positionUnit is what the positions of addRow count, such as "line".
	positionUnit string
	// defersForeignKeys is set if a violation of a foreign key arises at the commit, and so has no position.
	defersForeignKeys bool

	columnNames              []string
	columnList, placeholders string
	// stream is nil until the rows exceed one request.
	stream                      *rowStream
	statements                  []client.Statement
	positions                   []int
	pendingBytes                int
	rowCount, committedRowCount int
	// insertedRowCount omits the committed rows that the table has ignored.
	insertedRowCount int64
}

// loadRows inserts the rows that read passes to loader, and reports the result.
func (s *Shell) loadRows(ctx context.Context, path string, loader *rowLoader, read func() error) error {
	loader.database, loader.isBatched = s.database, loader.isBatched || s.options.Batched
	err := read()
	if err == nil {
		err = loader.commitRows(ctx)
	}
	if loader.stream != nil {
		loader.stream.abort()
	}
	if err != nil {
		return fmt.Errorf("import %s (rows committed: %d): %w", path, loader.committedRowCount, err)
	}
	s.printMessage("Rows imported into %s: %d", loader.table, loader.insertedRowCount)
	if otherCount := int64(loader.committedRowCount) - loader.insertedRowCount; otherCount > 0 {
		s.printMessage("Rows that ON CONFLICT IGNORE or a trigger skipped or redirected: %d", otherCount)
	}
	return nil
}

// setColumns must precede addRow.
func (l *rowLoader) setColumns(names []string) {
	quotedNames := make([]string, len(names))
	for index, name := range names {
		quotedNames[index] = syntax.QuoteIdentifier(name)
	}
	l.columnNames, l.columnList = names, strings.Join(quotedNames, ",")
	l.placeholders = "?" + strings.Repeat(",?", len(names)-1)
}

// addRow retains row.
func (l *rowLoader) addRow(ctx context.Context, row []any, position int) error {
	if l.rowCount++; l.stream != nil {
		return l.stream.addRow(row, position)
	}
	l.statements, l.positions = append(l.statements, client.Statement{Parameters: row}), append(l.positions, position)
	l.pendingBytes += rowOverheadBytes + len(l.table) + len(l.columnList) + len(l.placeholders) + valueOverheadBytes*len(row)
	for _, value := range row {
		switch value := value.(type) {
		case string:
			l.pendingBytes += len(value)
		case []byte:
			l.pendingBytes += len(value)
		}
	}
	switch {
	case l.isBatched && l.pendingBytes >= loadBatchBytes:
		return l.sendRows(ctx)
	case !l.isBatched && l.pendingBytes >= maxDirectLoadBytes:
		return l.startStream(ctx)
	}
	return nil
}

func (l *rowLoader) startStream(ctx context.Context) error {
	l.stream = startRowStream(ctx, l.database, client.Import{Table: l.table, Columns: l.columnNames}, l.positionUnit)
	for index, statement := range l.statements {
		if err := l.stream.addRow(statement.Parameters, l.positions[index]); err != nil {
			return err
		}
	}
	l.statements, l.positions = nil, nil
	return nil
}

func (l *rowLoader) sendRows(ctx context.Context) error {
	if len(l.statements) == 0 {
		return nil
	}
	sql := "INSERT INTO " + syntax.QuoteIdentifier(l.table) + "(" + l.columnList + ") VALUES (" + l.placeholders + ")"
	for index := range l.statements {
		l.statements[index].SQL = sql
	}
	response, err := l.database.Run(ctx, client.Request{Statements: l.statements, Mode: client.ModeWrite})
	if err != nil && l.defersForeignKeys && strings.Contains(err.Error(), "FOREIGN KEY") {
		return err
	}
	if err != nil {
		return fmt.Errorf("%s %d: %w", l.positionUnit, l.positions[max(len(response.Results)-1, 0)], explainOutcome(err))
	}
	l.committedRowCount = l.rowCount
	for _, result := range response.Results {
		l.insertedRowCount += result.RowsAffected
	}
	l.statements, l.positions, l.pendingBytes = l.statements[:0], l.positions[:0], 0
	return nil
}

func (l *rowLoader) commitRows(ctx context.Context) (err error) {
	if l.stream == nil {
		return l.sendRows(ctx)
	}
	if l.insertedRowCount, err = l.stream.commit(); err == nil {
		l.committedRowCount = l.rowCount
	}
	return err
}
