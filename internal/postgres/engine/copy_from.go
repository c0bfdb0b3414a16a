package engine

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/analyze"
	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/copyformat"
	"quorate/internal/postgres/ddl"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/lower"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/staged"
)

// The parameters of COPY FROM are a chunk of whole rows, and 0 for the first chunk or else 1 plus the number of earlier
// rows. With query.LoadInsert, the rows are staged instead. One INSERT pulls them from copyRows, so an error knows its line.

// directColumnCount is the number of values that copyRows returns as they are. It packs any others into one more.
const directColumnCount = 63

var copyRows = builtin.AddRowsFunction(16100, "copy_rows", func(c *builtin.Call, _ []query.Value) (builtin.RowSource, error) {
	return c.Session.(*Executor).copySource.readRow, nil
})

func (e *Executor) describeCopy(statement *ast.CopyStmt) (*query.Description, error) {
	if _, err := copyformat.ParseOptions(statement); err != nil {
		return nil, err
	}
	if !statement.IsFrom {
		plan, err := e.compileCopyQuery(statement)
		if err != nil {
			return nil, err
		}
		return &query.Description{Columns: plan.columns, ReturnsRows: true}, nil
	}
	table, columns, err := e.resolveCopyColumns(statement)
	description := &query.Description{}
	for _, column := range columns {
		typed := ir.Typed{Type: e.names.scope.GetType(column.Type), Modifier: column.Modifier}
		description.Columns = append(description.Columns, describeColumn(ir.Column{Typed: typed, Name: column.Name, Table: table.OID, Number: column.Number}))
	}
	return description, err
}

func (e *Executor) resolveCopyColumns(statement *ast.CopyStmt) (table *catalog.Relation, columns []*catalog.Column, err error) {
	if table, err = e.resolveRelation(statement.Relation); err != nil {
		return nil, nil, err
	}
	switch {
	case table.Kind != catalog.KindTable:
		return nil, nil, query.NewSQLError(sqlstate.WrongObjectType, `cannot copy %s "%s", which is not a table`,
			map[bool]string{false: "from", true: "to"}[statement.IsFrom], table.Name)
	case table.IsSystem() && statement.IsFrom:
		return nil, nil, query.NewSQLError(sqlstate.InsufficientPrivilege, "permission denied for table %s", table.Name)
	case len(statement.Attlist) == 0:
		return table, slices.DeleteFunc(table.ListColumns(), func(column *catalog.Column) bool { return column.Generated != nil }), nil
	}
	for _, node := range statement.Attlist {
		name := node.GetString_().GetSval()
		switch column := table.FindColumn(name); {
		case column == nil:
			return nil, nil, query.NewSQLError(sqlstate.UndefinedColumn, `column "%s" of relation "%s" does not exist`, name, table.Name)
		case column.Generated != nil:
			return nil, nil, query.NewSQLError(sqlstate.InvalidColumnReference, `column "%s" is a generated column`, name).
				WithDetail("Generated columns cannot be used in COPY.")
		case slices.Contains(columns, column):
			return nil, nil, query.NewSQLError(sqlstate.DuplicateColumn, `column "%s" specified more than once`, name)
		default:
			columns = append(columns, column)
		}
	}
	return table, columns, nil
}

func checkForcedColumns(option string, set copyformat.ColumnSet, names []string) error {
	for _, name := range set.Names {
		if !slices.Contains(names, name) {
			return query.NewSQLError(sqlstate.InvalidColumnReference, `%s column "%s" not referenced by COPY`, option, name)
		}
	}
	return nil
}

