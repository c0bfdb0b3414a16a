package shell

import (
	"context"
	"fmt"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// formatColumnTypeQuery selects each column's name, and a declared type that has its affinity in an ordinary table.
func formatColumnTypeQuery(table string) string {
	return fmt.Sprintf(`SELECT name, iif(upper(type) = 'ANY' AND (SELECT max(strict) FROM pragma_table_list(%[1]s)), '', type)
		FROM pragma_table_info(%[1]s)`, syntax.QuoteString(table))
}

// loadDeclaredTypes returns the result of formatColumnTypeQuery, by the name in lower case.
func (s *Shell) loadDeclaredTypes(ctx context.Context, table string) (map[string]string, error) {
	rows, err := s.queryTexts(ctx, formatColumnTypeQuery(table))
	declaredTypes := map[string]string{}
	for _, row := range rows {
		declaredTypes[strings.ToLower(row[0])] = row[1]
	}
	return declaredTypes, err
}

// affinityCheck stores values in a local column with the declared type that a column has in the target of .copy.
type affinityCheck struct {
	columnIndex        int
	name, declaredType string
	update             *sqlite3.Stmt
}

// prepareUpdate creates that column in a temporary table of local. The caller must close c.update.
func (c *affinityCheck) prepareUpdate(local *sqlite3.Conn) error {
	table := fmt.Sprintf("temp.quorate_affinity_%d", c.columnIndex)
	err := local.Exec("PRAGMA temp_store=MEMORY; CREATE TABLE " + table + " (value " + syntax.QuoteString(c.declaredType) + "); " +
		"INSERT INTO " + table + " VALUES (NULL)")
	if err == nil {
		c.update, _, err = local.Prepare("UPDATE " + table + " SET value = ? RETURNING value")
	}
	return err
}

func (c *affinityCheck) checkValueIsUnchanged(original any) (err error) {
	switch value := original.(type) {
	case int64:
		err = c.update.BindInt64(1, value)
	case float64:
		err = c.update.BindFloat(1, value)
	case string:
		err = c.update.BindText(1, value)
	default: // No affinity converts NULL or a blob.
		return nil
	}
	stored := make([]any, 1)
	for err == nil && c.update.Step() {
		err = c.update.Columns(stored...)
	}
	if err != nil {
		return err
	}
	if err := c.update.Reset(); err != nil {
		return err
	}
	if before, after := convertLocalValue(original), convertLocalValue(stored[0]); !isSameStoredValue(before, after) {
		return fmt.Errorf("column %.64q of type %s would store %.64q as %.64q; give it the type that it has in the file",
			c.name, c.declaredType, types.FormatValue(before), types.FormatValue(after))
	}
	return nil
}
