package sqltest

import (
	"context"
	"errors"
	"strings"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/postgres/scan"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/writer"
)

// PostgresDatabase runs statements in one PostgreSQL database of a Leader, without a protocol.
type PostgresDatabase struct {
	Leader   *Leader
	Settings *query.Settings
}

// CreateDatabase runs CREATE DATABASE, and then the statements of setup in the new database.
func (l *Leader) CreateDatabase(name string, setup ...string) PostgresDatabase {
	PostgresDatabase{l, query.NewSettings(query.DefaultDatabase, "postgres", nil)}.MustRun("CREATE DATABASE " + name)
	d := PostgresDatabase{l, query.NewSettings(name, "postgres", nil)}
	for _, sql := range setup {
		d.MustRun(sql)
	}
	return d
}

// NewStatement takes parameters in their text format.
func (d PostgresDatabase) NewStatement(sql string, parameters ...string) *query.Statement {
	statement := &query.Statement{SQL: sql, Settings: d.Settings, Analysis: scan.Classify(sql).Analysis}
	for _, text := range parameters {
		statement.Parameters = append(statement.Parameters, query.NewText(text))
	}
	return statement
}

// Run runs one statement as a read or as a write, and returns the text of FormatResult.
func (d PostgresDatabase) Run(sql string, parameters ...string) (string, error) {
	request := query.Request{Statements: []query.Statement{*d.NewStatement(sql, parameters...)}}
	var collector query.Collector
	var err error
	if request.Statements[0].Analysis.MayWrite {
		var result writer.Result
		if result, err = d.Leader.Jobs.Execute(context.Background(), new(writer.NewCommand(&request, time.Now()))); err == nil {
			err = query.Replay(result.Records, &collector)
		}
	} else {
		err = d.Leader.Query(context.Background(), &request, &collector)
	}
	if err != nil {
		return "", err
	}
	return FormatResult(collector.Results[0])
}

// MustRun is Run, but ends the test after an error.
func (d PostgresDatabase) MustRun(sql string, parameters ...string) string {
	d.Leader.t.Helper()
	text, err := d.Run(sql, parameters...)
	if err != nil {
		err = errors.Join(errors.New(sql), err)
	}
	require.NoError(d.Leader.t, err)
	return text
}

// FormatResult returns the error of result, or else its rows as psql -At prints them, without the last line break.
func FormatResult(result query.Result) (string, error) {
	if result.Error != nil {
		return "", result.Error
	}
	lines := make([]string, len(result.Rows))
	for rowIndex, row := range result.Rows {
		texts := make([]string, len(row))
		for index, value := range row {
			column := result.Columns[index]
			if column.ValueTypeOID != 0 {
				column.TypeOID = column.ValueTypeOID
			}
			if value.Kind() != query.KindNull && column.ValueTypeOID == query.FormattedValueOID {
				text, _, _ := query.SplitFormatted(value)
				texts[index] = string(text)
			} else if value.Kind() != query.KindNull {
				text, err := types.FindByOID(column.TypeOID).AppendText(&types.Context{}, nil, value)
				if texts[index] = string(text); err != nil {
					return "", err
				}
			}
		}
		lines[rowIndex] = strings.Join(texts, "|")
	}
	return strings.Join(lines, "\n"), nil
}
