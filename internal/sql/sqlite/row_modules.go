package sqlite

import (
	"bytes"
	"math"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// rowModules lists the table-valued functions of package builtin. The handle of a module, and of its table, is its
// index plus 1. Each has the columns c0, c1 and so on, and then a hidden one for its argument.
var rowModules = [...]struct {
	name        string
	columnCount int32
	isCall      bool
	keyCount    int32
}{
	{builtin.RowsModule, 64, false, 0}, {builtin.WideRowsModule, 1664, false, 0},
	{builtin.SetModule, 64, true, 0}, {builtin.KeyedSetModule, 62, true, builtin.KeyColumnCount},
}

// handleOffset locates the handle that precedes each sqlite3_module, sqlite3_vtab and sqlite3_vtab_cursor.
const handleOffset = -4

type rowCursor struct {
	builtin.Reservation
	isCall, hasKeys bool
	argumentColumn  int32
	argument        []byte
	source          builtin.RowSource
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
	const codeConstraint, operatorEqual, constraintBytes, usageBytes, scannedRowCount = 19, 2, 12, 8, 1000
	const constraintsOffset, usagesOffset, planOffset, costOffset, rowCountOffset, operatorOffset, usableOffset, omitOffset = 4, 16, 20, 40, 48, 4, 5, 4
	m := &i.memory
	module := &rowModules[m.readInt32(table+handleOffset)-1]
	argumentUsage, keyUsage, keyColumn := int32(0), int32(0), module.keyCount
	for index := range m.readInt32(info) {
		constraint, usage := m.readInt32(info+constraintsOffset)+constraintBytes*index, m.readInt32(info+usagesOffset)+usageBytes*index
		switch column := m.readInt32(constraint); {
		case m.bytes[constraint+usableOffset] == 0 || m.bytes[constraint+operatorOffset] != operatorEqual:
		case column == module.columnCount && argumentUsage == 0:
			argumentUsage = usage
		case column >= 0 && column < keyColumn && strings.EqualFold(m.aliasString(i.module.Xsqlite3_vtab_collation(info, index)), "BINARY"):
			keyUsage, keyColumn = usage, column
		}
	}
	if argumentUsage == 0 {
		return codeConstraint
	}
	m.writeInt32(argumentUsage, 1)
	m.bytes[argumentUsage+omitOffset] = 1
	rowCount := int64(scannedRowCount)
	if keyUsage != 0 { // The number of the plan is 1 plus the column.
		m.writeInt32(keyUsage, 2)
		m.writeInt32(info+planOffset, keyColumn+1)
		rowCount = 2 + int64(keyColumn)
	}
	m.writeInt64(info+costOffset, int64(math.Float64bits(float64(rowCount))))
	m.writeInt64(info+rowCountOffset, rowCount)
	return codeOK
}

func (i *imports) Xgo_cur_open(table, cursorAddress int32) int32 {
	module := &rowModules[i.memory.readInt32(table+handleOffset)-1]
	cursor := &rowCursor{isCall: module.isCall, hasKeys: module.keyCount > 0, argumentColumn: module.columnCount}
	i.memory.writeInt32(i.memory.readInt32(cursorAddress)+handleOffset, i.functions.postgres.cursors.add(cursor))
	return codeOK
}

func (c *Conn) getCursor(address int32) *rowCursor {
	return c.functions.postgres.cursors.get(c.memory.readInt32(address + handleOffset))
}

func (i *imports) Xgo_cur_filter(address, plan, _, _, arguments int32) int32 {
	cursor, packed := i.getCursor(address), i.readValue(i.getArgument(arguments, 0)).Bytes()
	if err := cursor.Grow(&i.memory, len(packed)/2); err != nil { // There are two copies at most.
		return i.recordPostgresError(err)
	}
	packed = bytes.Clone(packed)
	if cursor.ordinal, cursor.argument = 0, packed; !cursor.isCall {
		cursor.source = builtin.OpenPackedRows(packed)
		return i.Xgo_cur_next(address)
	}
	if plan > 0 {
		call, _ := types.CutRow(nil, packed)
		packed = types.AppendRow(nil, append(call, query.NewInteger(int64(plan-1)), i.readValue(i.getArgument(arguments, 1))))
	}
	var err error
	if cursor.source, err = i.functions.postgres.call.DispatchRows(packed, &cursor.Reservation); err != nil {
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
	if cursor := i.getCursor(address); column == cursor.argumentColumn { // The search for a term of an OR compares it again.
		i.setPostgresResult(context, query.NewBlob(cursor.argument), nil)
	} else if int(column) < len(cursor.row) {
		i.setPostgresResult(context, cursor.row[column], nil)
	}
	return codeOK
}

func (i *imports) Xgo_cur_rowid(address, result int32) int32 {
	cursor := i.getCursor(address)
	rowid := cursor.ordinal
	if cursor.hasKeys { // SQLite unites the searches for the terms of an OR by rowid, so it must not depend on the search.
		rowid = int64(xxh3.Hash(types.AppendRow(nil, cursor.row)))
	}
	i.memory.writeInt64(result, rowid)
	return codeOK
}

func (i *imports) Xgo_cur_eof(address int32) int32 { return toInt32(i.getCursor(address).row == nil) }

func (i *imports) Xgo_cur_close(address int32) int32 {
	i.getCursor(address).Release()
	i.functions.postgres.cursors.remove(i.memory.readInt32(address + handleOffset))
	return codeOK
}

func (i *imports) Xgo_vtab_disconnect(int32) int32 { return codeOK }
