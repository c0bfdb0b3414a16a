package shell

import (
	"context"
	"crypto/rand"
	"errors"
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
	// positionColumn is the key of the staging table.
	positionColumn = "quorate_import_position"
	// searchRangeCount is the number of statements into which findFailingPosition divides its range.
	searchRangeCount = 1024
)

// rowLoader inserts rows into one table in one transaction, or in many if isBatched is set. Rows that
// exceed one request pass through a staging table, from which one statement copies them.
type rowLoader struct {
	database  Database
	table     string
	isBatched bool
	// positionUnit is what the positions of addRow count, such as "line".
	positionUnit string
	// defersForeignKeys is set if a violation of a foreign key arises at the commit, and so has no position.
	defersForeignKeys bool

	columnList, placeholders string
	// stagingTable is the name of a table that may exist, or "".
	stagingTable                string
	statements                  []client.Statement
	positions                   []int
	pendingBytes                int
	rowCount, committedRowCount int
	// insertedRowCount omits the committed rows that the table has ignored.
	insertedRowCount int64
	lastPosition     int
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
	l.columnList = strings.Join(quotedNames, ",")
	l.placeholders = "?" + strings.Repeat(",?", len(names)-1)
}

// addRow retains row.
func (l *rowLoader) addRow(ctx context.Context, row []any, position int) error {
	l.statements, l.positions = append(l.statements, client.Statement{Parameters: row}), append(l.positions, position)
	l.rowCount, l.lastPosition = l.rowCount+1, position
	l.pendingBytes += rowOverheadBytes + len(l.table) + len(l.columnList) + len(l.placeholders) + valueOverheadBytes*len(row)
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
		if err := l.executeSQL(ctx, "CREATE TABLE "+l.stagingTable+"("+l.columnList+","+positionColumn+" INTEGER PRIMARY KEY)"); err != nil {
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
	sql := "INSERT INTO " + syntax.QuoteIdentifier(l.table) + "(" + l.columnList + ") VALUES (" + l.placeholders + ")"
	if l.stagingTable != "" {
		sql = "INSERT INTO " + l.stagingTable + " VALUES (" + l.placeholders + ",?)"
	}
	for index := range l.statements {
		statement := &l.statements[index]
		if statement.SQL = sql; l.stagingTable != "" {
			statement.Parameters = append(statement.Parameters, int64(l.positions[index]))
		}
	}
	response, err := l.database.Run(ctx, client.Request{Statements: l.statements, Mode: client.ModeWrite})
	if err != nil && l.defersForeignKeys && strings.Contains(err.Error(), "FOREIGN KEY") {
		return err
	}
	if err != nil {
		return fmt.Errorf("%s %d: %w", l.positionUnit, l.positions[max(len(response.Results)-1, 0)], explainOutcome(err))
	}
	if l.stagingTable == "" {
		l.recordCommit(response)
	}
	l.statements, l.positions, l.pendingBytes = l.statements[:0], l.positions[:0], 0
	return nil
}

func (l *rowLoader) commitRows(ctx context.Context) error {
	if err := l.sendRows(ctx); err != nil || l.stagingTable == "" {
		return err
	}
	response, err := l.database.Run(ctx, client.Request{Statements: []client.Statement{l.newCopy(0, l.lastPosition)}, Mode: client.ModeWrite})
	if err == nil {
		l.recordCommit(response)
	} else if position := l.findFailingPosition(ctx, err); position > 0 {
		err = fmt.Errorf("%s %d: %w", l.positionUnit, position, err)
	}
	return explainOutcome(err)
}

func (l *rowLoader) recordCommit(response client.Response) {
	l.committedRowCount = l.rowCount
	for _, result := range response.Results {
		l.insertedRowCount += result.RowsAffected
	}
}

// newCopy returns the statement that inserts the staged rows from position first to last.
func (l *rowLoader) newCopy(first, last int) client.Statement {
	return client.NewStatement(fmt.Sprintf("INSERT INTO %s(%s) SELECT %[2]s FROM %s WHERE %s BETWEEN ? AND ? ORDER BY %[4]s",
		syntax.QuoteIdentifier(l.table), l.columnList, l.stagingTable, positionColumn), int64(first), int64(last))
}

// findFailingPosition returns the position of the staged row that causes failure, or 0. It repeats the copy in
// ever shorter ranges, in requests that end with a failing statement and so commit nothing.
func (l *rowLoader) findFailingPosition(ctx context.Context, failure error) int {
	if clientError, found := errors.AsType[*client.Error](failure); found && clientError.Class != client.ClassSQL {
		return 0
	}
	first, last := 1, l.lastPosition
	for first < last {
		rangeLength := (last-first)/searchRangeCount + 1
		statements := []client.Statement{l.newCopy(0, first-1)}
		for start := first; start <= last; start += rangeLength {
			statements = append(statements, l.newCopy(start, min(start+rangeLength-1, last)))
		}
		statements = append(statements, client.Statement{SQL: "SELECT abs(-9223372036854775807 - 1)"})
		response, err := l.database.Run(ctx, client.Request{Statements: statements, Mode: client.ModeWrite})
		failedIndex := len(response.Results) - 1
		if err == nil || err.Error() != failure.Error() || failedIndex < 1 || failedIndex == len(statements)-1 {
			return 0
		}
		first += (failedIndex - 1) * rangeLength
		last = min(first+rangeLength-1, last)
	}
	return first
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
