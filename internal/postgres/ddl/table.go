package ddl

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"
	"google.golang.org/protobuf/proto"

	"quorate/internal/postgres/analyze"
	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/deparse"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/scan"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

const maxColumnCount = 1600

// SystemColumnNames holds the names of the columns with the numbers -6 to -1.
var SystemColumnNames = []string{"tableoid", "cmax", "xmax", "cmin", "xmin", "ctid"}

var serialTypes = map[string]*types.Type{
	"smallserial": types.Int2, "serial2": types.Int2, "serial": types.Int4, "serial4": types.Int4, "bigserial": types.Int8, "serial8": types.Int8,
}

func checkAccessMethod(name string) {
	refuseIf(name != "" && name != "heap", "table access method "+name)
}

func createTable(c *change, statement *ast.CreateStmt) string {
	refuseIf(statement.OfTypename != nil, "CREATE TABLE OF")
	table := c.newRelation(statement.Relation, catalog.KindTable, statement.IfNotExists)
	if table == nil {
		return "CREATE TABLE"
	}
	setCommitAction(c, table, statement.Oncommit)
	checkTablespace(statement.Tablespacename)
	checkAccessMethod(statement.AccessMethod)
	table.Options = applyStorageOptions(nil, statement.Options, false)

	if statement.Partbound != nil {
		createPartition(c, table, statement)
		return "CREATE TABLE"
	} else if statement.Partspec != nil && statement.InhRelations != nil {
		fail(sqlstate.InvalidObjectDefinition, "cannot create partitioned table as inheritance child")
	}
	inheritColumns(c, table, statement.InhRelations)
	var clauses []clause
	var likeClauses []*ast.TableLikeClause
	for _, element := range statement.TableElts {
		switch element := element.GetNode().(type) {
		case *ast.Node_ColumnDef:
			if inherited := table.FindColumn(element.ColumnDef.Colname); inherited != nil && inherited.IsInherited {
				clauses = append(clauses, mergeColumn(c, table, element.ColumnDef)...)
			} else {
				clauses = append(clauses, appendColumn(c, table, element.ColumnDef)...)
			}
		case *ast.Node_Constraint:
			clauses = append(clauses, clause{Constraint: element.Constraint})
		case *ast.Node_TableLikeClause:
			likeClauses = append(likeClauses, element.TableLikeClause)
			appendLikeColumns(c, table, element.TableLikeClause)
		}
	}
	c.putObject(table)
	applyClauses(c, table.OID, clauses)
	for _, like := range likeClauses {
		copyLikeDefinitions(c, table.OID, like)
	}
	if inheritConstraints(c, table.OID); statement.Partspec != nil {
		setPartitioning(c, table.OID, statement.Partspec)
	}
	return "CREATE TABLE"
}

// addColumn appends a column without constraints to table, which is not in the catalog yet or is a clone.
func addColumn(table *catalog.Relation, name string, typed ir.Typed) *catalog.Column {
	switch {
	case len(table.Columns) == maxColumnCount:
		fail(sqlstate.TooManyColumns, "tables can have at most %d columns", maxColumnCount)
	case table.FindColumn(name) != nil:
		fail(sqlstate.DuplicateColumn, `column "%s" specified more than once`, name)
	case table.Kind == catalog.KindTable && slices.Contains(SystemColumnNames, name):
		fail(sqlstate.DuplicateColumn, `column name "%s" conflicts with a system column name`, name)
	}
	table.Columns = append(table.Columns, catalog.Column{Number: len(table.Columns) + 1, Name: name})
	column := table.GetColumn(len(table.Columns))
	setColumnType(table, column, typed)
	return column
}

func setColumnType(table *catalog.Relation, column *catalog.Column, typed ir.Typed) {
	element := typed.Type
	if element.Element != nil {
		element = element.Element
	}
	if element.Kind == types.KindPseudo || element == types.Unknown {
		fail(sqlstate.InvalidTableDefinition, `column "%s" has pseudo-type %s`, column.Name, typed.Type)
	}
	if !typed.Type.IsSupported() {
		checkError(typed.Type.NewUnsupportedError())
	}
	refuseIf(typed.Type != element && element.Base != nil && table.Kind == catalog.KindTable, "a column of an array of a domain")
	column.Type, column.Modifier, column.DimensionCount = typed.Type.OID, typed.Modifier, 0
	if typed.Type != element {
		column.DimensionCount = 1
	}
}

