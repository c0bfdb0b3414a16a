package sqlite

import (
	"runtime/debug"
	"strings"

	"quorate/internal/sql/syntax"
)

// KeyColumn is a column of the primary key of a WITHOUT ROWID table.
type KeyColumn struct {
	Index int
	Name  string
}

// IsTable reports whether name is a table, as opposed to a view. The schema must be loaded.
func (c *Conn) IsTable(name string) (_ bool, err error) {
	defer c.recoverTrap(&err, debug.SetPanicOnFault(true))
	address := c.copyString(name)
	code := c.module.Xsqlite3_table_column_metadata(c.handle, 0, address, 0, 0, 0, 0, 0, 0)
	c.module.Xsqlite3_free(address)
	return code == codeOK, nil
}

// GetKeyColumns returns the primary key of table, or nil if it has a rowid. The result is cached until
// ForgetKeyColumns.
func (c *Conn) GetKeyColumns(table string) (_ []KeyColumn, err error) {
	defer c.recoverTrap(&err, debug.SetPanicOnFault(true))
	return c.findKeyColumns(table)
}

// GetKeyColumns is Conn.GetKeyColumns for the table of the row.
func (r *RowChange) GetKeyColumns() []KeyColumn {
	if r.OldRowid != 0 || r.NewRowid != 0 {
		return nil
	}
	columns, _ := r.conn.findKeyColumns(r.Table) // The pre-update hook has cached them.
	return columns
}

// ForgetKeyColumns must follow a change of the schema.
func (c *Conn) ForgetKeyColumns() { c.keyColumns = nil }

// findKeyColumns calls the module directly, because a Statement cannot run inside another. It fails after an interruption.
func (c *Conn) findKeyColumns(table string) ([]KeyColumn, error) {
	columns, found := c.keyColumns[table]
	if found {
		return columns, nil
	}
	sql := c.copyString("PRAGMA index_info(" + syntax.QuoteString(table) + ")")
	c.module.Xsqlite3_prepare_v3(c.handle, sql, -1, 0, c.scratch, 0)
	statement := c.memory.readInt32(c.scratch)
	for statement != 0 && c.module.Xsqlite3_step(statement) == codeRow {
		columns = append(columns, KeyColumn{
			Index: int(c.module.Xsqlite3_column_int(statement, 1)), Name: c.memory.readString(c.module.Xsqlite3_column_text(statement, 2)),
		})
	}
	c.module.Xsqlite3_free(sql)
	if c.module.Xsqlite3_finalize(statement) != codeOK || statement == 0 {
		return nil, c.checkCode(codeOK)
	}
	if c.keyColumns == nil {
		c.keyColumns = map[string][]KeyColumn{}
	}
	c.keyColumns[strings.Clone(table)] = columns
	return columns, nil
}
