package sqlite

import (
	"bytes"
	"math"
	"strconv"

	"quorate/internal/postgres/builtin"
	"quorate/internal/query"
)

// rowModules lists the table-valued functions of package builtin. The handle of a module, and of its table, is its
// index plus 1. Each has the columns c0, c1 and so on, and then a hidden one for its argument.
var rowModules = [...]struct {
	name        string
	columnCount int32
	isCall      bool
}{{builtin.RowsModule, 64, false}, {builtin.WideRowsModule, 1664, false}, {builtin.SetModule, 64, true}}

// handleOffset locates the handle that precedes each sqlite3_module, sqlite3_vtab and sqlite3_vtab_cursor.
const handleOffset = -4

type rowCursor struct {
	isCall bool
	source builtin.RowSource
	// row is nil at the end.
	row     []query.Value
	ordinal int64
}

func (c *Conn) registerRowModules() (code int32) {
	for index, module := range rowModules {
		name := c.copyString(module.name)
		code = max(code, c.module.Xsqlite3_create_module_go(c.handle, name, 0, int32(index+1)))
		c.module.Xsqlite3_free(name)
	}
	return code
}

func (i *imports) Xgo_vtab_connect(module, _, _, tableAddress, _ int32) int32 {
	const configInnocuous = 2
	handle := i.memory.readInt32(module + handleOffset)
	i.memory.writeInt32(i.memory.readInt32(tableAddress)+handleOffset, handle)
	definition := []byte("CREATE TABLE x (")
	for index := range int64(rowModules[handle-1].columnCount) {
		definition = append(strconv.AppendInt(append(definition, 'c'), index, 10), ',')
	}
	address := i.copyString(string(definition) + "packed HIDDEN)")
	i.module.Xsqlite3_vtab_config_go(i.handle, configInnocuous, 0)
	code := i.module.Xsqlite3_declare_vtab(i.handle, address)
	i.module.Xsqlite3_free(address)
	return code
}

// Xgo_vtab_best_index accepts only a plan that supplies the argument. info is a sqlite3_index_info.
func (i *imports) Xgo_vtab_best_index(table, info int32) int32 {
	const codeConstraint, constraintBytes, usageBytes, estimatedRowCount = 19, 12, 8, 1000
	const constraintsOffset, usagesOffset, costOffset, rowCountOffset, usableOffset, omitOffset = 4, 16, 40, 48, 5, 4
	m := &i.memory
	argumentColumn := rowModules[m.readInt32(table+handleOffset)-1].columnCount
	for index := range m.readInt32(info) {
		constraint := m.readInt32(info+constraintsOffset) + constraintBytes*index
		if m.readInt32(constraint) == argumentColumn && m.bytes[constraint+usableOffset] != 0 {
			usage := m.readInt32(info+usagesOffset) + usageBytes*index
			m.writeInt32(usage, 1)
			m.bytes[usage+omitOffset] = 1
			m.writeInt64(info+costOffset, int64(math.Float64bits(estimatedRowCount)))
			m.writeInt64(info+rowCountOffset, estimatedRowCount)
			return codeOK
		}
	}
	return codeConstraint
}

func (i *imports) Xgo_cur_open(table, cursorAddress int32) int32 {
	cursor := &rowCursor{isCall: rowModules[i.memory.readInt32(table+handleOffset)-1].isCall}
	i.memory.writeInt32(i.memory.readInt32(cursorAddress)+handleOffset, i.functions.postgres.cursors.add(cursor))
	return codeOK
}

func (c *Conn) getCursor(address int32) *rowCursor {
	return c.functions.postgres.cursors.get(c.memory.readInt32(address + handleOffset))
}

func (i *imports) Xgo_cur_filter(address, _, _, _, arguments int32) int32 {
	cursor, packed := i.getCursor(address), bytes.Clone(i.readValue(i.getArgument(arguments, 0)).Bytes())
	if cursor.ordinal = 0; !cursor.isCall {
		cursor.source = builtin.OpenPackedRows(packed)
		return i.Xgo_cur_next(address)
	}
	var err error
	if cursor.source, err = i.functions.postgres.call.DispatchRows(packed); err != nil {
		return i.recordPostgresError(err)
	}
	return i.Xgo_cur_next(address)
}

func (i *imports) Xgo_cur_next(address int32) int32 {
	cursor := i.getCursor(address)
	var err error
	if cursor.row, err = cursor.source(); err != nil {
		return i.recordPostgresError(err)
	}
	cursor.ordinal++
	return codeOK
}

func (i *imports) Xgo_cur_column(address, context, column int32) int32 {
	if row := i.getCursor(address).row; int(column) < len(row) {
		i.setPostgresResult(context, row[column], nil)
	}
	return codeOK
}

func (i *imports) Xgo_cur_rowid(address, result int32) int32 {
	i.memory.writeInt64(result, i.getCursor(address).ordinal)
	return codeOK
}

func (i *imports) Xgo_cur_eof(address int32) int32 { return toInt32(i.getCursor(address).row == nil) }

func (i *imports) Xgo_cur_close(address int32) int32 {
	i.functions.postgres.cursors.remove(i.memory.readInt32(address + handleOffset))
	return codeOK
}

func (i *imports) Xgo_vtab_disconnect(int32) int32 { return codeOK }