// resolveCollation returns 0 for no name and for the default collation.
func resolveCollation(c *change, dataType *types.Type, name []*ast.Node) catalog.OID {
	if len(name) == 0 {
		return 0
	}
	if dataType.CollationOID == 0 {
		fail(sqlstate.DatatypeMismatch, "collations are not supported by type %s", dataType)
	}
	collation := name[len(name)-1].GetString_().GetSval()
	oid := c.Scope.FindCollation(collation)
	if oid == 0 {
		oid = c.Scope.AddCollation(collation)
	}
	if refuseIf(oid == 0, `collation "`+collation+`"`); oid == dataType.CollationOID {
		return 0
	}
	return oid
}

// clause is a constraint, a default or a generation clause. column is 0 for a table constraint.
type clause struct {
	*ast.Constraint
	column int
	// isSerial marks the default of a serial column.
	isSerial bool
}

// appendColumn is addColumn for a definition, whose clauses it returns.
func appendColumn(c *change, table *catalog.Relation, definition *ast.ColumnDef) (clauses []clause) {
	refuseIf(len(definition.Fdwoptions) > 0, "OPTIONS of a column")
	name := definition.TypeName
	var typed ir.Typed
	var serialType *types.Type
	if len(name.Names) == 1 {
		serialType = serialTypes[name.Names[0].GetString_().GetSval()]
	}
	switch {
	case name.Setof:
		fail(sqlstate.InvalidTableDefinition, `column "%s" cannot be declared SETOF`, definition.Colname)
	case serialType == nil:
		typed = checkResult(analyze.ResolveType(c.getContext(), name))
	case len(name.ArrayBounds) > 0:
		fail(sqlstate.FeatureNotSupported, "array of serial is not implemented")
	case len(name.Typmods) > 0:
		fail(sqlstate.SyntaxError, `type modifier is not allowed for type "%s"`, serialType)
	default:
		typed = ir.NewTyped(serialType)
	}
	column := addColumn(table, definition.Colname, typed)
	column.DimensionCount, column.Collation = len(name.ArrayBounds), resolveCollation(c, typed.Type, definition.CollClause.GetCollname())
	for _, node := range definition.Constraints {
		if constraint := node.GetConstraint(); constraint.Contype >= ast.ConstrType_CONSTR_ATTR_DEFERRABLE {
			applyAttribute(clauses, constraint.Contype)
		} else {
			clauses = append(clauses, clause{Constraint: proto.CloneOf(constraint), column: column.Number})
		}
	}
	if serialType != nil {
		clauses = append(clauses, clause{Constraint: &ast.Constraint{Contype: ast.ConstrType_CONSTR_DEFAULT}, column: column.Number, isSerial: true})
	}
	return append(clauses, checkColumnClauses(table, column, clauses)...)
}

// applyAttribute applies DEFERRABLE or a similar keyword to the last of clauses.
func applyAttribute(clauses []clause, attribute ast.ConstrType) {
	refuseIf(attribute == ast.ConstrType_CONSTR_ATTR_NOT_ENFORCED, "NOT ENFORCED")
	if attribute == ast.ConstrType_CONSTR_ATTR_ENFORCED {
		return
	}
	if len(clauses) == 0 || clauses[len(clauses)-1].Contype < ast.ConstrType_CONSTR_PRIMARY {
		fail(sqlstate.SyntaxError, "misplaced DEFERRABLE clause")
	}
	last := clauses[len(clauses)-1]
	last.Initdeferred = last.Initdeferred || attribute == ast.ConstrType_CONSTR_ATTR_DEFERRED
	last.Deferrable = last.Deferrable || last.Initdeferred || attribute == ast.ConstrType_CONSTR_ATTR_DEFERRABLE
}

