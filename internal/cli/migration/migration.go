// Package migration copies the tables of the database quorate into a new PostgreSQL database, and verifies the copy. It is an
// ordinary client: every step is a short request that is repeated under its idempotency key, so it continues through leader changes.
// It never writes to the source.
package migration

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"quorate/client"
	postgrestypes "quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/rowid"
	"quorate/internal/sql/syntax"
)

const (
	cleanupTimeout   = time.Minute
	progressInterval = 10 * time.Second
)

// Cluster runs requests. *client.Client implements it.
type Cluster interface {
	Run(ctx context.Context, request client.Request) (client.Response, error)
}

// Migration fills one new database.
type Migration struct {
	Cluster  Cluster
	Database string
	Schema   *Schema
	// Output receives the progress, and one line for each table.
	Output io.Writer
}

// Run creates the database, and drops it again if any later step fails.
func (m *Migration) Run(ctx context.Context) error {
	// A trial on empty tables finds a wrong definition before the rows are copied.
	if err := m.runInNewDatabase(ctx, func() error { return m.runStatements(ctx, slices.Concat(m.Schema.before, m.Schema.after)) }); err != nil {
		return err
	}
	if err := m.dropDatabase(ctx); err != nil {
		return err
	}
	return m.runInNewDatabase(ctx, func() error { return m.fillDatabase(ctx) })
}

func (m *Migration) runInNewDatabase(ctx context.Context, run func() error) error {
	if _, err := runStatement(ctx, m.Cluster, query.DefaultDatabase, client.ModeWrite, "CREATE DATABASE "+postgrestypes.QuoteIdentifier(m.Database)); err != nil {
		return fmt.Errorf("create the database %s: %w", m.Database, err)
	}
	err := run()
	if err != nil {
		cleanupContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
		defer cancel()
		err = errors.Join(err, m.dropDatabase(cleanupContext))
	}
	return err
}

func (m *Migration) dropDatabase(ctx context.Context) error {
	if _, err := runStatement(ctx, m.Cluster, query.DefaultDatabase, client.ModeWrite, "DROP DATABASE "+postgrestypes.QuoteIdentifier(m.Database)); err != nil {
		return fmt.Errorf("drop the incomplete database %s: %w", m.Database, err)
	}
	return nil
}

func (m *Migration) runStatements(ctx context.Context, statements []string) error {
	for _, statement := range statements {
		if _, err := runStatement(ctx, m.Cluster, m.Database, client.ModeWrite, statement); err != nil {
			return fmt.Errorf("%w, in this statement, which --print-schema and --schema let you change:\n%s", err, statement)
		}
	}
	return nil
}

func (m *Migration) fillDatabase(ctx context.Context) error {
	if err := m.runStatements(ctx, m.Schema.before); err != nil {
		return err
	}
	copies, err := m.planCopies(ctx)
	if err != nil {
		return err
	}
	for _, table := range copies {
		if err := table.copyRows(ctx, m.newProgressReporter(table.name)); err != nil {
			return fmt.Errorf("copy table %s: %w", table.name, err)
		}
	}
	if err := m.runStatements(ctx, m.Schema.after); err != nil {
		return err
	}
	retiredKeys, err := loadRetiredKeys(ctx, m.Cluster)
	if err != nil {
		return fmt.Errorf("read %s: %w", rowid.SequenceTable, err)
	}
	for _, table := range copies {
		rowCount, err := table.verifyRows(ctx)
		if err == nil {
			err = table.advanceSequences(ctx, retiredKeys[foldName(table.source.name)])
		}
		if err != nil {
			return fmt.Errorf("verify table %s: %w", table.name, err)
		}
		fmt.Fprintf(m.Output, "%s: %d rows copied and verified\n", table.name, rowCount)
	}
	return nil
}

// planCopies reports the tables and columns that an edited schema omits.
func (m *Migration) planCopies(ctx context.Context) (copies []*tableCopy, _ error) {
	source, err := loadSourceSchema(ctx, m.Cluster)
	if err != nil {
		return nil, err
	}
	for _, table := range source.tables {
		planned := &tableCopy{cluster: m.Cluster, database: m.Database, source: table}
		if err := planned.loadColumns(ctx); err != nil {
			return nil, fmt.Errorf("read the columns of %s: %w", planned.name, err)
		}
		if len(planned.columns) == 0 {
			fmt.Fprintf(m.Output, "%s: NOT COPIED, because the new schema lacks it\n", planned.name)
			continue
		}
		for _, column := range table.Columns {
			if !slices.ContainsFunc(planned.columns, func(target targetColumn) bool { return target.sourceName == column.Name.Unquote() }) {
				fmt.Fprintf(m.Output, "%s.%s: NOT COPIED, because the new schema lacks it\n", planned.name, formatName(column.Name))
			}
		}
		copies = append(copies, planned)
	}
	return copies, nil
}

func (m *Migration) newProgressReporter(tableName string) func(rowCount int) {
	totalCount, reportedAt := 0, time.Now()
	return func(rowCount int) {
		if totalCount += rowCount; time.Since(reportedAt) >= progressInterval {
			reportedAt = time.Now()
			fmt.Fprintf(m.Output, "%s: %d rows so far\n", tableName, totalCount)
		}
	}
}

// loadRetiredKeys returns the highest key that each table must not generate again, by its folded name.
func loadRetiredKeys(ctx context.Context, cluster Cluster) (map[string]int64, error) {
	rows, err := runStatement(ctx, cluster, query.DefaultDatabase, client.ModeRead, "SELECT 1 FROM sqlite_schema WHERE name = "+syntax.QuoteString(rowid.SequenceTable))
	if err == nil && len(rows) > 0 {
		rows, err = runStatement(ctx, cluster, query.DefaultDatabase, client.ModeRead, "SELECT name, CAST(seq AS INTEGER) FROM "+rowid.SequenceTable)
	}
	keys := map[string]int64{}
	for _, row := range rows {
		name := foldName(fmt.Sprint(row[0]))
		key, _ := row[1].(int64)
		keys[name] = max(keys[name], key)
	}
	return keys, err
}
