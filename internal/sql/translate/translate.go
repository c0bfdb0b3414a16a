// Package translate resolves the types in a statement of a PostgreSQL client and lowers it to SQL for
// SQLite. An operation on a typed value then gives PostgreSQL's result, or fails.
//
// One pass over the syntax tree turns each expression into an operand: SQL text with its type and
// its form. Where SQLite's operator would give another result, the text calls package function.
package translate

import (
	"cmp"
	"slices"

	"quorate/internal/platform/memory"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// Limits on one translation, which views, stars and aliases can make much larger than its statement.
const (
	// maxWork counts the bytes of SQL produced and the names examined.
	maxWork  = 1 << 29
	maxDepth = 4000
	// nameComparisonWork is the work of comparing two names without regard to case.
	nameComparisonWork = 16
)

// Catalog gives access to the schema.
type Catalog interface {
	// GetRelation returns a table, view or table function, or nil if none has that name.
	GetRelation(name string) (*Relation, error)
}

// Parameter is the type of a placeholder, whose value must be bound in canonical form.
type Parameter struct {
	// Kind is Any until the client or the statement determines it.
	Kind types.Kind
	// IsFloat4 marks a Float that the client declared with single precision.
	IsFloat4 bool
	// IsBigint marks an Integer that the client declared with 64 bits.
	IsBigint bool
	// isInferred is set if the statement has determined Kind, while translation.clauseNumber was clauseNumber.
	isInferred   bool
	clauseNumber int
	// IsAmbiguous marks text that is compared with a value from SQLite's JSON functions. It would
	// not match a JSON number or boolean that is spelled alike.
	IsAmbiguous bool
	// IsLocalTime marks a Timestamptz whose only use is date(). The caller must bind the date and time that it has in
	// the time zone of the session.
	IsLocalTime bool
	// IsZonedText marks a Text that is converted to timestamptz. Without a UTC offset it depends on the time zone of the session.
	IsZonedText bool
}

// Column is one result column.
type Column struct {
	Name string
	Type types.Type
	// IsDynamic is set if SQLite's typing applies, so that Type is only what the values probably are.
	IsDynamic bool
}

// Result is a translated statement.
type Result struct {
	SQL        string
	Parameters []Parameter
	// DerivedParameters follow Parameters. There are none under SemanticsPostgreSQL.
	DerivedParameters []DerivedParameter
	// Columns is nil if the statement returns no rows or if only SQLite knows its columns.
	Columns []Column
	// NeedsLiterals is set if a parameter in place of a literal could keep SQLite from using an index.
	NeedsLiterals bool
	// HasReturningStar is set if RETURNING contains a *. SQLite then reports the names in Columns.
	HasReturningStar bool
	// TimeZoneUse describes an operation whose result depends on the time zone of the session, if there is one.
	TimeZoneUse string
	// OmittedLockError is set if SQL lacks a locking clause of the statement. An interactive transaction must fail with it.
	OmittedLockError error
	// Precondition is that of query.Statement. It scans the tables of ScannedColumns, which lack a form index.
	Precondition   string
	ScannedColumns []ColumnName
}

// Semantics gives the meaning of the constructs that do not depend on types.
type Semantics uint8

// The semantics.
const (
	SemanticsSQLite Semantics = iota
	// SemanticsMixed has PostgreSQL's names, joins, LIKE and order of NULL. It keeps what SQLite's ORMs
	// generate: SQLite's functions, NULL for a generated key, and LIMIT -1.
	SemanticsMixed
	SemanticsPostgreSQL
)

// Translate lowers statement, which was parsed from text. parameters has an element for each
// placeholder number. The error is a *sqlstate.Error or comes from catalog.
func Translate(semantics Semantics, text string, statement syntax.Statement, parameters []Parameter, catalog Catalog) (Result, error) {
	state := &translation{catalog: catalog}
	result, err := translateStatement(state, semantics, text, statement, parameters)
	if err != nil && !isParameterConflict(err) || !state.reusesParameter || semantics != SemanticsPostgreSQL {
		return result, err
	}
	if declared, variants := inferInClauseOrder(text, statement, parameters, result.Parameters, err != nil, catalog); declared != nil {
		return translateStatement(&translation{catalog: catalog, variantTracker: variantTracker{appliedVariants: variants}}, semantics, text, statement, declared)
	}
	return result, err
}

// translateStatement uses state, which has only its settings.
func translateStatement(state *translation, semantics Semantics, text string, statement syntax.Statement, parameters []Parameter) (Result, error) {
	t := translator{translation: state, text: text}
	t.parameters = slices.Clone(parameters)
	t.isPostgreSQL, t.isSQLiteClient = semantics != SemanticsSQLite, semantics != SemanticsPostgreSQL
	t.hasOnlyMarkedTables = semantics == SemanticsMixed && t.unmarked == nil
	t.scale.statement = statement
	t.coveredWork = unreservedWork + workPerTextByte*len(text)
	defer t.expansion.Resize(0)
	var result Result
	err := catchError(func() {
		var fields []field
		result.SQL, fields = t.lowerStatement(statement, nil)
		result.SQL = t.addRangeMarker(result.SQL)
		result.Precondition = t.addDocumentCheck(t.formatNameCheck(statement), statement)
		result.Precondition = joinPreconditions(result.Precondition, formatConflictTargetCheck(statement, result.SQL))
		t.setPrecondition(&result)
		result.Columns = slices.Grow(result.Columns, len(fields))
		for index := range fields {
			result.Columns = append(result.Columns, t.describeField(&fields[index]))
		}
	})
	for index := range t.parameters {
		t.parameters[index].Kind = cmp.Or(t.parameters[index].Kind, types.Text)
	}
	result.Parameters, result.NeedsLiterals, result.HasReturningStar = t.parameters, t.needsLiterals, t.hasReturningStar
	result.TimeZoneUse, result.DerivedParameters = t.timeZoneUse, t.derivedParameters
	result.OmittedLockError = t.omittedLockError
	return result, cmp.Or(t.catalogError, err)
}

// joinPreconditions returns a query with one column that runs first and second. Each is such a query, or empty.
func joinPreconditions(first, second string) string {
	if first == "" || second == "" {
		return first + second
	}
	return "SELECT (" + first + ") IS (" + second + ")"
}

// translation is the state that a statement shares with the definitions that it uses.
type translation struct {
	constantTracker
	variantTracker
	catalog          Catalog
	unmarked         *unmarkedTable
	catalogError     error
	parameters       []Parameter
	needsLiterals    bool
	hasReturningStar bool
	needsRangeCheck  bool
	timeZoneUse      string
	work, depth      int
	// expansion reserves memory for the work beyond coveredWork.
	expansion   memory.Reservation
	coveredWork int
	// sourceNames holds the tables and views of the FROM clauses so far. "" stands for unknown tables.
	sourceNames []string
	// cascadedNames holds the tables that the foreign key actions of the statement change.
	cascadedNames []string
	// dependencies holds the facts about tables on which a new definition relies.
	dependencies []columnDependency
	// omittedLockError is Result.OmittedLockError.
	omittedLockError error
	// definitionIndex is set if only the names in one stored definition are of interest.
	definitionIndex *definitionIndex
	// formColumns must hold only stored forms when the statement starts.
	formColumns []*formColumn
	// aliasCount and collationCount count the generated table aliases and COLLATE operators.
	aliasCount, collationCount int
	// clauseNumber increases between the clauses that PostgreSQL analyzes in another order.
	clauseNumber int
	// reusesParameter is set if a parameter occurs again after its kind was inferred.
	reusesParameter bool
	// parameterUseCounts is nil until bindAsLocalTime needs it.
	parameterUseCounts []int
	// followsClauseOrder is set if only the kinds of the parameters are of interest. See inferInClauseOrder.
	followsClauseOrder bool
	// volatileCount counts the calls of functions that return another value each time.
	volatileCount int
	// derivedNumbers maps the SQL of the call of each of derivedParameters to its placeholder number.
	derivedParameters []DerivedParameter
	derivedNumbers    map[string]int
	// hasDayCountOperand is set if an operand so far of the expression that is being lowered has isDayCount.
	hasDayCountOperand bool
	// typings covers the operands so far of the expression that is being lowered.
	typings typingSet
	scale   scaleTracker
}

// translator lowers the trees of one text. Its methods report an error by panicking with a *sqlstate.Error.
type translator struct {
	*translation
	text string
	// isDefinition is set if the result is stored in the schema. It then has no guards.
	isDefinition bool
	// isPostgreSQL is set if text has the meaning that PostgreSQL gives it. Otherwise only the types are PostgreSQL's.
	isPostgreSQL bool
	// isSQLiteClient makes the exceptions of SemanticsMixed.
	isSQLiteClient bool
	// hasOnlyMarkedTables is set for such a client if each typed table has a marker. Unlike isPostgreSQL, it stays set in a view.
	hasOnlyMarkedTables bool
	// isAssigning is set while the values of a write are lowered.
	isAssigning bool
	// isSQLiteText holds the conditional expressions and literals whose value a column with hasSQLiteReaders receives.
	isSQLiteText map[*syntax.Expression]bool
	// isForeign is set for a stored definition, which only had to satisfy SQLite.
	isForeign bool
	// audit is set if the result is discarded, because only differences from SQLite are of interest.
	audit *audit
	// definitionName is that of the view or trigger that is being audited.
	definitionName syntax.Token
}

func catchError(run func()) (err error) {
	defer sqlstate.RecoverError(&err)
	run()
	return nil
}

func (t *translation) addWork(amount int) {
	t.work += amount
	if t.work > maxWork || t.depth > maxDepth {
		panic(sqlstate.NewError(sqlstate.StatementTooComplex, "the statement is too large or too deeply nested after its views and stars are expanded"))
	}
	t.reserveExpansion()
}

func (t *translation) enterLevel() {
	const levelWork = 64
	t.depth++
	t.addWork(levelWork)
}

func (t *translation) leaveLevel() { t.depth-- }

// lowerStatement returns the SQL and its result columns. outer has the rows of a trigger.
func (t *translator) lowerStatement(statement syntax.Statement, outer *scope) (string, []field) {
	switch statement := statement.(type) {
	case *syntax.Select:
		lowered := t.lowerSelect(statement, outer, nil)
		// FOR UPDATE matters only at the end of a statement, because every transaction is serializable.
		return lowered.formatSQL(false) + formatClause("", statement.Lock.GetText(t.text)), lowered.fields
	case *syntax.Insert:
		return t.lowerInsert(statement, outer)
	case *syntax.Update:
		return t.lowerUpdate(statement, outer)
	case *syntax.Delete:
		return t.lowerDelete(statement, outer)
	case *syntax.Explain:
		sql, _ := t.lowerStatement(statement.Statement, outer)
		sql, _ = syntax.CutStatement(sql) // A second statement would run.
		t.formColumns = nil
		return statement.Prefix.GetText(t.text) + " " + sql, nil
	default:
		return t.lowerSchemaChange(statement), nil
	}
}

func (t *translator) describeField(result *field) Column {
	column := Column{Name: result.name, Type: result.Type}
	switch {
	case result.form == formUntyped && len(result.parameters) > 0:
		column.Type.Kind = cmp.Or(t.parameters[result.parameters[0]].Kind, types.Text)
	case result.Kind == types.Any:
		column.Type.Kind, column.IsDynamic = result.likelyKind, true
	}
	return column
}
