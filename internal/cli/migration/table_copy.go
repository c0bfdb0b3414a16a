package migration

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"quorate/client"
	postgrestypes "quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// concurrentInsertCount lets the next page be read and converted while earlier ones commit.
const concurrentInsertCount = 3

// targetColumn is a column of the new database that the source table has too.
type targetColumn struct {
	// name and typeName are SQL. typeName has no modifiers, so that a cast to it changes no value.
	name, typeName, sourceName string
	// valueType decides which source values fit. It has the kind types.Any for a type that the database quorate lacks.
	valueType             types.Type
	isGenerated, isPadded bool
	// sequence is the SQL name of the sequence that generates the column's values, or "".
	sequence string
}

// tableCopy pairs a source table with its counterpart, whose definition the user may have edited.
type tableCopy struct {
	cluster  Cluster
	database string
	source   *sourceTable
	// name and keys, the columns of the target's primary key, are SQL.
	name    string
	keys    []string
	columns []targetColumn
}

const targetColumnQuery = `SELECT a.attname, format_type(a.atttypid, -1), format_type(a.atttypid, a.atttypmod), t.typname, a.attgenerated <> '',
		coalesce(pg_get_serial_sequence(a.attrelid::regclass::text, a.attname), ''),
		coalesce((SELECT array_position(c.conkey, a.attnum) FROM pg_constraint AS c WHERE c.conrelid = a.attrelid AND c.contype = 'p'), 0) AS key_position
	FROM pg_attribute AS a JOIN pg_type AS t ON t.oid = a.atttypid
	WHERE a.attrelid = to_regclass($1) AND a.attnum > 0 AND NOT a.attisdropped ORDER BY key_position, a.attnum`

// sharedTypeNames holds the types whose values both kinds of database can represent.
var sharedTypeNames = strings.Fields("bool int2 int4 int8 numeric float4 float8 text varchar bpchar bytea date time timestamp timestamptz uuid json jsonb")

// loadColumns leaves c.columns empty if the target has no such table.
func (c *tableCopy) loadColumns(ctx context.Context) error {
	c.name = formatName(c.source.Name)
	rows, err := runStatement(ctx, c.cluster, c.database, client.ModeRead, targetColumnQuery, c.name)
	for _, row := range rows {
		name := fmt.Sprint(row[0])
		column := targetColumn{
			name: postgrestypes.QuoteIdentifier(name), typeName: fmt.Sprint(row[1]), isPadded: row[3] == "bpchar", isGenerated: isTrue(row[4]), sequence: fmt.Sprint(row[5]),
		}
		if slices.Contains(sharedTypeNames, fmt.Sprint(row[3])) {
			column.valueType = types.ParseDeclared(fmt.Sprint(row[2]))
		}
		if row[6] != int64(0) {
			c.keys = append(c.keys, "t."+column.name)
		}
		if source := c.source.findColumn(name); source != nil {
			column.sourceName = source.Name.Unquote()
			c.columns = append(c.columns, column)
		}
	}
	return err
}

func isTrue(value any) bool { return value == true || value == int64(1) }

// formatValue returns the text of a source value, or of the target's text of it. The two are equal if the copy is exact.
func (t *targetColumn) formatValue(received any) (text any, err error) {
	var value query.Value
	switch received := received.(type) {
	case nil:
		return nil, nil
	case int64:
		value = query.NewInteger(received)
	case float64:
		value = query.NewReal(received)
	case []byte:
		value = query.NewBlob(received)
	case string:
		if t.isPadded {
			received = strings.TrimRight(received, " ")
		}
		value = query.NewText(received)
	}
	stored := value
	if t.valueType.Kind != types.Any {
		stored, err = t.valueType.StoreLosslessly(value)
	}
	formatted, fits := t.valueType.AppendText(nil, stored)
	if err != nil || !fits {
		return nil, fmt.Errorf("column %s has the value %.64q, which does not fit the type %s exactly", t.sourceName, types.FormatValue(value), t.valueType)
	}
	return string(formatted), nil
}

