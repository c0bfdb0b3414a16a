package translate

import (
	"slices"
	"strconv"
	"strings"

	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
)

// checkReferencedTypes refuses a foreign key of the new column between a date and a timestamp. SQLite
// compares their text, which is never equal.
func (t *translator) checkReferencedTypes(column *field) {
	for _, key := range column.definition.References {
		if !t.isPostgreSQL || !column.Kind.HasDate() {
			return
		}
		parent := t.findRelation(key.Table.Unquote())
		if parent == nil || parent.table == nil {
			continue
		}
		names := key.Columns
		if names == nil {
			names = parent.listPrimaryKeyNames()
		}
		if key.Index >= len(names) {
			continue
		}
		if kind := parent.GetColumnType(names[key.Index]).Kind; kind.HasDate() && isTimestamp(kind) != isTimestamp(column.Kind) {
			panic(sqlstate.NewError(sqlstate.FeatureNotSupported, "column %.64q of type %s cannot refer to a key of type %s", column.name, column.Kind, kind).
				WithHint("Give both columns the same type."))
		}
	}
}

// getFullMatchKeys returns the foreign keys with MATCH FULL, which SQLite parses and ignores.
func (w writeTarget) getFullMatchKeys() [][]*syntax.ColumnDefinition {
	if w.relation.table == nil {
		return nil
	}
	if w.isUpdated {
		return slices.Concat(w.relation.table.FullMatchKeys, w.relation.cascadedFullMatchKeys)
	}
	return w.relation.table.FullMatchKeys
}

// requireFullMatches changes values, which are assigned to columns, to fail if only a part of such a key
// is NULL. getUnassigned returns the value of any other column.
func (t *translator) requireFullMatches(target writeTarget, columns []*field, values []operand, getUnassigned func(*field) operand) {
	for _, key := range target.getFullMatchKeys() {
		checkedIndex, nullTests := -1, make([]string, len(key))
		for keyIndex, definition := range key {
			column := target.table.findField(definition.Name.Unquote())
			var value operand
			if index := slices.Index(columns, column); index >= 0 {
				checkedIndex, value = index, values[index]
			} else {
				value = getUnassigned(column)
			}
			nullTests[keyIndex] = "(" + value.enclose() + " IS NULL)"
			t.addWork(len(value.sql))
		}
		if checkedIndex >= 0 {
			failure := newFailure(sqlstate.ForeignKeyViolation, "a MATCH FULL foreign key from or to table "+target.name+" cannot mix NULL and other values"+
				sqlstate.HintSeparator+"Set all of its columns to NULL, or none.")
			values[checkedIndex] = failWhen("("+strings.Join(nullTests, " + ")+") % "+strconv.Itoa(len(key)), failure, values[checkedIndex])
		}
	}
}

// refuseRowAssignment examines SET (columns) = value, whose elements may be visible only inside a subquery.
func (w writeTarget) refuseRowAssignment(columns []*field) {
	for _, key := range w.getFullMatchKeys() {
		if slices.ContainsFunc(columns, func(column *field) bool { return slices.Contains(key, column.definition) }) {
			panic(sqlstate.NewError(sqlstate.FeatureNotSupported, "a row value cannot be assigned to a MATCH FULL foreign key of table %.64q", w.name).
				WithHint("Assign each column separately."))
		}
	}
}
