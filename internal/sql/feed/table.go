package feed

import (
	"reflect"
	"slices"

	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/query/change"
	"quorate/internal/sql/btree"
)

// table connects the definition that consumers see with the table's b-tree in one version. It is immutable.
type table struct {
	*change.Table
	root uint32
	// storageName is the table's name in sqlite_schema.
	storageName string
	layout      *layout
	// sources has the stored column of each of Columns.
	sources []storedColumn
	// formattedTypes is nil, or has the type of each column whose format needs the catalog in context.
	formattedTypes []*types.Type
	context        *types.Context
}

// tableKey identifies a table across versions.
type tableKey struct {
	database, name string
	oid            uint32
}

func (t *table) getKey() tableKey {
	if t.OID != 0 {
		return tableKey{database: t.Database, oid: t.OID}
	}
	return tableKey{database: t.Database, name: t.Name}
}

func (t *table) addColumn(column change.Column, source storedColumn) {
	column.IsGenerated, column.EncodedFill = source.isGenerated, []byte(source.encodedFill)
	t.Columns, t.sources = append(t.Columns, column), append(t.sources, source)
}

// continuesRowsOf reports whether t can read the records of previous, and each column that both have means the same.
func (t *table) continuesRowsOf(previous *table) bool {
	if t.layout.keyFieldCount != previous.layout.keyFieldCount || t.OID != 0 && t.storageName != previous.storageName {
		return false
	}
	sourcesByNumber := map[int]storedColumn{}
	for index, column := range t.Columns {
		sourcesByNumber[column.Number] = t.sources[index]
	}
	for index, column := range previous.Columns {
		former := previous.sources[index]
		current, found := sourcesByNumber[column.Number]
		if !found && t.OID != 0 { // A dropped column of a PostgreSQL table stays in the records.
			continue
		}
		if current.isUnique = former.isUnique; t.root == previous.root {
			current.name = former.name
		}
		if current != former {
			return false
		}
	}
	return true
}

// keepsValuesOf takes a previous whose rows t continues. It reports whether a consumer gets the values of each unchanged record from
// its copy and the fills of t. Only a restore can give a column an unrelated type without changing the storage.
func (t *table) keepsValuesOf(previous *table, isRestore bool) bool {
	for index, column := range t.Columns {
		formerIndex := slices.IndexFunc(previous.Columns, func(former change.Column) bool { return former.Number == column.Number })
		if formerIndex < 0 {
			if t.OID != 0 && column.Number <= len(previous.layout.columns) { // A restore has brought back a dropped column.
				return false
			}
		} else if isRestore && previous.Columns[formerIndex].TypeOID != column.TypeOID ||
			!keepsFormats(previous.getFormattedType(formerIndex), t.getFormattedType(index)) {
			return false
		}
	}
	return true
}

func (t *table) getFormattedType(index int) *types.Type {
	if t.formattedTypes == nil {
		return nil
	}
	return t.formattedTypes[index]
}

// keepsFormats reports whether current formats each stored value of former as that did. Either may be nil.
func keepsFormats(former, current *types.Type) bool {
	if former == nil || current == nil {
		return former == current
	}
	former, current = former.GetBase(), current.GetBase()
	return former.Kind == current.Kind && keepsFormats(former.Element, current.Element) &&
		!slices.ContainsFunc(former.Labels, func(label types.EnumLabel) bool { return !slices.Contains(current.Labels, label) }) &&
		slices.EqualFunc(former.Fields, current.Fields, func(left, right types.Field) bool {
			return left.Name == right.Name && keepsFormats(left.Type, right.Type)
		})
}

// hasDefinitionOf ignores the publications.
func (t *table) hasDefinitionOf(previous *table) bool {
	current, former := *t.Table, *previous.Table
	current.Publications, former.Publications = nil, nil
	return reflect.DeepEqual(current, former)
}

// rowBuffer holds one decoded row.
type rowBuffer struct {
	fields, values []query.Value
	text           []byte
}

// decodeRow returns the values of t.Columns. They alias record and b.
func (b *rowBuffer) decodeRow(t *table, rowid int64, record []byte) []query.Value {
	b.fields, b.values = btree.AppendValues(b.fields[:0], record), b.values[:0]
	for index := range t.sources {
		var value query.Value
		switch source := &t.sources[index]; {
		case source.fieldIndex == rowidField:
			value = query.NewInteger(rowid)
		case source.fieldIndex >= len(b.fields):
			value = t.getStoredFill(index)
		case source.isReal && b.fields[source.fieldIndex].Kind() == query.KindInteger:
			value = query.NewReal(float64(b.fields[source.fieldIndex].Integer()))
		default:
			value = b.fields[source.fieldIndex]
		}
		b.values = append(b.values, value)
	}
	return b.values
}

func (t *table) getStoredFill(index int) query.Value {
	column := change.Column{EncodedFill: []byte(t.sources[index].encodedFill)}
	return column.GetFill()
}

// formatRow is decodeRow with the formats of the values that only the catalog of their version can format.
func (b *rowBuffer) formatRow(t *table, rowid int64, record []byte) (values []query.Value, err error) {
	values, b.text = b.decodeRow(t, rowid, record), b.text[:0]
	for index := 0; index < len(t.formattedTypes) && err == nil; index++ {
		values[index], b.text, err = t.formatValue(b.text, index, values[index])
	}
	return values, err
}

func (t *table) formatValue(buffer []byte, index int, value query.Value) (_ query.Value, _ []byte, err error) {
	dataType, start := t.formattedTypes[index], len(buffer)
	if dataType == nil || value.Kind() == query.KindNull {
		return value, buffer, nil
	}
	buffer, err = query.AppendFormatted(buffer,
		func(buffer []byte) ([]byte, error) { return dataType.AppendText(t.context, buffer, value) },
		func(buffer []byte) ([]byte, error) { return dataType.AppendBinary(t.context, buffer, value) })
	if err != nil {
		return value, buffer, err
	}
	return query.NewBlob(buffer[start:]), buffer, nil
}

// changesUniqueValue compares two results of decodeRow.
func (t *table) changesUniqueValue(oldValues, newValues []query.Value) bool {
	for index := range t.sources {
		if t.sources[index].isUnique && !change.IsSameValue(oldValues[index], newValues[index]) {
			return true
		}
	}
	return false
}
