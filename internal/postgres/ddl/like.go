package ddl

import (
	"strconv"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/catalog"
	"quorate/internal/sql/sqlstate"
)

// The bits of TableLikeClause.Options.
const (
	likeComments    = 1 << 0
	likeConstraints = 1 << 2
	likeDefaults    = 1 << 3
	likeGenerated   = 1 << 4
	likeIdentity    = 1 << 5
	likeIndexes     = 1 << 6
)

func appendLikeColumns(c *change, table *catalog.Relation, like *ast.TableLikeClause) {
	source := c.resolvePermittedRelation(like.Relation, catalog.PrivilegeSelect)
	if source.RowType == 0 {
		fail(sqlstate.WrongObjectType, `relation "%s" is invalid in LIKE clause`, source.Name)
	}
	for _, original := range source.ListColumns() {
		column := addColumn(table, original.Name, c.getColumnType(original))
		if column.DimensionCount, column.Collation = original.DimensionCount, original.Collation; like.Options&likeComments != 0 {
			column.Comment = original.Comment
		}
	}
}

// copyLikeDefinitions relies on stored expressions naming the columns without their table.
func copyLikeDefinitions(c *change, oid catalog.OID, like *ast.TableLikeClause) {
	source := c.lookUpRelation(like.Relation, false)
	mapColumn := func(number int) int { return c.getRelation(oid).FindColumn(source.GetColumn(number).Name).Number }
	copyExpression := func(stored *catalog.Expression) *catalog.Expression {
		if stored == nil {
			return nil
		}
		return c.storeExpression(c.loadExpression(c.Scope.Database, c.getRelation(oid), stored))
	}
	for _, original := range source.ListColumns() {
		number := mapColumn(original.Number)
		switch {
		case original.Identity != "" && like.Options&likeIdentity != 0:
			parameters := *c.getRelation(original.IdentitySequence).Sequence
			start := &ast.DefElem{Defname: "start", Arg: &ast.Node{Node: &ast.Node_Float{Float: &ast.Float{Fval: strconv.FormatInt(max(parameters.Start, 1), 10)}}}}
			addIdentity(c, oid, number, &ast.Constraint{GeneratedWhen: string(original.Identity), Options: []*ast.Node{{Node: &ast.Node_DefElem{DefElem: start}}}})
			sequence := c.editRelation(c.getRelation(oid).GetColumn(number).IdentitySequence, func(sequence *catalog.Relation) {
				parameters.Owner = sequence.Sequence.Owner
				*sequence.Sequence = parameters
			})
			c.work.sequenceStarts[sequence.OID] = parameters.Start
		case original.Default != nil && like.Options&likeDefaults != 0, original.Generated != nil && like.Options&likeGenerated != 0:
			c.editColumn(oid, number, func(column *catalog.Column) {
				column.Default, column.Generated = original.Default, copyExpression(original.Generated)
				column.IsVirtual, column.DefaultOID = original.IsVirtual, c.Scope.AllocateOID()
			})
		}
	}
	for _, constraint := range source.Constraints {
		if constraint.Kind == catalog.ConstraintNotNull {
			addNotNull(c, oid, mapColumn(constraint.Columns[0]), constraint.Name)
		} else if constraint.Kind == catalog.ConstraintCheck && like.Options&likeConstraints != 0 {
			check := copyExpression(constraint.Check)
			storeConstraint(c, oid, catalog.Constraint{Name: constraint.Name, Kind: constraint.Kind, Check: check, Columns: listUsedColumns(check, oid)})
		}
	}
	if like.Options&likeIndexes == 0 {
		return
	}
	for _, original := range c.Scope.ListIndexes(source.OID) {
		index := original.Clone()
		definition := index.Index
		mapExpressions(index, func(_ catalog.OID, stored *catalog.Expression) *catalog.Expression { return copyExpression(stored) })
		for position, key := range definition.Keys {
			if key.Column != 0 {
				definition.Keys[position].Column, definition.Keys[position].Name = mapColumn(key.Column), source.GetColumn(key.Column).Name
			}
		}
		definition.Table, definition.IncludedColumns = oid, nil
		for _, number := range original.Index.IncludedColumns {
			definition.IncludedColumns = append(definition.IncludedColumns, mapColumn(number))
		}
		definition.Parent = 0
		if constraint := source.FindIndexConstraint(original.OID); constraint != nil {
			refuseIf(!constraint.IsKey(), "copying an exclusion constraint")
			checkSinglePrimaryKey(c.getRelation(oid), definition.IsPrimary)
			addKeyIndex(c, "", definition, index.Options)
			setDeferrability(c, oid, clause{Constraint: &ast.Constraint{Deferrable: constraint.IsDeferrable, Initdeferred: constraint.IsInitiallyDeferred}})
		} else {
			addIndex(c, "", definition, index.Options, "idx", false)
		}
	}
}
