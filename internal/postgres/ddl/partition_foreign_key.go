package ddl

import (
	"strings"

	"quorate/internal/postgres/catalog"
)

// SQLite cannot enforce a foreign key that only a partition has, because the parent stores the rows. Package engine
// checks the changed rows of both sides with these queries instead, so such a key can have no action.

func checkPartitionForeignKey(key *catalog.Constraint) {
	hasAction := func(action catalog.Action) bool {
		return action != catalog.ActionNone && action != catalog.ActionRestrict
	}
	refuseIf(hasAction(key.ForeignKey.OnUpdate) || hasAction(key.ForeignKey.OnDelete) || key.ForeignKey.IsMatchFull || key.IsNotValid,
		"a foreign key of a single partition with an action, MATCH FULL or NOT VALID")
}

// PartitionKeySearch holds the queries for a foreign key of a partition. Each returns the referencing values of one row.
type PartitionKeySearch struct {
	// OrphanSQL takes a rowid of the partitioned table, and finds it if it has no parent, whatever its partition.
	// ViolationSQL also requires the partition of the key.
	OrphanSQL, ViolationSQL string
	// ReferenceSQL takes the values of a key, and finds a row of the partition with them. DanglingSQL also requires
	// that it has no parent.
	ReferenceSQL, DanglingSQL string
	tableSQL                  string
}

// NewPartitionKeySearch takes a key whose table is a partition.
func (v Violations) NewPartitionKeySearch(key catalog.TableConstraint) (_ *PartitionKeySearch, err error) {
	defer recoverFailure(&err)
	var present, matches, equalities []string
	for index, number := range key.Columns {
		name := catalog.GetColumnStorageName(number)
		present, equalities = append(present, name+" IS NOT NULL"), append(equalities, name+" = ?")
		matches = append(matches, "parent."+catalog.GetColumnStorageName(key.ForeignKey.Columns[index])+" = child."+name)
	}
	selection := "SELECT " + FormatColumns(key.Columns) + " FROM " + v.Database.GetStorageTable(key.Table).GetSource() + " AS child WHERE "
	isOrphan := strings.Join(present, " AND ") + " AND NOT EXISTS (SELECT 1 FROM " + v.Database.FindRelationByOID(key.ForeignKey.Table).GetSource() +
		" AS parent WHERE " + strings.Join(matches, " AND ") + ")"
	isMember := " AND " + definitionWriter{v.Database, v.Values}.formatPredicate(&catalog.Index{Table: key.Table.OID}) // An index of the partition has this form.
	hasKey := strings.Join(equalities, " AND ")
	return &PartitionKeySearch{
		OrphanSQL: selection + "rowid = ? AND " + isOrphan, ViolationSQL: selection + "rowid = ? AND " + isOrphan + isMember,
		ReferenceSQL: selection + hasKey + isMember + " LIMIT 1", DanglingSQL: selection + hasKey + isMember + " AND " + isOrphan + " LIMIT 1",
		tableSQL: selection + isOrphan + isMember + " LIMIT 1",
	}, nil
}

func (v Violations) validatePartitionKey(queryRow QueryRow, key catalog.TableConstraint) error {
	search, err := v.NewPartitionKeySearch(key)
	if err != nil {
		return err
	}
	values, err := queryRow(search.tableSQL)
	if values == nil {
		return err
	}
	return v.NewMissingParentError(key, values)
}
