// Package shell runs SQL scripts and interactive sessions against a cluster.
package shell

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"quorate/client"
	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// Database runs requests. *client.Client implements it.
type Database interface {
	Run(ctx context.Context, request client.Request) (client.Response, error)
	Import(ctx context.Context, request client.Import) (rowCount int64, _ error)
}

// Options configure a Shell.
type Options struct {
	// Database is empty for query.DefaultDatabase.
	Database string
	// Format is one of FormatNames.
	Format      string
	ShowsTiming bool
	// Batched runs each UPDATE and DELETE in batches. ShowsProgress requires that Messages is a terminal.
	// Both have an effect only if Jobs is set.
	Batched, ShowsProgress bool
	Jobs                   Jobs
	// Output receives results. Messages receives everything else, so Output stays machine-readable.
	Output, Messages io.Writer
}

// Shell is one session. It is not safe for concurrent use.
type Shell struct {
	database      Database
	options       Options
	isInteractive bool
	// maxRequestBytes limits one statement and one transaction.
	maxRequestBytes int
	// transaction is nil outside BEGIN ... COMMIT.
	transaction *queuedTransaction
	group       statementGroup
	// fileDepth counts the running .read commands.
	fileDepth int
	// unfinishedText is the part of a statement that precedes the line in the editor.
	unfinishedText string
}

// errQuit ends the session successfully.
var errQuit = errors.New("quit")

// New returns a Shell on database.
func New(database Database, options Options) (*Shell, error) {
	return &Shell{database: database, options: options, maxRequestBytes: query.MaxRequestBytes}, validateFormat(options.Format)
}

// RunScript runs the statements and commands of source, and stops at the first error.
func (s *Shell) RunScript(ctx context.Context, source io.Reader) error {
	return s.endSession(s.runSource(ctx, source))
}

func (s *Shell) endSession(err error) error {
	if err != nil && !errors.Is(err, errQuit) {
		return err
	}
	if s.transaction != nil {
		return fmt.Errorf("input ended before COMMIT; the %d statements after BEGIN were not run", len(s.transaction.statements))
	}
	return nil
}

func (s *Shell) runSource(ctx context.Context, source io.Reader) error {
	input := inputBuffer{isPostgres: s.isPostgres()}
	text, chunk := decodeText(source), make([]byte, 64<<10)
	for {
		byteCount, readErr := text.Read(chunk)
		isLast := errors.Is(readErr, io.EOF)
		items := input.addText(string(chunk[:byteCount]), isLast)
		if err := s.runItems(ctx, append(items, input.findPendingDefect(isLast)...)); err != nil {
			return err
		}
		if isLast {
			return s.flushGroup(ctx)
		}
		if err := cmp.Or(readErr, input.checkSize(s.maxRequestBytes)); err != nil {
			return fmt.Errorf("read input after line %d: %w%s", input.consumedLineCount, err, describeUnsent(s.group.statements))
		}
	}
}

func (s *Shell) runItems(ctx context.Context, items []inputItem) error {
	if index := slices.IndexFunc(items, func(item inputItem) bool { return item.err != nil }); index >= 0 {
		s.transaction.recordSkippedInput()
		return s.locateError(items[index], fmt.Errorf("%w%s", items[index].err, describeUnsent(slices.Concat(s.group.statements, items))))
	}
	for index, item := range items {
		if err := s.runItem(ctx, item); err != nil {
			if index < len(items)-1 {
				s.transaction.recordSkippedInput()
			}
			return err
		}
	}
	return nil
}

// describeUnsent returns the end of an error message about items that were read and will not run.
func describeUnsent(items []inputItem) string {
	if len(items) == 0 {
		return ""
	}
	return fmt.Sprintf(" (the script stopped at line %d)", items[0].lineNumber)
}

func (s *Shell) runItem(ctx context.Context, item inputItem) error {
	if !item.isCommand() {
		return s.runStatement(ctx, item)
	}
	if err := s.flushGroup(ctx); err != nil {
		return err
	}
	return s.locateError(item, s.runCommand(ctx, item.text))
}

func (s *Shell) locateError(item inputItem, err error) error {
	if err == nil || s.isInteractive {
		return err
	}
	return fmt.Errorf("line %d: %w", item.lineNumber, err)
}

// sendStatements runs statements as one transaction and prints their rows as they arrive.
func (s *Shell) sendStatements(ctx context.Context, statements ...inputItem) error {
	output := bufio.NewWriter(s.options.Output)
	printer := resultPrinter{output: output, format: s.options.Format, statements: statements}
	request := client.Request{Mode: client.ModeRead, Database: s.options.Database, HandleRow: printer.printRow, HandleTypes: printer.setTypes}
	for _, statement := range statements {
		request.Statements = append(request.Statements, client.Statement{SQL: statement.text})
		if s.isPostgres() || !syntax.IsReadOnly(statement.text) {
			request.Mode = client.ModeAuto
		}
	}
	start := time.Now()
	response, err := s.runRequest(ctx, request)
	if err == nil {
		printer.printEmptyResults(response.Results)
	}
	printer.endResult()
	if err = cmp.Or(explainOutcome(err), output.Flush()); err != nil {
		return s.locateError(statements[max(len(response.Results)-1, 0)], err)
	}
	s.printSummary(response.Results, printer.rowCount, time.Since(start))
	return nil
}

func explainOutcome(err error) error {
	if failure, found := errors.AsType[*client.Error](err); found && failure.Class == client.ClassOutcomeUnknown {
		return fmt.Errorf("the write may or may not have committed: %w", err)
	}
	return err
}

func (s *Shell) printSummary(results []client.Result, rowCount int, duration time.Duration) {
	var changedRowCount int64
	for _, result := range results {
		changedRowCount += result.RowsAffected
	}
	if s.isInteractive {
		s.printMessage("Rows returned: %d, changed: %d", rowCount, changedRowCount)
	}
	if s.options.ShowsTiming {
		s.printMessage("Time: %.3f ms", duration.Seconds()*1000)
	}
}

func (s *Shell) printMessage(format string, arguments ...any) {
	fmt.Fprintln(s.options.Messages, escapeControlCharacters(fmt.Sprintf(format, arguments...), "\n"))
}

// queryTexts returns the rows of a read, each value formatted as text.
func (s *Shell) queryTexts(ctx context.Context, sql string, parameters ...any) (rows [][]string, err error) {
	_, err = s.database.Run(ctx, client.Request{
		Statements: []client.Statement{client.NewStatement(sql, parameters...)},
		Mode:       client.ModeRead,
		Database:   s.options.Database,
		HandleRow: func(_ int, _ []string, row []any) error {
			rows = append(rows, formatValues(row, "", nil))
			return nil
		},
	})
	return rows, err
}
