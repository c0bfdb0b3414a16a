package rowchange

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"quorate/internal/query"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
)

// Column is a column of a Layout.
type Column struct {
	Name        string
	IsGenerated bool
	// affinity is what SQLite converts the value of a foreign key to before it searches this column.
	affinity affinity
}

// Layout describes the columns and the keys of a table.
type Layout struct {
	// Columns has the table's columns, followed by the rowid if that exists and is none of them.
	Columns []Column
	// RowKey holds the indexes in Columns that identify a row.
	RowKey []int
	// RowidColumn is the index of the rowid in Columns, or -1 in a table WITHOUT ROWID.
	RowidColumn int
	// UniqueKeys starts with the one of RowKey.
	UniqueKeys []UniqueKey
	// Hash differs between two layouts under which a change could have another meaning or need other locks.
	Hash uint64

	foreignKeys []foreignKey
	// hasUnlockedReference says that a foreign key is missing from foreignKeys, or has a generated column.
	hasUnlockedReference bool
}

// UniqueKey is the rowid or a unique index.
type UniqueKey struct {
	// Columns holds the index in Layout.Columns of each value. If the key is computed, it holds the inputs instead.
	Columns    []int
	collations []string
	// seed distinguishes the keys of all tables, whatever the order of their columns.
	seed uint64
	// computation is nil unless the index has an expression or a condition.
	computation *keyComputation
}

// IsComputed reports whether the index has an expression or a condition.
func (k *UniqueKey) IsComputed() bool { return k.computation != nil }

// foreignKey names for each value of parentKey the column that refers to it.
type foreignKey struct {
	parentTable *Table
	parent      *Layout
	parentKey   *UniqueKey
	columns     []int
}

// GetLayout returns the layout of table, which it reads on first use. It may be called by a Consumer.
func (r *Recorder) GetLayout(table *Table) (*Layout, error) {
	if table.isComplete {
		return table.layout, nil
	}
	err := r.conn.RunNested(func() error {
		if err := r.loadKeys(table); err != nil {
			return err
		}
		return r.loadForeignKeys(table)
	})
	if table.isComplete = err == nil; err != nil {
		return nil, err
	}
	return table.layout, nil
}

func (r *Recorder) forEachPragmaRow(pragma, argument string, visit func(row []query.Value)) error {
	return r.conn.ForEachRow("PRAGMA main."+pragma+"("+syntax.QuoteString(argument)+")", func(row []query.Value) error {
		visit(row)
		return nil
	})
}

type indexDescription struct {
	name                    string
	isPrimaryKey, isPartial bool
}

// loadKeys sets table.layout, without its foreign keys.
func (r *Recorder) loadKeys(table *Table) error {
	if table.layout != nil {
		return nil
	}
	layout, firstKeyColumn := &Layout{RowidColumn: -1}, -1
	var indexes []indexDescription
	err := r.forEachPragmaRow("table_xinfo", table.Name, func(row []query.Value) {
		layout.Columns = append(layout.Columns, Column{Name: string(row[1].Bytes()), IsGenerated: row[6].Integer() != 0, affinity: findAffinity(string(row[2].Bytes()))})
		if row[5].Integer() == 1 {
			firstKeyColumn = len(layout.Columns) - 1
		}
	})
	err = cmp.Or(err, r.forEachPragmaRow("index_list", table.Name, func(row []query.Value) {
		if row[2].Integer() != 0 {
			indexes = append(indexes, indexDescription{string(row[1].Bytes()), string(row[3].Bytes()) == "pk", row[4].Integer() != 0})
		}
	}))
	keyColumns, keyError := r.conn.GetKeyColumns(table.Name)
	if err = cmp.Or(err, keyError); err != nil {
		return err
	}
	// The order in SQLite's memory depends on its history.
	slices.SortFunc(indexes, func(left, right indexDescription) int { return strings.Compare(left.name, right.name) })
	if position := slices.IndexFunc(indexes, func(index indexDescription) bool { return index.isPrimaryKey }); position > 0 {
		indexes[0], indexes[position] = indexes[position], indexes[0]
	}
	if keyColumns == nil {
		if len(indexes) > 0 && indexes[0].isPrimaryKey { // Only a primary key without an index is the rowid.
			firstKeyColumn = -1
		}
		layout.addRowid(firstKeyColumn)
	}
	for _, index := range indexes {
		if err := r.addIndex(layout, table, index); err != nil {
			return err
		}
	}
	if len(layout.UniqueKeys) == 0 {
		return query.NewError(query.ClassInvalid, "table %q has no key", table.Name)
	}
	for index := range layout.UniqueKeys {
		layout.UniqueKeys[index].seed ^= table.NameHash
	}
	layout.RowKey, table.layout = layout.UniqueKeys[0].Columns, layout
	table.primaryKey = layout.findPrimaryKey(indexes, firstKeyColumn)
	return nil
}

