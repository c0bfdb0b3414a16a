package engine

import (
	"errors"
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
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// COPY FROM runs once for each chunk of whole rows. Its parameters are the chunk, and 0 for the first chunk or else 1
// plus the number of earlier rows. One INSERT pulls the rows from copyRows, so an error knows its line.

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
	var sql string
	isRowByRow, err := e.needsRowCopy(table, columns)
	if err == nil && !isRowByRow {
		sql, err = e.formatCopyInsert(table, columns)
	}
	if err == nil {
		err = e.requestAccess(AccessRows, "COPY FROM")
	}
	if err != nil {
		return 0, err
	}
	e.copySource = &copySource{executor: e, options: options, table: table}
	defer func() { e.copySource = nil }()
	if err = e.copySource.open(columns, e.statement.Parameters[0].Bytes(), e.statement.Parameters[1].Integer()); err != nil {
		return 0, err
	}
	if isRowByRow {
		return e.copyRowByRow(table, columns)
	}
	e.Violations.startWrite(len(listOwnKeys(table)) > 0)
	if rowCount, err = e.connection.RunStep(sql, nil, nil); err != nil {
		return 0, e.explainError(err)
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

// copySource converts the rows of one chunk.
type copySource struct {
	executor *Executor
	options  *copyformat.Options
	table    *catalog.Relation
	columns  []copyColumn
	reader   *copyformat.Reader
	// lineNumber is that of the last row. hasEnded says that no row remains.
	lineNumber int64
	hasEnded   bool
	row        []query.Value
	packed     []byte
}

type copyColumn struct {
	*catalog.Column
	dataType                  *types.Type
	forcesNull, forcesNotNull bool
}

func (s *copySource) open(columns []*catalog.Column, chunk []byte, position int64) (err error) {
	var names []string
	for _, column := range columns {
		names = append(names, column.Name)
		s.columns = append(s.columns, copyColumn{
			column, s.executor.names.scope.GetType(column.Type), s.options.ForceNull.HasColumn(column.Name), s.options.ForceNotNull.HasColumn(column.Name),
		})
	}
	if err = errors.Join(checkForcedColumns("FORCE_NULL", s.options.ForceNull, names), checkForcedColumns("FORCE_NOT_NULL", s.options.ForceNotNull, names)); err != nil {
		return err
	}
	if s.lineNumber = max(position-1, 0); s.options.HasHeader {
		s.lineNumber++
	}
	if s.reader, err = s.options.NewReader(chunk, position == 0); err != nil || position > 0 || !s.options.HasHeader {
		return err
	}
	header, found, err := s.reader.ReadRow()
	if !s.options.MatchesHeader || !found || err != nil {
		return nil // A header that is only skipped may be malformed.
	}
	if len(header) != len(names) {
		return s.addContext(query.NewSQLError(sqlstate.BadCopyFileFormat, "wrong number of fields in header line: got %d, expected %d", len(header), len(names)), "")
	}
	for index, name := range names {
		if string(header[index].Data) != name {
			return s.addContext(query.NewSQLError(sqlstate.BadCopyFileFormat,
				`column name mismatch in header line field %d: got "%s", expected "%s"`, index+1, abbreviate(header[index].Data), name), "")
		}
	}
	return nil
}

func abbreviate(text []byte) string {
	const maxBytes = 100
	if len(text) > maxBytes {
		return strings.ToValidUTF8(string(text[:maxBytes]), "") + "..."
	}
	return strings.ToValidUTF8(string(text), "?")
}

// describeLine returns the context of an error at the last row.
func (s *copySource) describeLine() string {
	if s.hasEnded {
		return ""
	}
	return fmt.Sprintf("COPY %s, line %d", s.table.Name, s.lineNumber)
}

// addContext names the line, and quotes it unless suffix is set.
func (s *copySource) addContext(err error, suffix string) error {
	failure, found := errors.AsType[*query.Error](err)
	if !found {
		return err
	}
	if suffix == "" && s.reader.Line != nil {
		suffix = `: "` + strings.ReplaceAll(abbreviate(s.reader.Line), "\x00", "?") + `"`
	}
	located := *failure
	located.Context = s.describeLine() + suffix
	return &located
}

// readRow implements builtin.RowSource.
func (s *copySource) readRow() ([]query.Value, error) {
	s.lineNumber++
	fields, found, err := s.reader.ReadRow()
	if len(s.columns) == 0 && len(s.reader.Line) == 0 {
		fields = nil
	}
	switch {
	case err != nil:
	case !found:
		s.hasEnded = true
		return nil, nil
	case len(fields) != len(s.columns) && s.options.Format == copyformat.Binary:
		err = query.NewSQLError(sqlstate.BadCopyFileFormat, "row field count is %d, expected %d", len(fields), len(s.columns))
	case len(fields) > len(s.columns):
		err = query.NewSQLError(sqlstate.BadCopyFileFormat, "extra data after last expected column")
	}
	if err != nil {
		return nil, s.addContext(err, "")
	}
	s.row = s.row[:0]
	for index := range s.columns {
		column := &s.columns[index]
		if index == len(fields) {
			return nil, s.addContext(query.NewSQLError(sqlstate.BadCopyFileFormat, `missing data for column "%s"`, column.Name), "")
		}
		value, err := s.convertField(column, &fields[index])
		if err == nil && column.dataType.Base != nil {
			err = s.executor.checkDomain(column.Type, value)
		}
		if err != nil && s.options.Format == copyformat.Binary {
			return nil, s.addContext(err, ", column "+column.Name)
		} else if err != nil {
			return nil, s.addContext(err, fmt.Sprintf(`, column %s: "%s"`, column.Name, strings.ReplaceAll(abbreviate(fields[index].Data), "\x00", "?")))
		}
		if value.Kind() == query.KindNull && column.Number == s.table.RowidColumn { // SQLite would generate a rowid.
			return nil, s.addContext(s.executor.getViolations().NewNotNullError(s.table, column.Column, nil), "")
		}
		s.row = append(s.row, value)
	}
	if len(s.row) > directColumnCount {
		s.packed = types.AppendRow(s.packed[:0], s.row[directColumnCount:])
		s.row = append(s.row[:directColumnCount], query.NewBlob(s.packed))
	}
	if len(s.row) == 0 {
		s.row = append(s.row, query.Value{})
	}
	return s.row, nil
}

func (s *copySource) convertField(column *copyColumn, field *copyformat.Field) (value query.Value, err error) {
	context, dataType, modifier := &s.executor.environment.Context, column.dataType, column.Modifier
	if dataType.Base != nil {
		dataType, modifier = dataType.Base, dataType.BaseModifier
	}
	switch {
	case field.IsNull && !column.forcesNotNull, field.IsQuoted && column.forcesNull && string(field.Data) == s.options.Null:
		return query.Value{}, nil
	case s.options.Format == copyformat.Binary:
		value, err = dataType.ParseBinary(context, field.Data)
	default:
		value, err = dataType.ParseTextWithModifier(context, field.Data, modifier)
	}
	if err != nil {
		return value, err
	}
	return dataType.ApplyModifier(value, modifier, false)
}
