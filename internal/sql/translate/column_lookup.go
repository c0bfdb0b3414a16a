package translate

import "quorate/internal/sql/types"

// FindColumnType returns the type of the column with the given name.
func (r *Relation) FindColumnType(name string) (_ types.Type, found bool) {
	if column := r.findField(name); column != nil {
		return column.Type, true
	}
	return types.Type{}, false
}
