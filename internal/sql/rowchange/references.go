package rowchange

import (
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/rowlock"
	"quorate/internal/sql/syntax"
)

// Reference is a foreign key of a table whose rows have not passed the Recorder.
type Reference struct {
	Parent *Table
	// SelectSQL returns the values of the foreign key in each row.
	SelectSQL string
	key       foreignKey
}

// ListReferences returns the foreign keys of table.
func (r *Recorder) ListReferences(table *Table) (references []Reference, _ error) {
	layout, err := r.GetLayout(table)
	if err != nil {
		return nil, err
	}
	for _, key := range layout.foreignKeys {
		var names []string
		for _, column := range key.columns {
			names = append(names, syntax.QuoteWithBackticks(layout.Columns[column].Name))
		}
		references = append(references, Reference{
			Parent: key.parentTable, SelectSQL: "SELECT " + strings.Join(names, ", ") + " FROM " + syntax.QuoteIdentifier(table.Name), key: key,
		})
	}
	return references, nil
}

// GetLockKey returns what Recorder.VisitParentValues would for a row of SelectSQL.
func (r *Reference) GetLockKey(row []query.Value) (_ rowlock.Key, hasValue bool) {
	return r.key.getLockKey(func(position int) query.Value { return row[position] })
}

func (k *foreignKey) getLockKey(getValue func(position int) query.Value) (_ rowlock.Key, hasValue bool) {
	hash, hasValue := k.parentKey.hashValues(func(position int) query.Value {
		return k.parent.Columns[k.parentKey.Columns[position]].affinity.convertValue(getValue(position))
	})
	return rowlock.Key(hash), hasValue
}
