package ddl

import (
	"fmt"
	"slices"
	"strings"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/deparse"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// Violations builds PostgreSQL's errors for violated constraints. A row has a value for each column of its table,
// and a key one for each column of its constraint. Either is nil if it is unknown, which omits the detail.
type Violations struct {
	Database *catalog.Database
	Values   *types.Context
}

// QueryRow is Storage.QueryRow.
type QueryRow func(sql string, parameters ...query.Value) ([]query.Value, error)

func newNullValuesError(database *catalog.Database, table *catalog.Relation, number int) error {
	name := table.GetColumn(number).Name
	err := newTableError(database, table, sqlstate.NotNullViolation, `column "%s" of relation "%s" contains null values`, name, table.Name)
	err.ColumnName = name
	return err
}

func (v Violations) formatValue(dataType catalog.OID, value query.Value, maxBytes int) string {
	if value.Kind() == query.KindNull {
		return "null"
	}
	text, _ := v.Database.GetType(dataType).AppendText(v.Values, nil, value) // The violation matters more than a failure here.
	if len(text) > maxBytes {
		return types.TruncateName(string(text), maxBytes) + "..."
	}
	return string(text)
}

func (v Violations) describeRow(table *catalog.Relation, row []query.Value) string {
	const maxValueBytes = 64
	if row == nil {
		return ""
	}
	var texts []string
	for _, column := range table.ListColumns() {
		texts = append(texts, v.formatValue(column.Type, row[column.Number-1], maxValueBytes))
		if column.IsVirtual {
			texts[len(texts)-1] = "virtual"
		}
	}
	return "Failing row contains (" + strings.Join(texts, ", ") + ")."
}

const maxKeyValueBytes = 2000

func formatKey(names, texts []string) string {
	return fmt.Sprintf("(%s)=(%s)", strings.Join(names, ", "), strings.Join(texts, ", "))
}

func (v Violations) describeKey(table *catalog.Relation, columns []int, key []query.Value, ending string) string {
	if key == nil {
		return ""
	}
	texts := make([]string, len(columns))
	for index, number := range columns {
		texts[index] = v.formatValue(table.GetColumn(number).Type, key[index], maxKeyValueBytes)
	}
	return "Key " + formatKey(listColumnNames(table, columns), texts) + " " + ending + "."
}

// SelectKey returns the values of the given columns of row.
func SelectKey(row []query.Value, columns []int) (key []query.Value) {
	for _, number := range columns {
		key = append(key, row[number-1])
	}
	return key
}

func (v Violations) newError(table *catalog.Relation, constraintName, detail string, code sqlstate.Code, format string, arguments ...any) *query.Error {
	err := newTableError(v.Database, table, code, format, arguments...)
	err.ConstraintName, err.Detail = constraintName, detail
	return err
}

// NewNotNullError reports a null value in column.
func (v Violations) NewNotNullError(table *catalog.Relation, column *catalog.Column, row []query.Value) *query.Error {
	err := v.newError(table, "", v.describeRow(table, row), sqlstate.NotNullViolation,
		`null value in column "%s" of relation "%s" violates not-null constraint`, column.Name, table.Name)
	err.ColumnName = column.Name
	return err
}

// NewCheckError reports a violated check, which may be that of a foreign key with MATCH FULL.
func (v Violations) NewCheckError(table *catalog.Relation, constraint *catalog.Constraint, row []query.Value) *query.Error {
	if constraint.ForeignKey != nil {
		err := v.NewMissingParentError(catalog.TableConstraint{Table: table, Constraint: constraint}, nil)
		if constraint.ForeignKey.IsMatchFull {
			err.Detail = "MATCH FULL does not allow mixing of null and nonnull key values."
		}
		return err
	}
	return v.newError(table, constraint.Name, v.describeRow(table, row), sqlstate.CheckViolation,
		`new row for relation "%s" violates check constraint "%s"`, table.Name, constraint.Name)
}

// formatBoundRow returns a FROM clause whose parameters are a row of table.
func formatBoundRow(table *catalog.Relation) string {
	columns := make([]string, len(table.Columns))
	for position := range columns {
		columns[position] = "? AS " + catalog.GetColumnStorageName(position+1)
	}
	return " FROM (SELECT " + strings.Join(columns, ", ") + ")"
}

// FindPartition returns the partition of table to which row belongs, or else table.
func (v Violations) FindPartition(queryRow QueryRow, table *catalog.Relation, row []query.Value) (found *catalog.Relation) {
	var err error // The violation matters more than a failure here.
	defer recoverFailure(&err)
	if found = table; table.Partitioning != nil {
		for _, partition := range v.Database.ListChildren(table.OID) {
			if checkResult(queryRow("SELECT 1"+formatBoundRow(table)+" WHERE "+(definitionWriter{v.Database, v.Values}).formatMembership(partition), row...)) != nil {
				return partition
			}
		}
	}
	return table
}

// NewMissingPartitionError reports that no partition of table accepts row.
func (v Violations) NewMissingPartitionError(table *catalog.Relation, row []query.Value) *query.Error {
	column := getKeyColumn(table)
	detail := fmt.Sprintf("Partition key of the failing row contains (%s) = (%s).", types.QuoteIdentifier(column.Name), v.formatValue(column.Type, row[column.Number-1], 64))
	return v.newError(table, "", detail, sqlstate.CheckViolation, `no partition of relation "%s" found for row`, table.Name)
}

// evaluateIndex returns the key of row in index, or nil if the predicate of index excludes the row.
func (v Violations) evaluateIndex(queryRow QueryRow, index *catalog.Index, row []query.Value) []query.Value {
	writer, table := definitionWriter{v.Database, v.Values}, v.Database.FindRelationByOID(index.Table)
	if !writer.isPartial(index) && !slices.ContainsFunc(index.Keys, func(key catalog.IndexKey) bool { return key.Column == 0 }) {
		key := make([]query.Value, len(index.Keys))
		for position := range key {
			key[position] = row[index.Keys[position].Column-1]
		}
		return key
	}
	sql := "SELECT " + strings.Join(writer.formatKeys(index), ", ") + formatBoundRow(table)
	if writer.isPartial(index) {
		sql += " WHERE " + writer.formatPredicate(index)
	}
	return checkResult(queryRow(sql, row...))
}

func (v Violations) describeDuplicate(queryRow QueryRow, index *catalog.Index, row []query.Value) (detail string, err error) {
	defer recoverFailure(&err)
	if key := v.evaluateIndex(queryRow, index, row); key != nil {
		return "Key " + checkResult(v.formatIndexKey(index, key)) + " already exists.", nil
	}
	return "", nil
}

// formatIndexKey returns the text (names)=(values).
func (v Violations) formatIndexKey(index *catalog.Index, key []query.Value) (_ string, err error) {
	defer recoverFailure(&err)
	table := v.Database.FindRelationByOID(index.Table)
	names, texts := make([]string, len(key)), make([]string, len(key))
	for position, definition := range index.Keys {
		if texts[position] = v.formatValue(definition.Type, key[position], maxKeyValueBytes); definition.Column != 0 {
			names[position] = types.QuoteIdentifier(table.GetColumn(definition.Column).Name)
			continue
		}
		printer := deparse.Options{Scope: catalog.Scope{Database: v.Database}, Input: v.Values, Output: v.Values, IsPretty: true}
		names[position] = checkResult(printer.FormatExpression(checkResult(LoadExpression(v.Database, v.Values, table, definition.Expression)))).SQL
	}
	return formatKey(names, texts), nil
}

// NewUniqueError reports that the first of indexes that covers row already has its key. They belong to one table.
func (v Violations) NewUniqueError(queryRow QueryRow, indexes []*catalog.Relation, row []query.Value) *query.Error {
	index, detail := indexes[0], ""
	for _, candidate := range indexes {
		if detail, _ = v.describeDuplicate(queryRow, candidate.Index, row); detail != "" { // The violation matters more than a failure here.
			index = candidate
			break
		}
	}
	return v.newError(v.Database.FindRelationByOID(index.Index.Table), index.Name, detail, sqlstate.UniqueViolation,
		`duplicate key value violates unique constraint "%s"`, index.Name)
}

// NewMissingParentError reports that the referenced table lacks key.
func (v Violations) NewMissingParentError(constraint catalog.TableConstraint, key []query.Value) *query.Error {
	table, parent := constraint.Table, v.Database.FindRelationByOID(constraint.ForeignKey.Table)
	return v.newError(table, constraint.Name, v.describeKey(table, constraint.Columns, key, `is not present in table "`+parent.Name+`"`),
		sqlstate.ForeignKeyViolation, `insert or update on table "%s" violates foreign key constraint "%s"`, table.Name, constraint.Name)
}

// NewReferencedKeyError reports that a row still references key, whose removal has the given action.
func (v Violations) NewReferencedKeyError(constraint catalog.TableConstraint, key []query.Value, action catalog.Action) *query.Error {
	table, parent := constraint.Table, v.Database.FindRelationByOID(constraint.ForeignKey.Table)
	code, violated, ending := sqlstate.ForeignKeyViolation, "", "is still referenced"
	if action == catalog.ActionRestrict {
		code, violated, ending = sqlstate.RestrictViolation, "RESTRICT setting of ", "is referenced"
	}
	return v.newError(table, constraint.Name, v.describeKey(parent, constraint.ForeignKey.Columns, key, ending+` from table "`+table.Name+`"`), code,
		`update or delete on table "%s" violates %sforeign key constraint "%s" on table "%s"`, parent.Name, violated, constraint.Name, table.Name)
}

// ValidateForeignKey scans the referencing table, and returns the error for the first row without a parent.
func (v Violations) ValidateForeignKey(queryRow QueryRow, constraint catalog.TableConstraint) error {
	if constraint.Table.Bound != nil {
		return v.validatePartitionKey(queryRow, constraint)
	}
	var present, matches []string
	for index, number := range constraint.Columns {
		name := catalog.GetColumnStorageName(number)
		present = append(present, name+" IS NOT NULL")
		matches = append(matches, "parent."+catalog.GetColumnStorageName(constraint.ForeignKey.Columns[index])+" = child."+name)
	}
	key, err := queryRow(fmt.Sprintf("SELECT %s FROM %s AS child WHERE %s AND NOT EXISTS (SELECT 1 FROM %s AS parent WHERE %s) LIMIT 1",
		FormatColumns(constraint.Columns), constraint.Table.GetSource(), strings.Join(present, " AND "),
		v.Database.FindRelationByOID(constraint.ForeignKey.Table).GetSource(), strings.Join(matches, " AND ")))
	if key == nil {
		return err
	}
	return v.NewMissingParentError(constraint, key)
}