// readSource calls handlePage with the results of formatValue for c.columns.
func (c *tableCopy) readSource(ctx context.Context, handlePage func(rows [][]any) error) error {
	reader := tableReader{cluster: c.cluster, database: query.DefaultDatabase, table: syntax.QuoteWithBackticks(c.source.name)}
	for _, column := range c.columns {
		reader.values = append(reader.values, syntax.QuoteWithBackticks(column.sourceName))
	}
	var err error
	if reader.keys, err = c.listSourceKeys(ctx); err != nil {
		return err
	}
	reader.keyValues = reader.keys
	return reader.readPages(ctx, func(rows [][]any) error {
		converted := make([][]any, len(rows))
		for rowIndex, row := range rows {
			converted[rowIndex] = make([]any, len(c.columns))
			for index := range c.columns {
				if converted[rowIndex][index], err = c.columns[index].formatValue(row[index]); err != nil {
					return fmt.Errorf("row with %s %.100s: %w", strings.Join(reader.keys, ", "), fmt.Sprint(row[len(c.columns):]), err)
				}
			}
		}
		return handlePage(converted)
	})
}

// listSourceKeys returns the columns by which the source table is stored.
func (c *tableCopy) listSourceKeys(ctx context.Context) (keys []string, _ error) {
	if !c.source.WithoutRowid {
		for _, alias := range []string{"rowid", "_rowid_", "oid"} {
			if c.source.findColumn(alias) == nil {
				return []string{alias}, nil
			}
		}
		return nil, errors.New("columns hide every name of the rowid")
	}
	rows, err := runStatement(ctx, c.cluster, query.DefaultDatabase, client.ModeRead, "SELECT name FROM pragma_table_info(?) WHERE pk > 0 ORDER BY pk", c.source.name)
	for _, row := range rows {
		keys = append(keys, syntax.QuoteWithBackticks(fmt.Sprint(row[0])))
	}
	return keys, err
}

// copyRows sends each column of a page as one array, so that every page uses the same statement.
func (c *tableCopy) copyRows(ctx context.Context, reportRows func(rowCount int)) error {
	var names, values, arrays, aliases []string
	var indexes []int
	for index, column := range c.columns {
		if !column.isGenerated {
			indexes, names, aliases = append(indexes, index), append(names, column.name), append(aliases, fmt.Sprint("v", index))
			values, arrays = append(values, fmt.Sprintf("v%d::%s", index, column.typeName)), append(arrays, fmt.Sprintf("$%d::text[]", len(indexes)))
		}
	}
	sql := fmt.Sprintf("INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %s FROM unnest(%s) AS page (%s)",
		c.name, strings.Join(names, ", "), strings.Join(values, ", "), strings.Join(arrays, ", "), strings.Join(aliases, ", "))
	inserts, insertContext := errgroup.WithContext(ctx)
	inserts.SetLimit(concurrentInsertCount)
	readError := c.readSource(insertContext, func(rows [][]any) error {
		var parameters []any
		for _, index := range indexes {
			parameters = append(parameters, formatArray(rows, index))
		}
		inserts.Go(func() error {
			_, err := runStatement(insertContext, c.cluster, c.database, client.ModeWrite, sql, parameters...)
			return err
		})
		reportRows(len(rows))
		return nil
	})
	if err := inserts.Wait(); err != nil {
		return err
	}
	return readError
}

var arrayEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

// formatArray returns the column at index as a literal of the type text[].
func formatArray(rows [][]any, index int) string {
	elements := make([]string, len(rows))
	for rowIndex, row := range rows {
		elements[rowIndex] = "NULL"
		if text, isText := row[index].(string); isText {
			elements[rowIndex] = `"` + arrayEscaper.Replace(text) + `"`
		}
	}
	return "{" + strings.Join(elements, ",") + "}"
}

// advanceSequences makes each sequence continue after the highest key that the source has stored or retired.
func (c *tableCopy) advanceSequences(ctx context.Context, retiredKey int64) error {
	for _, column := range c.columns {
		if column.sequence == "" {
			continue
		}
		sql := fmt.Sprintf("SELECT setval($1::regclass, highest) FROM (SELECT greatest(max(%s), $2::bigint) AS highest FROM %s) AS keys WHERE highest > 0", column.name, c.name)
		if _, err := runStatement(ctx, c.cluster, c.database, client.ModeWrite, sql, column.sequence, retiredKey); err != nil {
			return err
		}
	}
	return nil
}
