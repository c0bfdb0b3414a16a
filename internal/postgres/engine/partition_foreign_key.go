package engine

import (
	"slices"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ddl"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/rowchange"
)

// This file enforces the foreign keys of single partitions. It takes no locks: the commit of a transaction at read
// committed checks its rows again, and fails with 40001 if a concurrent write has caused a violation.

// removedKey is a referenced key that a statement has deleted or changed.
type removedKey struct {
	constraint catalog.OID
	action     catalog.Action
	packed     []byte
}

func (c *conflictRecorder) recordRemovedKeys(keys []catalog.TableConstraint, change *rowchange.Change) {
	selectKey := func(side rowchange.Side, key catalog.TableConstraint) []byte {
		values := make([]query.Value, len(key.ForeignKey.Columns))
		for index, number := range key.ForeignKey.Columns {
			values[index] = change.GetValue(side, number-1)
		}
		return types.AppendRow(nil, values)
	}
	for _, key := range keys {
		if former := selectKey(rowchange.Old, key); !change.HasSide(rowchange.New) {
			c.removedKeys = append(c.removedKeys, removedKey{key.OID, key.ForeignKey.OnDelete, former})
		} else if string(former) != string(selectKey(rowchange.New, key)) {
			c.removedKeys = append(c.removedKeys, removedKey{key.OID, key.ForeignKey.OnUpdate, former})
		}
	}
}

func (e *Executor) getPartitionKeySearch(key catalog.TableConstraint) (search *ddl.PartitionKeySearch, err error) {
	c := &e.Violations.conflicts
	if search = c.partitionKeySearches[key.OID]; search == nil {
		if search, err = e.getViolations().NewPartitionKeySearch(key); err != nil {
			return nil, err
		}
		if c.partitionKeySearches == nil {
			c.partitionKeySearches = map[catalog.OID]*ddl.PartitionKeySearch{}
		}
		c.partitionKeySearches[key.OID] = search
	}
	return search, nil
}

// findPartitionKeyViolation checks a referencing row, or the removal of a key if there is one.
func (e *Executor) findPartitionKeyViolation(key catalog.TableConstraint, suspect deferredConflict) (*query.Error, error) {
	search, err := e.getPartitionKeySearch(key)
	if err != nil {
		return nil, err
	}
	if suspect.removal.packed == nil {
		values, err := e.QueryRow(search.ViolationSQL, query.NewInteger(suspect.rowid))
		if values == nil {
			return nil, err
		}
		return e.getViolations().NewMissingParentError(key, values), nil
	}
	values, _ := types.CutRow(nil, suspect.removal.packed)
	sql := search.DanglingSQL
	if suspect.removal.action == catalog.ActionRestrict {
		sql = search.ReferenceSQL
	}
	if child, err := e.QueryRow(sql, values...); child == nil {
		return nil, err
	}
	return e.getViolations().NewReferencedKeyError(key, values, suspect.removal.action), nil
}

// checkReferencingRows looks for the parent of a row only once for all partitions that have the same key.
func (e *Executor) checkReferencingRows(table *catalog.Relation, rowids []int64, isApplication bool) error {
	orphansBySQL := map[string][]int64{}
	for _, key := range e.names.scope.ListPartitionKeys(table.OID) {
		search, err := e.getPartitionKeySearch(key)
		if err != nil {
			return err
		}
		orphans, isKnown := orphansBySQL[search.OrphanSQL]
		for index := 0; !isKnown && index < len(rowids); index++ {
			if row, err := e.QueryRow(search.OrphanSQL, query.NewInteger(rowids[index])); err != nil {
				return err
			} else if row != nil {
				orphans = append(orphans, rowids[index])
			}
		}
		orphansBySQL[search.OrphanSQL] = orphans
		for _, rowid := range orphans {
			if err := e.checkSuspect(key, deferredConflict{constraint: key.OID, rowid: rowid}, isApplication); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *Executor) checkRemovedKeys(isApplication bool) error {
	removals := e.Violations.conflicts.removedKeys
	e.Violations.conflicts.removedKeys = nil
	slices.SortStableFunc(removals, func(left, right removedKey) int { return int(left.constraint) - int(right.constraint) }) // Each query is then compiled once.
	for _, removal := range removals {
		if key := e.names.scope.FindConstraintByOID(removal.constraint); key.Constraint != nil {
			if err := e.checkSuspect(key, deferredConflict{constraint: key.OID, removal: removal}, isApplication); err != nil {
				return err
			}
		}
	}
	return nil
}
