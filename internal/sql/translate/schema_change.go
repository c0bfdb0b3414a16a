package translate

import (
	"cmp"
	"slices"
	"strings"

	"quorate/internal/sql/function"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// textEditor replaces parts of a span of text, so that a definition keeps its comments and layout.
type textEditor struct {
	text  string
	span  syntax.Span
	edits []textEdit
}

type textEdit struct {
	syntax.Span
	replacement string
}

func (e *textEditor) replaceSpan(span syntax.Span, replacement string) {
	if span.GetText(e.text) != replacement {
		e.edits = append(e.edits, textEdit{span, replacement})
	}
}

func (e *textEditor) getResult() string {
	slices.SortStableFunc(e.edits, func(left, right textEdit) int { return cmp.Compare(left.Start, right.Start) })
	var result strings.Builder
	offset := e.span.Start
	writeSeparator := func(adjacentOffset int) { // The replacement must not merge with an adjacent token.
		if adjacentOffset < len(e.text) && !strings.Contains(" \t\r\n(),;", e.text[adjacentOffset:adjacentOffset+1]) {
			result.WriteByte(' ')
		}
	}
	for _, edit := range e.edits {
		result.WriteString(e.text[offset:edit.Start])
		if edit.End > edit.Start {
			writeSeparator(edit.Start - 1)
		}
		result.WriteString(edit.replacement)
		writeSeparator(edit.End)
		offset = edit.End
	}
	result.WriteString(e.text[offset:e.span.End])
	return result.String()
}

func (t *translator) lowerSchemaChange(statement syntax.Statement) string {
	if table, isTable := statement.(*syntax.CreateTable); isTable && table.Select != nil {
		return t.lowerCreateTableAs(table)
	}
	t.isDefinition = true
	editor := &textEditor{text: t.text, span: statement.GetSpan()}
	switch statement := statement.(type) {
	case *syntax.CreateTable:
		t.lowerCreateTable(editor, statement)
		return editor.getResult() + t.formatKeyFormIndexes(statement)
	case *syntax.AddColumn:
		table := t.getRelation(statement.Table).newSource(statement.Table)
		table.fields = append(slices.Clip(table.fields), newTableField(statement.Column, t.text))
		t.lowerColumnDefinition(editor, &table.fields[len(table.fields)-1], &scope{sources: []*source{table}})
	case *syntax.CreateIndex:
		t.lowerCreateIndex(editor, statement)
	case *syntax.CreateView:
		if t.isValidTranslation(statement, statement.Name) {
			break
		}
		editor.replaceSpan(statement.Select.Span, t.lowerViewQuery(statement.Select))
		return t.addDependencyComment(editor.getResult(), statement.Name.EndOffset()-statement.Start)
	case *syntax.CreateTrigger:
		if t.isValidTranslation(statement, statement.Name) {
			break
		}
		t.lowerTrigger(editor, statement, t.getRelation(statement.Table))
		return t.addDependencyComment(editor.getResult(), statement.Name.EndOffset()-statement.Start)
	case *syntax.Drop:
		editor.replaceSpan(statement.Concurrently, "")
	default:
		return statement.GetText(t.text)
	}
	return editor.getResult()
}

func (t *translator) replaceConditions(editor *textEditor, s *scope, conditions ...*syntax.Expression) {
	for _, condition := range conditions {
		if condition != nil {
			editor.replaceSpan(condition.Span, t.markTimeZoneUse(func() string { return t.lowerCondition(condition, s).sql }))
		}
	}
}

func (t *translator) lowerCreateTable(editor *textEditor, tree *syntax.CreateTable) {
	table := newTable(tree, t.text).newSource(tree.Name)
	s := &scope{sources: []*source{table}}
	for index := range table.fields {
		table.fields[index].recordOrigin(true) // The marker is added later.
	}
	for index := range table.fields {
		column := &table.fields[index]
		needsConstraint := column.isNullableKey
		column.isNullableKey = false
		generatedSQL := t.lowerColumnDefinition(editor, column, s)
		// Another program could not read a virtual column that needs a function of Quorate.
		if storage := column.definition.Storage; strings.Contains(generatedSQL, function.Prefix) && storage.Start == storage.End {
			editor.replaceSpan(storage, " STORED")
		}
		if end := column.definition.End; needsConstraint {
			editor.replaceSpan(syntax.Span{Start: end, End: end}, " NOT NULL")
		}
	}
	t.replaceConditions(editor, s, tree.Checks...)
}

func (t *translator) lowerColumnDefinition(editor *textEditor, column *field, s *scope) (generatedSQL string) {
	tree := column.definition
	if name := tree.Type.GetText(t.text); name != "" && !strings.EqualFold(name, "ANY") {
		checkColumnKind(column.name, t.parseTypeName(name).Kind)
		if _, suffix, _ := strings.Cut(name, ")"); suffix != "" { // SQLite cannot parse TIMESTAMP(3) WITH TIME ZONE.
			editor.replaceSpan(tree.Type, column.String())
		}
	}
	t.checkReferencedTypes(column)
	t.markFloat4Column(editor, column)
	t.lowerColumnCollation(editor, column)
	t.replaceConditions(editor, s, tree.Checks...)
	if tree.Default != nil {
		value := t.lowerDefault(tree.Default, column)
		if value.constant == nil && len(syntax.Tokenize(value.sql)) > 1 {
			value.sql = "(" + value.sql + ")"
		}
		editor.replaceSpan(tree.Default.Span, value.sql)
	}
	if tree.Generated != nil {
		generatedSQL = t.assignCheckedValue(t.lowerValue(tree.Generated, s), column).sql
		editor.replaceSpan(tree.Generated.Span, generatedSQL)
	}
	return generatedSQL
}

func checkColumnKind(name string, kind types.Kind) {
	if kind == types.Interval {
		panic(sqlstate.NewError(sqlstate.FeatureNotSupported, "column %.64q cannot have type interval", name).
			WithHint("Store a number of seconds as BIGINT, and use it as seconds * INTERVAL '1 second'."))
	}
}

func (t *translator) lowerDefault(tree *syntax.Expression, column *field) operand {
	if tree.Kind != syntax.ExpressionColumn {
		return t.assignCheckedValue(t.lowerValue(tree, &scope{}), column)
	}
	if !t.isForeign && tree.Token.Kind == syntax.KindWord { // SQLite would store the text "localtimestamp".
		panic(sqlstate.NewError(sqlstate.FeatureNotSupported, "the name %.64s cannot be a default value", tree.Token.Text).
			WithHint("Write text in single quotes, and the time as now()."))
	}
	return t.assignCheckedValue(newTextConstant(tree.Token.Unquote()), column)
}

// lowerCreateTableAs returns two statements, because SQLite would give the columns only an affinity.
func (t *translator) lowerCreateTableAs(tree *syntax.CreateTable) string {
	rows := t.lowerSelect(tree.Select, nil, nil)
	targets := make([]*field, len(rows.fields))
	for index, result := range rows.fields {
		checkColumnKind(result.name, result.Kind)
		if t.isSQLiteClient && result.Kind == types.Numeric && result.form != formStored { // The table is untyped, so 9.0 must stay a real.
			result.Type = types.Type{}
		}
		targets[index] = &field{valueType: valueType{Type: result.Type, isPadded: result.isPadded, isVarchar: result.isVarchar, isSQLiteReal: result.isSQLiteReal}, sqlName: result.sqlName}
	}
	sql := t.text[tree.Start:tree.Name.EndOffset()] + " (" + formatList(targets, func(column *field) string {
		if column.Kind == types.Any {
			return column.sqlName
		}
		return column.sqlName + " " + formatColumnType(column.valueType)
	}) + ")"
	values := t.assignRow(rows.getColumns(), targets)
	if tree.IfNotExists && t.findRelation(tree.Name.Unquote()) != nil {
		return sql
	}
	return sql + "; INSERT INTO " + quoteToken(tree.Name) + " " + rows.formatProjection(values)
}

func (t *translator) lowerCreateIndex(editor *textEditor, tree *syntax.CreateIndex) {
	if isFormIndex(tree) { // It comes from a dump, whose CREATE TABLE may already have created it.
		editor.replaceSpan(syntax.Span{Start: tree.Start + len("CREATE"), End: tree.Name.Offset}, " INDEX IF NOT EXISTS ")
		return
	}
	editor.replaceSpan(tree.Concurrently, "")
	var s *scope
	if hasIndexExpression(tree.Columns, tree.Where) {
		s = &scope{sources: []*source{t.getRelation(tree.Table).newSource(tree.Table)}}
	}
	for _, term := range tree.Columns {
		editor.replaceSpan(term.Expression.Span, t.lowerIndexKey(term.Expression, s).sql)
	}
	t.replaceConditions(editor, s, tree.Where)
}

// hasIndexExpression reports whether an index or a conflict target has a condition, or a key that is no column.
func hasIndexExpression(keys []syntax.OrderTerm, condition *syntax.Expression) bool {
	return condition != nil || slices.ContainsFunc(keys, func(term syntax.OrderTerm) bool { return !isColumnKey(term.Expression) })
}

// isColumnKey includes a string, which SQLite takes for a column name in an index.
func isColumnKey(e *syntax.Expression) bool {
	key, _ := splitCollation(e)
	return key.Kind == syntax.ExpressionColumn || key.Token.Kind == syntax.KindString
}

func (t *translator) lowerIndexKey(e *syntax.Expression, s *scope) operand {
	if isColumnKey(e) {
		editor := textEditor{text: t.text, span: e.Span}
		_, collation := splitCollation(e)
		editor.replaceCollation(collation)
		return operand{sql: editor.getResult()}
	}
	return t.prepareKey(t.lowerValue(e, s), false)
}

// lowerViewQuery records the column types in a comment, because the lowered query does not show them.
func (t *translator) lowerViewQuery(tree *syntax.Select) string {
	var lowered *loweredQuery
	sql := t.markTimeZoneUse(func() string {
		lowered = t.lowerSelect(tree, nil, nil)
		return t.formatViewQuery(lowered)
	})
	return formatViewTypes(lowered.fields) + " " + sql
}

func (t *translator) formatViewQuery(lowered *loweredQuery) string {
	for _, core := range lowered.cores {
		for _, results := range core.rows {
			for index, result := range results {
				// With this affinity and collation, SQL that is not translated compares the column as a number.
				if result.Kind == types.Numeric && lowered.fields[index].form == formCanonical {
					results[index] = t.prepareKey(castWithSQLite(result, "TEXT", types.Numeric), true)
				}
			}
		}
	}
	return lowered.formatSubquery()
}

func (t *translator) lowerTrigger(editor *textEditor, tree *syntax.CreateTrigger, relation *Relation) {
	table := t.newRowSource(relation, tree.Table)
	if tree.Event.Is("INSERT") { // The values of the new row are in the stored form.
		table.fields = slices.Clone(table.fields)
		for index := range table.fields {
			table.fields[index].origins = nil
		}
	}
	s := &scope{sources: []*source{newPseudoTable("new", table), newPseudoTable("old", table)}}
	t.runAuditStep(func() { t.replaceConditions(editor, s, tree.When) })
	for _, statement := range tree.Body {
		t.runAuditStep(func() {
			editor.replaceSpan(statement.GetSpan(), t.markTimeZoneUse(func() string {
				sql, _ := t.lowerStatement(statement, s)
				if t.timeZoneUse == zonedLiteralUse && t.audit == nil { // PostgreSQL reads it in the session that fires the trigger.
					t.timeZoneUse += " in a trigger"
				}
				return sql
			}))
		})
	}
}
