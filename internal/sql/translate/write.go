package translate

import (
	"cmp"
	"slices"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/function"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// writeTarget is the lowered start of INSERT, UPDATE or DELETE.
type writeTarget struct {
	sql string
	// name is that of the table, not its alias.
	name     string
	relation *Relation
	table    *source
	// scope has table as its first source.
	scope *scope
	// isUpdated is set within a SET clause.
	isUpdated bool
}

func (t *translator) lowerTarget(write *syntax.Write, outer *scope, events eventSet) writeTarget {
	with, outer := t.lowerWith(&write.With, outer)
	relation := t.getRelation(write.Table.Name)
	t.checkStoredDefinitions(relation, events)
	table := t.newRowSource(relation, getVisibleName(write.Table))
	table.relationName = write.Table.Name
	return writeTarget{
		sql:  with + write.Verb.GetText(t.text) + " " + t.formatTableName(write.Table) + t.formatAliasAndHint(write.Table, table),
		name: write.Table.Name.Unquote(), relation: relation,
		table: table, scope: &scope{outer: outer, sources: []*source{table}, acceptsGuards: true},
	}
}

// newRowSource returns the rows of a relation as SQLite itself sees them, which for a view is without expansion.
func (t *translator) newRowSource(relation *Relation, name syntax.Token) *source {
	table := relation.newSource(name)
	table.relation, table.relationName = relation, name
	if relation.foreignView != nil {
		_, table.fields = t.expandView(relation)
		for index := range table.fields {
			table.fields[index].form, table.fields[index].isIntegral = formStored, false // A write can assign any value.
		}
		assignSQLNames(table.fields)
	} else if relation.view != nil && !t.isDefinition {
		t.auditView(relation)
	}
	return table
}

// newPseudoTable returns the row excluded, new or old of table.
func newPseudoTable(name string, table *source) *source {
	return &source{name: name, sqlName: name, fields: table.fields, hasRowID: table.hasRowID, needsQualifier: true,
		relation: table.relation, relationName: table.relationName}
}

// getTargetFields leaves an unknown name to SQLite, because it can be a hidden column.
func getTargetFields(table *source, names []syntax.Token) []*field {
	fields := make([]*field, len(names))
	for index, name := range names {
		fields[index] = table.findField(name.Unquote())
		if fields[index] == nil {
			fields[index] = &field{name: name.Unquote(), sqlName: quoteToken(name)}
		}
	}
	return fields
}

// checkDistinctTargets refuses a second value for one column, which SQLite would ignore.
func checkDistinctTargets(targets []*field) {
	for index, target := range targets {
		if index >= maxColumnCount || slices.Contains(targets[:index], target) {
			panic(sqlstate.NewError(sqlstate.DuplicateColumn, "column %.64q is assigned more than once, or is not in the table", target.name))
		}
	}
}

func formatFields(fields []*field) string {
	return "(" + formatList(fields, func(column *field) string { return column.sqlName }) + ")"
}

// findChangedSource returns a source after the first sourceCount that the statement changes, or "".
func (t *translator) findChangedSource(target writeTarget, sourceCount int) string {
	for _, name := range t.sourceNames[sourceCount:] {
		if strings.EqualFold(name, target.name) || containsName(t.cascadedNames, name) {
			return name
		}
	}
	return ""
}

// checkTargetIsNotRead examines the sources after the first sourceCount. They would see the changes of
// the statement, which in PostgreSQL they do not.
func (t *translator) checkTargetIsNotRead(target writeTarget, sourceCount int, clause string) {
	if name := t.findChangedSource(target, sourceCount); name != "" && t.audit == nil {
		panic(sqlstate.NewError(sqlstate.FeatureNotSupported, "a subquery in %s cannot read table %.64q, which the statement changes", clause, name).
			WithHint("Read the table in a separate statement of the same transaction."))
	}
}

var errReturningFromSource = sqlstate.NewError(sqlstate.FeatureNotSupported, "RETURNING cannot return the columns of the tables after FROM").
	WithHint("Return only columns of the updated table, as in RETURNING t.*.")

func (t *translator) lowerReturning(write *syntax.Write, target writeTarget) (string, []field) {
	if write.Returning == nil {
		return "", nil
	}
	table := *target.table
	table.sqlName = quoteToken(write.Table.Name) // SQLite does not know the alias here.
	underOwnName := table
	underOwnName.name = target.name
	if slices.ContainsFunc(target.scope.sources[1:], func(other *source) bool { return other.matchesQualifier(target.name) }) {
		underOwnName.fields = slices.Clone(table.fields)
		for index := range underOwnName.fields {
			underOwnName.fields[index].computeValue = func() operand { panic(errReturningFromSource) }
		}
	}
	s := &scope{outer: &scope{outer: target.scope.outer, sources: []*source{&underOwnName}}, sources: []*source{&table}}
	columns, names := t.expandColumns(write.Returning, s)
	sourceCount := len(t.sourceNames)
	results, fields := t.lowerResults(columns, s), make([]field, len(columns))
	t.checkTargetIsNotRead(target, sourceCount, "RETURNING")
	t.hasReturningStar = slices.ContainsFunc(write.Returning, func(column syntax.ResultColumn) bool { return column.Expression == nil })
	for index, result := range results {
		fields[index] = field{valueType: result.valueType, name: names[index]}
		if t.hasReturningStar {
			results[index].sql += " AS " + syntax.QuoteWithBackticks(names[index])
		}
	}
	return " RETURNING " + joinOperands(results), fields
}

func (t *translator) lowerAssignments(assignments []syntax.Assignment, target writeTarget, s *scope) string {
	defer t.startAssignment()()
	target.isUpdated, t.isConstant = true, map[*syntax.Expression]bool{}
	table := target.table
	var allTargets []*field
	var allValues []operand
	rows := make([]*row, len(assignments))
	for index, assignment := range assignments {
		earlier := t.constantTracker
		targets := getTargetFields(table, assignment.Columns)
		t.recordTargets(table, targets, assignment.Columns)
		value := t.lowerAssignedValue(assignment.Value, targets, s)
		values := []operand{value}
		if rows[index] = value.row; value.row != nil {
			values = value.row.elements
			target.refuseRowAssignment(targets)
		}
		allTargets, allValues = append(allTargets, targets...), append(allValues, t.assignTracked(values, targets, earlier)...)
		if value.row == nil {
			t.recordAssignedChoice(assignment.Value, targets[0], s)
		}
		t.addConstantGuards(s, earlier)
	}
	t.requireCascadedTypes(allTargets, allValues)
	t.requireFullMatches(target, allTargets, allValues, func(column *field) operand { return s.useReference(reference{table, column}, true) })
	parts, start := make([]string, len(assignments)), 0
	for index, assignment := range assignments {
		end := start + len(assignment.Columns)
		if rows[index] == nil {
			parts[index] = allTargets[start].sqlName + " = " + allValues[start].sql
		} else {
			parts[index] = formatFields(allTargets[start:end]) + " = " + rows[index].formatSQL(allValues[start:end])
		}
		start = end
	}
	checkDistinctTargets(allTargets)
	if slices.ContainsFunc(allTargets, func(column *field) bool { return column.isInUniqueKey }) {
		t.requireFormsOfUniqueKeys(table)
		t.checkStoredDefinitions(target.relation, eventKeyUpdate)
	}
	return " SET " + strings.Join(parts, ", ")
}

// assignRow applies assignValue in place.
func (t *translator) assignRow(values []operand, targets []*field) []operand {
	if len(values) != len(targets) {
		panic(sqlstate.NewError(sqlstate.SyntaxError, "%d values are given for %d columns", len(values), len(targets)))
	}
	for index, value := range values {
		t.recordConvertedTarget(value, targets[index])
		values[index] = t.assignCheckedValue(value, targets[index])
	}
	return values
}

// lowerFilter returns the clauses from WHERE to the end of UPDATE or DELETE.
func (t *translator) lowerFilter(write *syntax.Write, target writeTarget, where *syntax.Expression, ordering *syntax.Ordering) (string, []field) {
	condition := t.lowerWhere(where, target.scope)
	if write.Returning != nil && !t.areUnaffectedByActions(target, write.Returning) {
		t.checkReturnedRows(target, where)
	}
	returning, fields := t.lowerReturning(write, target)
	orderBy := formatClause("ORDER BY ", t.lowerSortKeys(ordering.OrderBy, target.scope))
	return target.scope.formatWhere(condition) + returning + orderBy + t.lowerLimit(ordering, target.scope.outer), fields
}

func (t *translator) lowerUpdate(update *syntax.Update, outer *scope) (string, []field) {
	target := t.lowerTarget(&update.Write, outer, eventUpdate)
	isStar := func(column syntax.ResultColumn) bool { return column == syntax.ResultColumn{} }
	if update.From != nil && t.isPostgreSQL && slices.ContainsFunc(update.Returning, isStar) {
		panic(errReturningFromSource)
	}
	from := formatClause("FROM ", t.lowerSources(update.From, target.scope))
	t.inferParameters(func() { t.lowerFilter(&update.Write, target, update.Where, &update.Ordering) })
	sourceCount, earlierVolatileCount := len(t.sourceNames), t.volatileCount
	assignments := t.lowerAssignments(update.Assignments, target, target.scope)
	assignedVolatileCount := t.volatileCount - earlierVolatileCount
	// Only with a FROM clause does SQLite compute all new values before it changes a row.
	if from == "" && (t.isPostgreSQL && containsName(t.cascadedNames, target.name) && !t.selectsByKey(target, update.Where) ||
		t.findChangedSource(target, sourceCount) != "" || slices.Contains(t.sourceNames[sourceCount:], "")) {
		from = " FROM (SELECT 1 AS `quorate single row`)"
	}
	if t.audit == nil && isConversion(update) {
		t.formColumns = nil
	}
	filter, fields := t.lowerFilter(&update.Write, target, update.Where, &update.Ordering)
	marker := t.formatViewCountMarker(target, &update.Write, "UPDATE", t.volatileCount == assignedVolatileCount && len(update.From) <= 1)
	return marker + target.sql + assignments + from + filter, fields
}

func (t *translator) lowerDelete(deletion *syntax.Delete, outer *scope) (string, []field) {
	target := t.lowerTarget(&deletion.Write, outer, eventDelete)
	filter, fields := t.lowerFilter(&deletion.Write, target, deletion.Where, &deletion.Ordering)
	if t.isPostgreSQL && !t.isDefinition { // A cascade, trigger or view can delete from any table.
		target.sql = t.formatRowCountMarker(target, deletion) + RetiresKeysMarker + target.sql
	}
	return target.sql + filter, fields
}

func (t *translator) lowerInsert(insert *syntax.Insert, outer *scope) (string, []field) {
	events := eventInsert
	if slices.ContainsFunc(insert.Upserts, func(upsert syntax.Upsert) bool { return upsert.Assignments != nil }) {
		events |= eventUpdate
	}
	target := t.lowerTarget(&insert.Write, outer, events)
	t.requireFormsOfUniqueKeys(target.table)
	parts := []string{target.sql, t.lowerInsertedRows(insert, target)}
	sourceCount := len(t.sourceNames)
	for index := range insert.Upserts {
		parts = append(parts, t.lowerUpsert(&insert.Upserts[index], target))
	}
	if rows := insert.Select; rows != nil && (len(rows.Cores) > 1 || len(rows.Cores[0].Rows) != 1) {
		t.checkTargetIsNotRead(target, sourceCount, "the ON CONFLICT clause of an INSERT of several rows")
		t.refuseChangedConflictKeys(insert.Upserts)
	}
	returning, fields := t.lowerReturning(&insert.Write, target)
	return t.formatInsertCountMarker(target, insert) + strings.Join(append(parts, returning), ""), fields
}

// lowerInsertedRows returns the column list and the query of an INSERT.
func (t *translator) lowerInsertedRows(insert *syntax.Insert, target writeTarget) string {
	defer t.startAssignment()()
	tree, targets := insert.Select, getTargetFields(target.table, insert.Columns)
	checkDistinctTargets(targets)
	var omittedFields []*field
	var omittedValues []operand
	for index := range target.table.fields {
		switch column := &target.table.fields[index]; {
		case column.definition != nil && column.definition.Generated != nil:
		case insert.Columns == nil && tree != nil:
			targets = append(targets, column)
		case column.definition != nil && !slices.Contains(targets, column):
			t.recordZonedDefault(column, target.table.text)
			if value, isNeeded := t.lowerOmittedValue(column, target.table.text); isNeeded {
				omittedFields, omittedValues = append(omittedFields, column), append(omittedValues, value)
			}
		}
	}
	allTargets := slices.Concat(targets, omittedFields)
	columns := " " + formatFields(allTargets)
	if insert.Columns == nil && tree != nil {
		columns = ""
	}
	recordColumns := func() {
		if columns == "" && len(targets) > 0 {
			t.recordDependency(targets[0], propertyCount, true)
		}
		t.recordTargets(target.table, targets, insert.Columns)
		for _, column := range omittedFields {
			t.recordDependency(column, propertyType, false)
		}
	}
	completeRow := func(values []operand) []operand {
		values = append(t.assignRow(values, targets), omittedValues...)
		t.requireFullMatches(target, allTargets, values, func(column *field) operand { return t.lowerStoredDefault(column, target.table.text) })
		return values
	}
	switch {
	case tree == nil && omittedFields == nil:
		return " DEFAULT VALUES"
	case tree == nil:
		return columns + " VALUES " + formatRow(omittedValues)
	case len(tree.Cores) == 1 && tree.Cores[0].Rows != nil && tree.With.Tables == nil && tree.OrderBy == nil && tree.Limit == nil:
		t.checkDumpedRow(insert, targets)
		recordColumns()
		s := &scope{outer: target.scope.outer}
		sql := "VALUES " + formatList(tree.Cores[0].Rows, func(expressions []*syntax.Expression) string {
			values := make([]operand, len(expressions))
			for index, e := range expressions {
				if values[index] = t.lowerAssignedValue(e, targets[min(index, len(targets)):], s); values[index].row != nil {
					panic(errRowMisused)
				}
			}
			return formatRow(completeRow(values))
		})
		if len(tree.Cores[0].Rows) > 1 {
			sql = t.requireDistinctKeys(sql, allTargets, insert.Upserts, target)
		}
		return columns + " " + sql
	default: // Without a WHERE clause, SQLite would take ON CONFLICT for a join condition.
		t.recordSQLiteTextResults(tree, targets)
		rows := t.lowerSelect(tree, target.scope.outer, nil)
		if t.keepsCopiedStar(insert, rows, targets) {
			return " " + plainCopyMarker + rows.formatSQL(false)
		}
		t.audit.inspectCopiedStar(t.text, rows, targets, target.name)
		recordColumns()
		values := rows.getColumns()
		for index := 0; index < len(values) && len(rows.cores) == 1 && len(rows.cores[0].rows) == 1; index++ {
			values[index].clockKeyword = rows.cores[0].rows[0][index].clockKeyword
			if index < len(targets) {
				t.audit.inspectStoredType(rows.cores[0].rows[0][index], targets[index])
			}
		}
		sql := rows.formatProjection(completeRow(values)) + " WHERE 1"
		return columns + " " + t.requireDistinctKeys(sql, allTargets, insert.Upserts, target)
	}
}

// lowerOmittedValue returns the value of a column that an INSERT omits, if SQLite would store one that
// does not fit. That happens only in a table that was created without translation, from tableText.
func (t *translator) lowerOmittedValue(column *field, tableText string) (_ operand, isNeeded bool) {
	tree := column.definition.Default
	switch {
	case tree == nil && (column.isNullableKey || column.isRowID && column.definition.IsInForeignKey && t.isPostgreSQL):
		return t.assignValue(newConstant(untypedType, query.Value{}), column), true
	case tree != nil && column.isRowID && column.Kind != types.Any: // SQLite would ignore the default.
		return requireKey(t.lowerStoredDefault(column, tableText), column), true
	case tree == nil, t.isDefinition, column.Kind == types.Any, column.Kind == types.Text, column.form != formStored:
		return operand{}, false
	}
	written := removeParentheses(tree).GetText(tableText)
	if strings.Contains(written, function.Prefix) || written == nowSQL ||
		(column.Kind == types.Float || column.Kind.IsJSON()) && strings.Trim(written, "0123456789+-.e") == "" {
		return operand{}, false
	}
	value := t.lowerStoredDefault(column, tableText)
	return value, value.sql != written
}

// lowerStoredDefault returns the default of column, whose definition is in tableText.
func (t *translator) lowerStoredDefault(column *field, tableText string) operand {
	if column.definition.Default == nil {
		return newConstant(untypedType, query.Value{})
	}
	nested := translator{translation: t.translation, text: tableText, isForeign: true}
	return nested.lowerDefault(column.definition.Default, column)
}

func (t *translator) lowerUpsert(upsert *syntax.Upsert, target writeTarget) string {
	sql := " ON CONFLICT"
	if upsert.Target != nil { // The target must match the text of an index.
		// The relation lacks an index that an earlier statement of the same request creates.
		t.needsLiterals = t.needsLiterals || t.audit == nil && hasIndexExpression(upsert.Target, upsert.TargetWhere)
		definition := t.newTargetTranslator(upsert, target)
		sql += " (" + formatList(upsert.Target, func(term syntax.OrderTerm) string {
			key := definition.lowerIndexKey(term.Expression, target.scope)
			return cmp.Or(key.asciiSQL, key.sql) + formatClause("", term.Direction.GetText(t.text))
		}) + ")" + formatClause("WHERE ", definition.lowerCondition(upsert.TargetWhere, target.scope).sql)
		sql = target.relation.adaptTimeCasts(sql)
	}
	if upsert.Assignments == nil {
		return sql + " DO NOTHING"
	}
	s := &scope{outer: target.scope.outer, sources: []*source{target.table, newPseudoTable("excluded", target.table)}}
	return sql + " DO UPDATE" + t.lowerAssignments(upsert.Assignments, target, s) + formatClause("WHERE ", t.lowerCondition(upsert.Where, s).sql)
}
