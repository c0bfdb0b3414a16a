package shell

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
)

// CommandHelp lists the commands.
const CommandHelp = `.tables [PATTERN]    List the tables and views whose names are LIKE PATTERN
.schema [PATTERN]    Show their CREATE statements, with indexes and triggers
.mode FORMAT         Set the output format: ` + FormatNames + `
.timer on|off        Show the time of each statement
.import FILE TABLE   Insert the rows of a CSV file whose header names columns of TABLE;
                     --decimal=point or --decimal=comma also accepts grouped digits,
                     --round accepts excess digits, --skip=NAME ignores a column,
                     --empty-rows=skip or --empty-rows=null decides rows without values,
                     and --batched commits in parts
.copy FILE TABLE [WHERE CONDITION]
                     Insert the rows that TABLE has in a SQLite file, such as a backup
.read FILE           Run a script
.help                Show this list
.quit                End the session`

const (
	tablesQuery = `SELECT name FROM sqlite_master
		WHERE type IN ('table', 'view') AND name NOT GLOB 'sqlite_*' AND name NOT GLOB 'quorate_pg_*' AND name LIKE ? ORDER BY name`
	schemaQuery = `SELECT sql || ';' FROM sqlite_master
		WHERE name NOT GLOB 'sqlite_*' AND name NOT GLOB 'quorate_pg_*' AND (name LIKE ?1 OR tbl_name LIKE ?1) ORDER BY rowid`
)

func (s *Shell) runCommand(ctx context.Context, line string) error {
	if err := s.checkCommand(strings.Fields(line)[0]); err != nil {
		return err
	}
	if strings.Fields(line)[0] == ".copy" { // Its condition is SQL, which has other rules for quotes.
		line, err := s.checkCopyCondition(ctx, line)
		if err != nil {
			return err
		}
		return s.bindPragmas().runCopy(ctx, line)
	}
	reader := csv.NewReader(strings.NewReader(line))
	reader.Comma, reader.TrimLeadingSpace = ' ', true
	words, err := reader.Read()
	if err != nil {
		return fmt.Errorf("command %q: %w", line, err)
	}
	name, argument := words[0], strings.Join(words[1:], " ")
	switch name {
	case ".tables":
		if s.isPostgres() {
			return s.printSchemaRows(ctx, postgresTablesQuery, argument)
		}
		return s.printSchemaRows(ctx, tablesQuery, argument)
	case ".schema":
		return s.printSchemaRows(ctx, schemaQuery, argument)
	case ".mode":
		if err = validateFormat(argument); err == nil {
			s.options.Format = argument
		}
		return err
	case ".timer":
		return s.setTiming(argument)
	case ".import":
		return s.bindPragmas().runImport(ctx, words[1:])
	case ".read":
		return s.runFile(ctx, argument)
	case ".help":
		_, err = fmt.Fprintln(s.options.Output, CommandHelp)
		return err
	case ".quit", ".exit":
		return errQuit
	default:
		return fmt.Errorf("unknown command %q; .help lists the commands", name)
	}
}

// runFile runs the script at path within the session, so a transaction may span files.
func (s *Shell) runFile(ctx context.Context, path string) (err error) {
	defer func(outer *queuedTransaction) {
		if err == nil || errors.Is(err, errQuit) {
			return
		}
		if s.transaction.recordSkippedInput(); s.transaction != outer && s.transaction != nil {
			s.transaction, err = nil, fmt.Errorf("%w (its open transaction was not run)", err)
		}
	}(s.transaction)
	const maxFileDepth = 16
	if s.fileDepth == maxFileDepth {
		return fmt.Errorf(".read is nested more than %d levels deep", maxFileDepth)
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	wasInteractive := s.isInteractive
	s.isInteractive = false
	s.fileDepth++
	err = s.runSource(ctx, file)
	s.fileDepth--
	if s.isInteractive = wasInteractive; wasInteractive {
		s.group = statementGroup{}
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func (s *Shell) setTiming(argument string) error {
	if argument != "on" && argument != "off" {
		return fmt.Errorf(".timer received %q, expected on or off", argument)
	}
	s.options.ShowsTiming = argument == "on"
	return nil
}

func (s *Shell) printSchemaRows(ctx context.Context, sql, pattern string) error {
	if pattern == "" {
		pattern = "%"
	}
	rows, err := s.queryTexts(ctx, sql, pattern)
	for index := 0; index < len(rows) && err == nil; index++ {
		_, err = io.WriteString(s.options.Output, escapeControlCharacters(rows[index][0], "\r\n\t")+"\n")
	}
	return err
}
