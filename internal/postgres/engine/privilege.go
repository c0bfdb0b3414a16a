package engine

import (
	"errors"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/catalog"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// This file has the checks that package privilege cannot make on an analyzed statement.

// getLockPrivileges takes PostgreSQL's number of a mode of LOCK TABLE.
func getLockPrivileges(mode int32) catalog.Privileges {
	const accessShare, rowExclusive = 1, 3
	privileges := catalog.PrivilegeMaintain | catalog.PrivilegeUpdate | catalog.PrivilegeDelete | catalog.PrivilegeTruncate
	if mode <= accessShare {
		privileges |= catalog.PrivilegeSelect
	}
	if mode <= rowExclusive {
		privileges |= catalog.PrivilegeInsert
	}
	return privileges
}

// checkCopyTarget leaves the privileges of COPY TO to the check of its query.
func (e *Executor) checkCopyTarget(statement *ast.CopyStmt) error {
	actor := e.names.scope.Actor
	if statement.Relation == nil {
		return nil
	}
	table, columns, err := e.resolveCopyColumns(statement)
	if err != nil {
		return err
	}
	switch {
	case !statement.IsFrom && table.Partitioning != nil:
		return query.NewSQLError(sqlstate.WrongObjectType, `cannot copy from partitioned table "%s"`, table.Name).WithHint("Try the COPY (SELECT ...) TO variant.")
	case !statement.IsFrom:
		return nil
	case table.Materialization != nil:
		return query.NewSQLError(sqlstate.WrongObjectType, `cannot copy to materialized view "%s"`, table.Name)
	}
	var numbers []int
	for _, column := range columns {
		numbers = append(numbers, column.Number)
	}
	return actor.CheckColumnPrivilege(table, catalog.PrivilegeInsert, numbers...)
}

// checkSequencePrivilege lets a role that may write an identity column draw its values.
func (e *Executor) checkSequencePrivilege(sequence *catalog.Relation, privileges catalog.Privileges) error {
	scope, owner := &e.names.scope, sequence.Sequence.Owner
	if scope.Actor.HasPrivilege(sequence, privileges) {
		return nil
	}
	if table := scope.FindRelationByOID(owner.OID); table != nil && privileges == drawingPrivileges && table.GetColumn(owner.Column).IdentitySequence == sequence.OID &&
		scope.Actor.HasColumnPrivilege(table, catalog.PrivilegeInsert|catalog.PrivilegeUpdate) {
		return nil
	}
	return catalog.NewDenial(sequence)
}

// The privileges that permit nextval and currval.
const (
	drawingPrivileges      = catalog.PrivilegeUsage | catalog.PrivilegeUpdate
	currentValuePrivileges = catalog.PrivilegeUsage | catalog.PrivilegeSelect
)

// hideUnreadableValues removes the detail of a violated constraint, which shows a row, unless the role may read it.
func (e *Executor) hideUnreadableValues(err error) error {
	scope := e.names.scope
	failure, found := errors.AsType[*query.Error](err)
	if !found || failure.TableName == "" || failure.Detail == "" || !scope.Actor.IsRestricted() || scope.Database == nil {
		return err
	}
	table := scope.ResolveRelation(failure.SchemaName, failure.TableName)
	isReadable := table != nil && scope.Actor.HasPrivilege(table, catalog.PrivilegeSelect)
	if isReadable {
		if constraint := table.FindConstraint(failure.ConstraintName); constraint != nil && constraint.ForeignKey != nil {
			isReadable = scope.Actor.HasPrivilege(scope.FindRelationByOID(constraint.ForeignKey.Table), catalog.PrivilegeSelect)
		}
	}
	if isReadable {
		return err
	}
	hidden := *failure
	hidden.Detail = ""
	return &hidden
}
