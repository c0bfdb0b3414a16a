package shell

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/pflag"

	"quorate/client"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// importBatchBytes is about the size of one transaction of an import. Other writes wait for it.
const importBatchBytes = 2 << 20

// importer inserts the rows of one CSV file.
type importer struct {
	database          Database
	table             string
	columns           []importColumn
	decimalStyle      string
	committedRowCount int
}

func (s *Shell) runImport(ctx context.Context, arguments []string) error {
	flags := pflag.NewFlagSet(".import", pflag.ContinueOnError)
	decimalStyle := flags.String("decimal", "", "")
	if err := flags.Parse(arguments); err != nil || flags.NArg() != 2 || numberStyles[*decimalStyle] == nil {
		return fmt.Errorf(".import received %q, expected [--decimal=point|comma] FILE TABLE", arguments)
	}
	if s.transaction != nil {
		return errors.New(".import commits its own transactions and cannot run after BEGIN")
	}
	path, job := flags.Arg(0), importer{database: s.database, table: flags.Arg(1), decimalStyle: *decimalStyle}
	rows, err := s.queryTexts(ctx, `SELECT name, type, "notnull" FROM pragma_table_info(?)`, job.table)
	if err != nil {
		return err
	}
	if len(rows) == 0 {
		return fmt.Errorf("no such table: %s; create it first, so that the column types are known", job.table)
	}
	for _, row := range rows {
		job.columns = append(job.columns, importColumn{
			name: row[0], kind: classifyType(row[1]), declaredType: types.ParseDeclared(row[1]), isNotNull: row[2] != "0",
		})
	}
	if err := job.importFile(ctx, path); err != nil {
		return fmt.Errorf("import %s (rows committed: %d): %w", path, job.committedRowCount, err)
	}
	s.printMessage("Rows imported into %s: %d", job.table, job.committedRowCount)
	return nil
}

// importFile checks the whole of a regular file before it writes. A pipe can be read only once.
func (i *importer) importFile(ctx context.Context, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	defer context.AfterFunc(ctx, func() { file.Close() })()
	information, err := file.Stat()
	if err == nil && information.Mode().IsRegular() {
		err = i.readBatches(io.NewSectionReader(file, 0, information.Size()), func([]client.Statement, []int) error { return nil })
	}
	if err != nil {
		return err
	}
	return i.readBatches(file, func(statements []client.Statement, lineNumbers []int) error {
		response, err := i.database.Run(ctx, client.Request{Statements: statements, Mode: client.ModeWrite})
		if err != nil {
			return fmt.Errorf("line %d: %w", lineNumbers[max(len(response.Results)-1, 0)], explainOutcome(err))
		}
		i.committedRowCount += len(statements)
		return nil
	})
}

func (i *importer) readBatches(source io.Reader, handleBatch func(statements []client.Statement, lineNumbers []int) error) error {
	reader, err := newRowReader(source, i.columns, i.decimalStyle)
	if err != nil {
		return err
	}
	sql := i.buildInsert(reader.header)
	var statements []client.Statement
	var lineNumbers []int
	for batchOffset := int64(0); ; {
		row, err := reader.readRow()
		if err != nil {
			return err
		}
		if row != nil {
			statements, lineNumbers = append(statements, client.NewStatement(sql, row...)), append(lineNumbers, reader.lineNumber)
		}
		batchBytes := int(reader.records.InputOffset()-batchOffset) + len(sql)*len(statements)
		if len(statements) > 0 && (row == nil || batchBytes >= importBatchBytes) {
			err = handleBatch(statements, lineNumbers)
			statements, lineNumbers, batchOffset = statements[:0], lineNumbers[:0], reader.records.InputOffset()
		}
		if err != nil || row == nil {
			return err
		}
	}
}

func (i *importer) buildInsert(header []*importColumn) string {
	var names []string
	for _, column := range header {
		if column != nil {
			names = append(names, syntax.QuoteIdentifier(column.name))
		}
	}
	return fmt.Sprintf("INSERT INTO %s(%s) VALUES (?%s)",
		syntax.QuoteIdentifier(i.table), strings.Join(names, ","), strings.Repeat(",?", len(names)-1))
}
