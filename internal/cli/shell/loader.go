package shell

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"strings"

	"quorate/client"
	"quorate/internal/sql/syntax"
)

const (
	// loadBatchBytes is about the size of a request that holds a part of the rows. Other writes wait for it.
	loadBatchBytes = 2 << 20
	// maxDirectLoadBytes is about the size up to which all rows are sent in one request.
	maxDirectLoadBytes = 8 << 20
	// These estimates also keep a request within the server's limits on statements and parameters.
	rowOverheadBytes, valueOverheadBytes = 32, 8
)

// rowLoader inserts rows into one table in one transaction, or in many if isBatched is set. Rows that
// exceed one request pass through a staging table, from which one statement copies them.
type rowLoader struct {
	database  Database
	table     string
	isBatched bool
	// positionUnit is what the positions of addRow count, such as "line".
	positionUnit string

	columnList, insertSuffix string
	// stagingTable is the name of a table that may exist, or "".
	stagingTable                string
	statements                  []client.Statement
	positions                   []int
	pendingBytes                int
	rowCount, committedRowCount int
}

// loadRows inserts the rows that read passes to loader, and reports the result.
func (s *Shell) loadRows(ctx context.Context, path string, loader *rowLoader, read func() error) error {
	loader.database, loader.isBatched = s.database, loader.isBatched || s.options.Batched
	err := read()
	if err == nil {
		err = loader.commitRows(ctx)
	}
	if dropErr := loader.dropStagingTable(ctx); dropErr != nil {
		s.printMessage("Run DROP TABLE IF EXISTS %s, which failed: %v", loader.stagingTable, dropErr)
	}
	if err != nil {
		return fmt.Errorf("import %s (rows committed: %d): %w", path, loader.committedRowCount, err)
	}
	s.printMessage("Rows imported into %s: %d", loader.table, loader.committedRowCount)
	return nil
}

// setColumns must precede addRow.
func (l *rowLoader) setColumns(names []string) {
	quotedNames := make([]string, len(names))
	for index, name := range names {
		quotedNames[index] = syntax.QuoteIdentifier(name)
	}
	l.columnList = strings.Join(quotedNames, ",")
	l.insertSuffix = "(" + l.columnList + ") VALUES (?" + strings.Repeat(",?", len(names)-1) + ")"
}

// addRow retains row.
func (l *rowLoader) addRow(ctx context.Context, row []any, position int) error {
	l.statements, l.positions = append(l.statements, client.Statement{Parameters: row}), append(l.positions, position)
	l.rowCount++
	l.pendingBytes += rowOverheadBytes + len(l.table) + len(l.insertSuffix) + valueOverheadBytes*len(row)
	for _, value := range row {
		switch value := value.(type) {
		case string:
			l.pendingBytes += len(value)
		case []byte:
			l.pendingBytes += len(value)
		}
	}
	if !l.isBatched && l.stagingTable == "" {
		if l.pendingBytes < maxDirectLoadBytes {
			return nil
		}
		l.stagingTable = "quorate_import_" + strings.ToLower(rand.Text())
		if err := l.executeSQL(ctx, "CREATE TABLE "+l.stagingTable+"("+l.columnList+")"); err != nil {
			return fmt.Errorf("create a staging table, which --batched does not need: %w", err)
		}
	}
	if l.pendingBytes < loadBatchBytes {
		return nil
	}
	return l.sendRows(ctx)
}

func (l *rowLoader) executeSQL(ctx context.Context, sql string) error {
	_, err := l.database.Run(ctx, client.Request{Statements: []client.Statement{{SQL: sql}}, Mode: client.ModeWrite})
	return err
}

func (l *rowLoader) sendRows(ctx context.Context) error {
	if len(l.statements) == 0 {
		return nil
	}
	sql := "INSERT INTO " + syntax.QuoteIdentifier(cmp.Or(l.stagingTable, l.table)) + l.insertSuffix
	for index := range l.statements {
		l.statements[index].SQL = sql
	}
	response, err := l.database.Run(ctx, client.Request{Statements: l.statements, Mode: client.ModeWrite})
	if err != nil {
		return fmt.Errorf("%s %d: %w", l.positionUnit, l.positions[max(len(response.Results)-1, 0)], explainOutcome(err))
	}
	if l.stagingTable == "" {
		l.committedRowCount = l.rowCount
	}
	l.statements, l.positions, l.pendingBytes = l.statements[:0], l.positions[:0], 0
	return nil
}

func (l *rowLoader) commitRows(ctx context.Context) error {
	if err := l.sendRows(ctx); err != nil || l.stagingTable == "" {
		return err
	}
	sql := fmt.Sprintf("INSERT INTO %s(%s) SELECT * FROM %s ORDER BY _rowid_", syntax.QuoteIdentifier(l.table), l.columnList, l.stagingTable)
	if err := l.executeSQL(ctx, sql); err != nil {
		return explainOutcome(err)
	}
	l.committedRowCount = l.rowCount
	return nil
}

// dropStagingTable also runs after ctx was canceled.
func (l *rowLoader) dropStagingTable(ctx context.Context) error {
	if l.stagingTable == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cancelTimeout)
	defer cancel()
	return l.executeSQL(ctx, "DROP TABLE IF EXISTS "+l.stagingTable)
}