// checkColumnClauses refuses conflicting clauses, and returns the NOT NULL that serial and identity imply.
func checkColumnClauses(table *catalog.Relation, column *catalog.Column, clauses []clause) (implied []clause) {
	counts, impliesNotNull := map[ast.ConstrType]int{}, false
	for _, clause := range clauses {
		counts[clause.Contype]++
		impliesNotNull = impliesNotNull || clause.isSerial || clause.Contype == ast.ConstrType_CONSTR_IDENTITY
	}
	problem := ""
	switch {
	case counts[ast.ConstrType_CONSTR_DEFAULT] > 1:
		problem = "multiple default values specified"
	case counts[ast.ConstrType_CONSTR_DEFAULT]+counts[ast.ConstrType_CONSTR_IDENTITY]+counts[ast.ConstrType_CONSTR_GENERATED] > 1:
		problem = "more than one of default, identity and generation expression specified"
	case counts[ast.ConstrType_CONSTR_NULL] > 0 && (impliesNotNull || counts[ast.ConstrType_CONSTR_NOTNULL]+counts[ast.ConstrType_CONSTR_PRIMARY] > 0):
		problem = "conflicting NULL/NOT NULL declarations"
	case impliesNotNull:
		return []clause{{Constraint: &ast.Constraint{Contype: ast.ConstrType_CONSTR_NOTNULL}, column: column.Number}}
	default:
		return nil
	}
	fail(sqlstate.SyntaxError, `%s for column "%s" of table "%s"`, problem, column.Name, table.Name)
	return nil
}

// clauseOrder is the order in which PostgreSQL creates the objects of clauses. It decides their names.
var clauseOrder = []ast.ConstrType{
	ast.ConstrType_CONSTR_NULL, ast.ConstrType_CONSTR_IDENTITY, ast.ConstrType_CONSTR_DEFAULT, ast.ConstrType_CONSTR_GENERATED,
	ast.ConstrType_CONSTR_CHECK, ast.ConstrType_CONSTR_NOTNULL, ast.ConstrType_CONSTR_PRIMARY, ast.ConstrType_CONSTR_UNIQUE,
	ast.ConstrType_CONSTR_EXCLUSION, ast.ConstrType_CONSTR_FOREIGN,
}

func applyClauses(c *change, table catalog.OID, clauses []clause) {
	slices.SortStableFunc(clauses, func(left, right clause) int {
		return slices.Index(clauseOrder, left.Contype) - slices.Index(clauseOrder, right.Contype)
	})
	for _, clause := range clauses {
		switch {
		case clause.isSerial:
			sequence := createColumnSequence(c, table, clause.column, nil)
			setSequenceDefault(c, table, clause.column, sequence)
		case clause.Contype == ast.ConstrType_CONSTR_NULL:
		case clause.Contype == ast.ConstrType_CONSTR_DEFAULT:
			setDefault(c, table, clause.column, c.analyzeExpression(nil, clause.RawExpr, clauseDefault))
		case clause.Contype == ast.ConstrType_CONSTR_IDENTITY:
			addIdentity(c, table, clause.column, clause.Constraint)
		case clause.Contype == ast.ConstrType_CONSTR_GENERATED:
			setGenerated(c, table, clause.column, clause.RawExpr)
			c.editColumn(table, clause.column, func(column *catalog.Column) { column.IsVirtual = clause.GeneratedKind == "v" })
		default:
			addConstraint(c, table, clause)
		}
	}
	checkGeneratedColumns(c.getRelation(table))
}

// setDefault removes the default if expression is nil or the null constant.
func setDefault(c *change, table catalog.OID, number int, expression ir.Expr) {
	c.editColumn(table, number, func(column *catalog.Column) {
		column.Default, column.DefaultOID = nil, 0
		if expression == nil {
			return
		}
		expression = c.coerceToColumn(expression, column)
		if constant, isConstant := expression.(*ir.Const); !isConstant || !constant.IsNull() {
			column.Default, column.DefaultOID = c.storeExpression(expression), c.Scope.AllocateOID()
		}
	})
}

func setSequenceDefault(c *change, table catalog.OID, number int, sequence *catalog.Relation) {
	name := deparse.QuoteLiteral(c.Scope.QualifyName(sequence.Schema, sequence.Name))
	c.editColumn(table, number, func(column *catalog.Column) {
		column.Default = &catalog.Expression{SQL: "nextval(" + name + "::regclass)", References: []catalog.Reference{{OID: sequence.OID}}}
		column.DefaultOID = c.Scope.AllocateOID()
	})
}