func (l *Layout) findPrimaryKey(indexes []indexDescription, rowidAlias int) *UniqueKey {
	if len(indexes) > 0 && indexes[0].isPrimaryKey {
		return &l.UniqueKeys[len(l.UniqueKeys)-len(indexes)]
	}
	if rowidAlias >= 0 {
		return &l.UniqueKeys[0]
	}
	return nil
}

func (l *Layout) findColumn(name string) int {
	return slices.IndexFunc(l.Columns, func(column Column) bool { return sqlite.IsSameName(column.Name, name) })
}

// addRowid takes the column that is the rowid, or -1. The added column has no name if other columns hide all three.
func (l *Layout) addRowid(alias int) {
	if l.RowidColumn = alias; alias < 0 {
		names := slices.DeleteFunc([]string{"_rowid_", "rowid", "oid"}, func(name string) bool { return l.findColumn(name) >= 0 })
		l.RowidColumn, l.Columns = len(l.Columns), append(l.Columns, Column{Name: append(names, "")[0], affinity: affinityNumeric})
	}
	l.UniqueKeys = append(l.UniqueKeys, UniqueKey{Columns: []int{l.RowidColumn}, collations: []string{"BINARY"}})
}

func (r *Recorder) addIndex(layout *Layout, table *Table, index indexDescription) error {
	var key UniqueKey
	err := r.forEachPragmaRow("index_xinfo", index.name, func(row []query.Value) {
		if row[5].Integer() != 0 {
			key.Columns, key.collations = append(key.Columns, int(row[1].Integer())), append(key.collations, strings.ToUpper(string(row[4].Bytes())))
		}
	})
	if err == nil && (index.isPartial || slices.ContainsFunc(key.Columns, func(column int) bool { return column < 0 || layout.Columns[column].IsGenerated })) {
		key.seed = xxh3.HashString(index.name)
		err = r.prepareComputation(&key, layout, table, index.name)
	}
	layout.UniqueKeys = append(layout.UniqueKeys, key)
	return err
}

// loadForeignKeys omits a key without a parent, which SQLite refuses in any statement that could violate it.
func (r *Recorder) loadForeignKeys(table *Table) error {
	type reference struct {
		parent             string
		columns, toColumns []string
	}
	var references []reference
	layout := table.layout
	err := r.forEachPragmaRow("foreign_key_list", table.Name, func(row []query.Value) {
		if row[1].Integer() == 0 {
			references = append(references, reference{parent: string(row[2].Bytes())})
		}
		last := &references[len(references)-1]
		last.columns, last.toColumns = append(last.columns, string(row[3].Bytes())), append(last.toColumns, string(row[4].Bytes()))
	})
	layout.foreignKeys = nil
	for index := 0; index < len(references) && err == nil; index++ {
		var parent *Table
		if parent, err = r.FindTable(references[index].parent); parent != nil {
			if err = r.loadKeys(parent); err == nil {
				keyCount := len(layout.foreignKeys)
				layout.addForeignKey(parent, references[index].columns, references[index].toColumns)
				layout.hasUnlockedReference = layout.hasUnlockedReference || len(layout.foreignKeys) == keyCount ||
					slices.ContainsFunc(layout.foreignKeys[keyCount].columns, func(column int) bool { return layout.Columns[column].IsGenerated })
			}
		}
	}
	description := fmt.Appendf(nil, "%v %v", layout.Columns, references)
	for _, key := range layout.UniqueKeys {
		description = fmt.Append(description, key.Columns, key.collations, key.seed)
	}
	layout.Hash = xxh3.Hash(description)
	return err
}

// FindTable returns the table whose name differs from name at most in case, or nil.
func (r *Recorder) FindTable(name string) (*Table, error) {
	if isTable, err := r.conn.IsTable(name); !isTable {
		return nil, err
	}
	statement, err := r.conn.Prepare("SELECT * FROM main." + syntax.QuoteWithBackticks(name))
	if err != nil {
		return nil, err
	}
	defer statement.Close()
	return r.GetTable(statement.GetColumns()[0].Table), nil
}

// addForeignKey takes the names of the columns on both sides. Those of the parent are empty for its primary key.
func (l *Layout) addForeignKey(parent *Table, names, parentNames []string) {
	for index := range parent.layout.UniqueKeys {
		key := &parent.layout.UniqueKeys[index]
		if key.IsComputed() || len(key.Columns) != len(names) || parentNames[0] == "" && key != parent.primaryKey {
			continue
		}
		added := foreignKey{parentTable: parent, parent: parent.layout, parentKey: key}
		for position, column := range key.Columns {
			if parentNames[0] != "" {
				position = slices.IndexFunc(parentNames, func(name string) bool { return sqlite.IsSameName(name, parent.layout.Columns[column].Name) })
			}
			if position >= 0 {
				added.columns = append(added.columns, l.findColumn(names[position]))
			}
		}
		if len(added.columns) == len(names) {
			l.foreignKeys = append(l.foreignKeys, added)
		}
	}
}
