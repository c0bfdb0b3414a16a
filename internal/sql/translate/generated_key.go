package translate

// RetiresKeysMarker starts a DELETE that must retire the highest key of its table, although that is untyped.
const RetiresKeysMarker = "/* quorate_retires_keys */ "

// GetReusableKey returns the name of an INTEGER PRIMARY KEY without AUTOINCREMENT, or "". SQLite
// generates the highest value of such a key again after it is deleted.
func (r *Relation) GetReusableKey() string {
	for index := range r.fields {
		if r.fields[index].isRowID && !r.table.HasAutoincrement {
			return r.fields[index].name
		}
	}
	return ""
}

// requestsGeneratedKey recognizes the keyword NULL for column, an INTEGER PRIMARY KEY that has no other source.
// SQLite's dialect has that in place of DEFAULT. A NULL from a parameter or a query is missing data instead.
func requestsGeneratedKey(value operand, column *field) bool {
	return value.isNull() && value.form == formUntyped && column.definition.Default == nil && !column.definition.IsInForeignKey
}

// HasAutoincrement reports whether r is a table with an AUTOINCREMENT key.
func (r *Relation) HasAutoincrement() bool { return r.table != nil && r.table.HasAutoincrement }
