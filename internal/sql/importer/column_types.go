package importer

import (
	"bytes"
	"fmt"
	"strings"

	"quorate/internal/postgres/catalog"
	"quorate/internal/query"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// maxReportedColumns bounds the size of the warning of reportTypeMismatches.
const maxReportedColumns = 200

// columnScan counts the values of one column that differ from what its declared type would store.
type columnScan struct {
	name, typeName string
	declaredType   types.Type
	mismatchCount  int
	example        string
	buffer         []byte
}

func (c *columnScan) fitsType(value query.Value) (fits bool) {
	switch kind := c.declaredType.Kind; {
	case value.Kind() == query.KindNull:
		return true
	case kind == types.GetStorageKind(value.Kind()):
		fits = kind != types.Text || types.IsValidText(value.Bytes())
	default:
		c.buffer, fits = c.declaredType.AppendText(c.buffer[:0], value)
		fits = fits && (!kind.HasOtherForms() || kind.IsComparable(value))
	}
	if !fits || !c.declaredType.IsLimited {
		return fits
	}
	stored, err := c.declaredType.StoreValue(value)
	return err == nil && bytes.Equal(types.FormatValue(stored), types.FormatValue(value))
}

// storedTablesSQL omits the tables of PostgreSQL databases, whose values have other stored forms.
const storedTablesSQL = "SELECT name FROM pragma_table_list WHERE schema = 'main' AND type = 'table' AND name NOT GLOB 'sqlite_*' AND " +
	"name NOT GLOB '" + catalog.StoragePrefix + "*' ORDER BY name"

// listTypeMismatches describes each column of table whose values do not fit its declared type.
func listTypeMismatches(conn *sqlite.Conn, table string) (lines []string, err error) {
	columns, err := scanColumns(conn, table)
	for _, column := range columns {
		if column.mismatchCount > 0 {
			lines = append(lines, fmt.Sprintf("%.64q.%.64q %.32q: %d, such as %s", table, column.name, column.typeName, column.mismatchCount, column.example))
		}
	}
	return lines, err
}

// reportTypeMismatches adds one warning for lines, the results of listTypeMismatches.
func (j *importJob) reportTypeMismatches(lines []string) {
	if len(lines) > maxReportedColumns {
		lines = append(lines[:maxReportedColumns], fmt.Sprintf("and %d more columns", len(lines)-maxReportedColumns))
	}
	if len(lines) > 0 {
		j.warnings = append(j.warnings, "these columns hold values that do not fit their declared types. The values are kept, "+
			"but over the PostgreSQL protocol reading or comparing them can give 42804:\n  "+strings.Join(lines, "\n  "))
	}
}

// scanColumns reads the stored columns of table that have a type.
func scanColumns(conn *sqlite.Conn, table string) (columns []columnScan, err error) {
	var quotedNames []string
	err = conn.ForEachRow("SELECT name, type FROM pragma_table_xinfo("+syntax.QuoteString(table)+") WHERE hidden <> 2", func(row []query.Value) error {
		column := columnScan{name: string(row[0].Bytes()), typeName: string(row[1].Bytes())}
		if column.declaredType = types.ParseDeclared(column.typeName); column.declaredType.Kind != types.Any {
			columns, quotedNames = append(columns, column), append(quotedNames, syntax.QuoteIdentifier(column.name))
		}
		return nil
	})
	if err != nil || len(columns) == 0 {
		return nil, err
	}
	return columns, conn.ForEachRow("SELECT "+strings.Join(quotedNames, ", ")+" FROM "+syntax.QuoteIdentifier(table)+" NOT INDEXED", func(row []query.Value) error {
		for index, value := range row {
			if column := &columns[index]; !column.fitsType(value) {
				if column.mismatchCount++; column.mismatchCount == 1 {
					column.example = fmt.Sprintf("the %s %.40q", value.Kind(), types.FormatValue(value))
				}
			}
		}
		return nil
	})
}
