package shell

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/pflag"
)

// columnsQuery gives no type for an ANY column of a STRICT table, which converts nothing.
const columnsQuery = `SELECT name, iif(type = 'ANY' AND (SELECT max(strict) FROM pragma_table_list(?1)), '', type), "notnull"
	FROM pragma_table_info(?1)`

// importer inserts the rows of one CSV file.
type importer struct {
	rowLoader
	columns   []importColumn
	converter fieldConverter
	// emptyRowMode is one of emptyRowModes.
	emptyRowMode string
	// titleLineCount is the number of lines before the header.
	titleLineCount int
}

func (s *Shell) runImport(ctx context.Context, arguments []string) error {
	job := importer{rowLoader: rowLoader{positionUnit: "line"}}
	flags := pflag.NewFlagSet(".import", pflag.ContinueOnError)
	flags.StringVar(&job.converter.decimalStyle, "decimal", "", "")
	flags.BoolVar(&job.converter.allowsRounding, "round", false, "")
	flags.BoolVar(&job.isBatched, "batched", false, "")
	flags.StringVar(&job.emptyRowMode, "empty-rows", "", "")
	skippedNames := flags.StringArray("skip", nil, "")
	if err := flags.Parse(arguments); err != nil || flags.NArg() != 2 || numberStyles[job.converter.decimalStyle] == nil ||
		!slices.Contains(emptyRowModes, job.emptyRowMode) {
		return fmt.Errorf(".import received %q, expected [--decimal=point|comma] [--round] [--batched] [--skip=NAME] [--empty-rows=skip|null] FILE TABLE", arguments)
	}
	if s.transaction != nil {
		return errors.New(".import commits its own transaction and cannot run after BEGIN")
	}
	for _, name := range *skippedNames {
		job.columns = append(job.columns, importColumn{name: name, isSkipped: true})
	}
	path := flags.Arg(0)
	job.table = flags.Arg(1)
	rows, err := s.queryTexts(ctx, columnsQuery, job.table)
	if err != nil {
		return err
	}
	if len(rows) == 0 {
		return fmt.Errorf("no such table: %s; create it first, so that the column types are known", job.table)
	}
	typedTable, err := s.findTypedTable(ctx, job.table)
	if err != nil {
		return err
	}
	for _, row := range rows {
		job.columns = append(job.columns, newImportColumn(row[0], row[1], row[2] != "0", typedTable))
	}
	err = s.loadRows(ctx, path, &job.rowLoader, func() error { return job.importFile(ctx, path) })
	if job.titleLineCount > 0 {
		s.printMessage("Title lines skipped before the header: %d", job.titleLineCount)
	}
	return err
}

// importFile checks the whole of a regular file before it commits a first batch. A pipe can be read only once.
func (i *importer) importFile(ctx context.Context, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	defer context.AfterFunc(ctx, func() { file.Close() })()
	information, err := file.Stat()
	if err == nil && i.isBatched && information.Mode().IsRegular() {
		err = i.readRows(io.NewSectionReader(file, 0, information.Size()), func([]any, int) error { return nil })
	}
	if err != nil {
		return err
	}
	return i.readRows(file, func(row []any, lineNumber int) error { return i.addRow(ctx, row, lineNumber) })
}

func (i *importer) readRows(source io.Reader, handleRow func(row []any, lineNumber int) error) error {
	reader, err := newRowReader(source, i.columns, i.converter)
	if err != nil {
		return err
	}
	reader.emptyRowMode, i.titleLineCount = i.emptyRowMode, reader.headerLineNumber-1
	var names []string
	for _, column := range reader.header {
		if column != nil && !column.isSkipped {
			names = append(names, column.name)
		}
	}
	if len(names) == 0 {
		return errors.New("--skip names every field of the header")
	}
	i.setColumns(names)
	return reader.forEachRow(handleRow)
}