func (e *Executor) runCopy(statement *ast.CopyStmt, results query.ResultWriter) (rowCount int64, err error) {
	options, err := copyformat.ParseOptions(statement)
	switch parameters := e.statement.Parameters; {
	case err != nil:
		return 0, err
	case !options.IsFrom:
		return e.runCopyTo(statement, options, results)
	case statement.WhereClause != nil || options.HasDefault:
		return 0, query.NewSQLError(sqlstate.FeatureNotSupported, "COPY FROM with WHERE or DEFAULT is not supported")
	case len(parameters) != 2 || parameters[1].Kind() != query.KindInteger:
		return 0, query.NewSQLError(sqlstate.FeatureNotSupported, "COPY FROM STDIN needs the COPY messages of PostgreSQL's protocol")
	}
	table, columns, err := e.resolveCopyColumns(statement)
	if err != nil {
		return 0, err
	}
	isRowByRow, err := e.needsRowCopy(table, columns)
	if err != nil {
		return 0, err
	}
	source := &copySource{executor: e, options: options, context: &e.environment.Context, table: table}
	if err := source.setColumns(columns); err != nil {
		return 0, err
	}
	if e.statement.Load.Action == query.LoadDescribe {
		return 0, e.writeCopyPlan(table, columns, isRowByRow, results)
	}
	if err := e.requestAccess(AccessRows, "COPY FROM"); err != nil {
		return 0, err
	}
	position := e.statement.Parameters[1].Integer()
	if source.lineNumber = max(position-1, 0); options.HasHeader {
		source.lineNumber++
	}
	if e.statement.Load.Action == query.LoadInsert {
		rowCount, err = e.openLoad(source, columns, isRowByRow)
	} else {
		err = source.startChunk(e.statement.Parameters[0].Bytes(), position == 0)
	}
	if err != nil {
		return 0, err
	}
	insertedCount, err := e.insertCopiedRows(source, columns, isRowByRow)
	if err == nil && e.statement.Load.Action == query.LoadExplain {
		return 0, staged.ErrTargetChanged
	}
	return rowCount + insertedCount, err
}

func (e *Executor) insertCopiedRows(source *copySource, columns []*catalog.Column, isRowByRow bool) (rowCount int64, err error) {
	table := source.table
	e.copySource = source
	defer func() { e.copySource = nil }()
	if isRowByRow {
		return e.copyRowByRow(table, columns)
	}
	if source.keys != nil {
		columns = append(slices.Clip(columns), source.keys.column)
	}
	sql, err := e.formatCopyInsert(table, columns)
	if err != nil {
		return 0, err
	}
	e.Violations.startWrite(len(listOwnKeys(table)) > 0)
	if rowCount, err = e.connection.RunStep(sql, nil, nil); err != nil {
		return 0, source.locateError(e.explainError(err))
	}
	return rowCount, e.checkImmediateKeys()
}

func (e *Executor) formatCopyInsert(table *catalog.Relation, copied []*catalog.Column) (string, error) {
	var numbers []int
	var values []string
	for _, column := range table.ListColumns() {
		var value string
		switch position := slices.Index(copied, column); {
		case column.Generated != nil:
			continue
		case position >= directColumnCount:
			value = fmt.Sprintf("(SELECT c%d FROM %s(source.c%d))", position-directColumnCount, builtin.WideRowsModule, directColumnCount)
		case position >= 0:
			value = "source.c" + strconv.Itoa(position)
		case column.Number == table.RowidColumn && column.Default == nil && column.Identity == "":
			return "", e.getViolations().NewNotNullError(table, column, nil)
		default:
			expression, err := analyze.AnalyzeColumnDefault(e.getAnalysisContext(), column)
			if err == nil {
				value, err = lower.LowerSchemaExpression(expression)
			}
			if err != nil {
				return "", err
			}
			if column.Number == table.RowidColumn { // SQLite would generate a rowid for NULL.
				value = "coalesce(" + value + ", 'null')"
			}
		}
		numbers, values = append(numbers, column.Number), append(values, value)
	}
	if len(numbers) == 0 {
		return "INSERT INTO " + table.GetSource() + " (rowid) SELECT NULL FROM " + copyRows.FormatCall(nil, nil), nil
	}
	return fmt.Sprintf("INSERT INTO %s (%s) SELECT %s FROM %s AS source",
		table.GetSource(), ddl.FormatColumns(numbers), strings.Join(values, ", "), copyRows.FormatCall(nil, nil)), nil
}
