package ddl

import (
	"math"
	"strconv"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/analyze"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// sequenceOptions holds the options of a statement by name.
type sequenceOptions map[string]*ast.DefElem

func collectOptions(nodes []*ast.Node) sequenceOptions {
	options := sequenceOptions{}
	for _, node := range nodes {
		option := node.GetDefElem()
		if options[option.Defname] != nil {
			fail(sqlstate.SyntaxError, "conflicting or redundant options")
		}
		options[option.Defname] = option
	}
	return options
}

// getInteger returns current if the option is absent, and fallback if it has no value, as in NO MAXVALUE.
func (o sequenceOptions) getInteger(name string, current, fallback int64) int64 {
	switch {
	case o[name] == nil:
		return current
	case o[name].Arg == nil:
		return fallback
	}
	return checkResult(types.Int8.ParseText(&types.Context{}, []byte(getOptionText(o[name])))).Integer()
}

func getIntegerRange(oid catalog.OID) (least, greatest int64) {
	greatest = math.MaxInt64 >> (64 - 8*types.FindByOID(oid).Length)
	return -greatest - 1, greatest
}

// applyParameters changes s, which has only a type if isNew is set.
func (o sequenceOptions) applyParameters(s *catalog.Sequence, dataType catalog.OID, isNew bool) {
	formerLeast, formerGreatest := getIntegerRange(s.Type)
	least, greatest := getIntegerRange(dataType)
	if s.Type = dataType; isNew {
		s.Increment, s.CacheSize = 1, 1
	}
	if s.Increment = o.getInteger("increment", s.Increment, 1); s.Increment == 0 {
		fail(sqlstate.InvalidParameterValue, "INCREMENT must not be zero")
	}
	defaultMin, defaultMax := int64(1), greatest
	if s.Increment < 0 {
		defaultMin, defaultMax = least, -1
	}
	switch {
	case isNew:
		s.Min, s.Max = defaultMin, defaultMax
	case s.Max == formerGreatest:
		s.Max = greatest
	}
	if s.Min == formerLeast {
		s.Min = least
	}
	s.Min, s.Max = o.getInteger("minvalue", s.Min, defaultMin), o.getInteger("maxvalue", s.Max, defaultMax)
	if isNew {
		s.Start = map[bool]int64{true: s.Min, false: s.Max}[s.Increment > 0]
	}
	s.Start, s.CacheSize = o.getInteger("start", s.Start, 0), o.getInteger("cache", s.CacheSize, 1)
	if cycle := o["cycle"]; cycle != nil {
		s.Cycles = getOptionText(cycle) == "true"
	}
	switch typeName := types.FindByOID(dataType); {
	case s.Max < least || s.Max > greatest:
		fail(sqlstate.InvalidParameterValue, "MAXVALUE (%d) is out of range for sequence data type %s", s.Max, typeName)
	case s.Min < least || s.Min > greatest:
		fail(sqlstate.InvalidParameterValue, "MINVALUE (%d) is out of range for sequence data type %s", s.Min, typeName)
	case s.Min >= s.Max:
		fail(sqlstate.InvalidParameterValue, "MINVALUE (%d) must be less than MAXVALUE (%d)", s.Min, s.Max)
	case s.CacheSize <= 0:
		fail(sqlstate.InvalidParameterValue, "CACHE (%d) must be greater than zero", s.CacheSize)
	}
	checkSequenceValue(s, "START", s.Start)
}

func checkSequenceValue(s *catalog.Sequence, option string, value int64) {
	if value < s.Min {
		fail(sqlstate.InvalidParameterValue, "%s value (%d) cannot be less than MINVALUE (%d)", option, value, s.Min)
	} else if value > s.Max {
		fail(sqlstate.InvalidParameterValue, "%s value (%d) cannot be greater than MAXVALUE (%d)", option, value, s.Max)
	}
}

func (o sequenceOptions) resolveType(c *change, current catalog.OID) catalog.OID {
	if o["as"] == nil {
		return current
	}
	oid := checkResult(analyze.ResolveType(c.getContext(), o["as"].Arg.GetTypeName())).Type.OID
	if !isInteger(oid) {
		fail(sqlstate.InvalidParameterValue, "sequence type must be smallint, integer, or bigint")
	}
	return oid
}

// applyOwner implements OWNED BY for sequence, which is not in the catalog yet or is a clone.
func (o sequenceOptions) applyOwner(c *change, sequence *catalog.Relation) {
	if o["owned_by"] == nil {
		return
	}
	if isIdentitySequence(c, sequence) {
		fail(sqlstate.FeatureNotSupported, "cannot change ownership of identity sequence")
	}
	parts := listStrings(o["owned_by"].Arg.GetList().GetItems())
	if sequence.Sequence.Owner = (catalog.Reference{}); len(parts) == 1 {
		if parts[0] != "none" {
			fail(sqlstate.SyntaxError, "invalid OWNED BY option")
		}
		return
	}
	table := c.findRelation(newRangeVar(parts[:len(parts)-1]), false)
	if table.RowType == 0 {
		fail(sqlstate.WrongObjectType, `sequence cannot be owned by relation "%s"`, table.Name)
	} else if table.Schema != sequence.Schema {
		fail(sqlstate.ObjectNotInPrerequisiteState, "sequence must be in same schema as table it is linked to")
	}
	sequence.Sequence.Owner = catalog.Reference{OID: table.OID, Column: resolveColumn(table, parts[len(parts)-1]).Number}
}

func isIdentitySequence(c *change, sequence *catalog.Relation) bool {
	owner := sequence.Sequence.Owner
	return owner.OID != 0 && c.getRelation(owner.OID).GetColumn(owner.Column).IdentitySequence == sequence.OID
}

func addSequence(c *change, sequence *catalog.Relation, options sequenceOptions, dataType catalog.OID, owner catalog.Reference) {
	addColumn(sequence, "last_value", ir.NewTyped(types.Int8)).IsNotNull = true
	addColumn(sequence, "log_cnt", ir.NewTyped(types.Int8)).IsNotNull = true
	addColumn(sequence, "is_called", ir.NewTyped(types.Bool)).IsNotNull = true
	s := &catalog.Sequence{Type: dataType, Owner: owner}
	sequence.Sequence = s
	options.applyParameters(s, dataType, true)
	options.applyOwner(c, sequence)
	c.putObject(sequence)
	restartSequence(c, sequence, options.getInteger("restart", s.Start, s.Start))
}

func createSequence(c *change, statement *ast.CreateSeqStmt) string {
	if sequence := c.newRelation(statement.Sequence, catalog.KindSequence, statement.IfNotExists); sequence != nil {
		options := collectOptions(statement.Options)
		addSequence(c, sequence, options, options.resolveType(c, types.Int8.OID), catalog.Reference{})
	}
	return "CREATE SEQUENCE"
}

// createColumnSequence creates the sequence of a serial or identity column.
func createColumnSequence(c *change, oid catalog.OID, number int, nodes []*ast.Node) *catalog.Relation {
	table, options := c.getRelation(oid), collectOptions(nodes)
	column := table.GetColumn(number)
	checkIdentityType(column.Type)
	if options["as"] != nil {
		fail(sqlstate.SyntaxError, "conflicting or redundant options")
	}
	name := c.chooseRelationName(table, []string{column.Name}, "seq", false)
	if option := options["sequence_name"]; option != nil {
		qualified := newRangeVar(listStrings(option.Arg.GetList().GetItems()))
		if name = qualified.Relname; qualified.Schemaname != "" && c.resolveSchema(qualified.Schemaname).OID != table.Schema {
			fail(sqlstate.ObjectNotInPrerequisiteState, "sequence must be in same schema as table it is linked to")
		}
	}
	sequence := c.newRelationInSchema(table.Schema, name, catalog.KindSequence, false)
	sequence.IsUnlogged = table.IsUnlogged
	delete(options, "owned_by")
	addSequence(c, sequence, options, column.Type, catalog.Reference{OID: oid, Column: number})
	return sequence
}

func checkIdentityType(oid catalog.OID) {
	if !isInteger(oid) {
		fail(sqlstate.InvalidParameterValue, "identity column type must be smallint, integer, or bigint")
	}
}

func addIdentity(c *change, table catalog.OID, number int, clause *ast.Constraint) {
	sequence := createColumnSequence(c, table, number, clause.Options)
	c.editColumn(table, number, func(column *catalog.Column) {
		column.Identity, column.IdentitySequence = catalog.Identity(clause.GeneratedWhen), sequence.OID
	})
}

// restartSequence gives sequence a new row, which only the transaction sees until it commits.
func restartSequence(c *change, sequence *catalog.Relation, value int64) {
	checkSequenceValue(sequence.Sequence, "RESTART", value)
	if c.work.sequenceStarts[sequence.OID] = value; c.before.FindRelationByOID(sequence.OID) != nil {
		c.editRelation(sequence.OID, func(sequence *catalog.Relation) { sequence.Storage = c.editor.AllocateStorage() })
	}
}

// changeSequence keeps the row unless options has RESTART, so that concurrent transactions draw from one counter.
func changeSequence(c *change, oid catalog.OID, options sequenceOptions, dataType catalog.OID) {
	sequence := c.editRelation(oid, func(sequence *catalog.Relation) {
		options.applyParameters(sequence.Sequence, dataType, false)
		options.applyOwner(c, sequence)
	})
	if options["restart"] != nil {
		restartSequence(c, sequence, options.getInteger("restart", 0, sequence.Sequence.Start))
	} else if _, isNew := c.work.sequenceStarts[oid]; !isNew {
		sql := "SELECT last_value FROM " + catalog.SequenceTableName + " WHERE storage = " + strconv.FormatUint(uint64(sequence.Storage), 10)
		if row := checkResult(c.Storage.QueryRow(sql)); row != nil && row[0].Kind() == query.KindInteger {
			checkSequenceValue(sequence.Sequence, "RESTART", row[0].Integer())
		}
	}
}

func alterSequence(c *change, statement *ast.AlterSeqStmt) string {
	if sequence := checkKind(c.findRelation(statement.Sequence, statement.MissingOk), catalog.KindSequence); sequence != nil {
		options := collectOptions(statement.Options)
		changeSequence(c, sequence.OID, options, options.resolveType(c, sequence.Sequence.Type))
	}
	return "ALTER SEQUENCE"
}