func setGenerated(c *change, table catalog.OID, number int, node *ast.Node) {
	expression := c.analyzeExpression(c.getRelation(table), node, clauseGenerated)
	if exceedsVolatility(expression, builtin.Immutable) {
		fail(sqlstate.InvalidObjectDefinition, "generation expression is not immutable")
	}
	c.editColumn(table, number, func(column *catalog.Column) {
		column.Generated, column.DefaultOID = c.storeExpression(c.coerceToColumn(expression, column)), c.Scope.AllocateOID()
	})
}

func checkGeneratedColumns(table *catalog.Relation) {
	for _, column := range table.ListColumns() {
		if column.Generated == nil {
			continue
		}
		for _, number := range listUsedColumns(column.Generated, table.OID) {
			if used := table.GetColumn(number); used.Generated != nil {
				checkError(query.NewSQLError(sqlstate.InvalidObjectDefinition, `cannot use generated column "%s" in column generation expression`, used.Name).
					WithDetail("A generated column cannot reference another generated column."))
			}
		}
	}
}

func selectInto(c *change, node *ast.Node) string {
	node = proto.CloneOf(node)
	first := node.GetSelectStmt()
	for first.Larg != nil {
		first = first.Larg
	}
	statement := &ast.CreateTableAsStmt{Query: node, Into: first.IntoClause, Objtype: ast.ObjectType_OBJECT_TABLE}
	first.IntoClause = nil
	return createTableAs(c, statement)
}

func createTableAs(c *change, statement *ast.CreateTableAsStmt) string {
	refuseIf(statement.Query.GetSelectStmt() == nil, "CREATE TABLE AS EXECUTE")
	into, tag := statement.Into, "CREATE TABLE AS"
	if statement.Objtype == ast.ObjectType_OBJECT_MATVIEW {
		tag = "CREATE MATERIALIZED VIEW"
	}
	table := c.newRelation(into.Rel, catalog.KindTable, statement.IfNotExists)
	if table == nil {
		return tag
	}
	setCommitAction(c, table, into.OnCommit)
	checkTablespace(into.TableSpaceName)
	checkAccessMethod(into.AccessMethod)
	table.Options = applyStorageOptions(nil, into.Options, false)
	source := checkResult(analyze.AnalyzeStatement(c.getContext(), statement.Query))
	addQueryColumns(table, source.Query, listStrings(into.ColNames))
	if statement.Objtype == ast.ObjectType_OBJECT_MATVIEW {
		setMaterialization(c, table, source, into.SkipData)
	}
	hidden := c.Scope.ResolveRelation("", table.Name)
	if c.putObject(table); into.SkipData {
		return tag
	}
	if hidden != nil && c.Scope.IsRelationVisible(table) { // The query must keep its meaning.
		statement = &ast.CreateTableAsStmt{Query: checkResult(scan.Parse(checkResult(c.getPrinter().FormatQuery(source.Query, nil)).SQL))}
	}
	c.setInsert(table, statement.Query)
	return "SELECT"
}

// setInsert has the rows of the query source inserted into table.
func (c *change) setInsert(table *catalog.Relation, source *ast.Node) {
	target := newRangeVar([]string{c.Scope.FindSchemaByOID(table.Schema).Name, table.Name})
	c.result.Insert = &ast.Node{Node: &ast.Node_InsertStmt{InsertStmt: &ast.InsertStmt{
		Relation: target, SelectStmt: source, Override: ast.OverridingKind_OVERRIDING_NOT_SET,
	}}}
	c.result.InsertTarget = table.OID
}

func addQueryColumns(relation *catalog.Relation, source *ir.Query, names []string) {
	if len(names) > len(source.Columns) {
		fail(sqlstate.SyntaxError, "too many column names were specified")
	}
	for index, column := range source.Columns {
		if index < len(names) {
			column.Name = names[index]
		}
		refuseIf(relation.Kind == catalog.KindTable && analyze.HasLinguisticCollation(source, index), "storing a query's column whose collation is not C")
		addColumn(relation, column.Name, column.Typed)
	}
}
