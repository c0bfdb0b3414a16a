package typed

import (
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"

	"quorate/internal/platform/memory"
	"quorate/internal/query"
	"quorate/internal/sql/function"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/translate"
	"quorate/internal/sql/types"
)

// Statement is one statement in SQLite's dialect that cannot run as it is written. It is valid until the
// schema changes.
type Statement struct {
	// ParameterNames has the placeholder for which each of $1, $2, ... stands in a Plan. It is "" for a plain "?".
	ParameterNames []string
	// text has those numbers in place of the placeholders.
	text    string
	dialect syntax.Dialect
	typing  typing
	// unmarkedTable names a table with typingInferred, if the statement has one and SQLite accepts it as it is written.
	unmarkedTable string
	// joinsByName is set by USING and NATURAL, after which a star can have another order than in SQLite.
	joinsByName bool
	// inferred is the plan in which every parameter takes its type from its use. It is nil if there is none.
	inferred *Plan
}

// Plan is the SQL that runs in place of a Statement. For a schema change it can hold several statements.
type Plan struct {
	translate.Result
	// comparesWithSQLite is set if the statement must fail where SQLite would give another result.
	comparesWithSQLite bool
	// convertsDefinitions is set for an element of ormSchemaQueries.
	convertsDefinitions bool
	// exactForms holds the text of the reals that ConvertParameters has converted.
	exactForms []byte
	// occursInSQL is false for a parameter that only derived parameters use.
	occursInSQL []bool
}

// Prepare returns nil if sql, one statement, needs no change. usedTables holds the relations that SQLite
// reported when it compiled sql, including those of views, triggers and foreign keys.
func (c *Catalog) Prepare(sql string, usedTables []string, changesSchema bool) (*Statement, error) {
	if isORMSchemaQuery(sql) && len(usedTables) == 0 {
		s := newUntranslatedStatement(sql)
		s.inferred.convertsDefinitions = true
		return s, nil
	}
	if !changesSchema {
		return c.prepareTranslation(sql, usedTables, false)
	}
	restored := translate.RestoreMarkerComments(sql)
	s, err := c.prepareTranslation(restored, usedTables, true)
	if s == nil && err == nil && restored != sql {
		s = newUntranslatedStatement(restored)
	}
	return s, err
}

func newUntranslatedStatement(sql string) *Statement {
	s := newStatement(sql, syntax.SQLite, false)
	s.inferred = &Plan{Result: translate.Result{SQL: s.text, Parameters: make([]translate.Parameter, len(s.ParameterNames))}}
	return s
}

func (c *Catalog) prepareTranslation(sql string, usedTables []string, changesSchema bool) (*Statement, error) {
	lowest, highest, err := c.getTypingRange(usedTables)
	if err != nil || highest == typingNone && !changesSchema || changesSchema && translate.IsTranslated(sql) {
		return nil, err
	}
	s, isParsed, needsChange := newStatement(sql, syntax.SQLite, true), false, true
	err = s.withTree(func(tree syntax.Statement) error {
		isParsed = true
		switch tree.(type) {
		case *syntax.CreateView, *syntax.CreateVirtualTable, *syntax.Drop, *syntax.DropColumn, *syntax.Maintenance, *syntax.Other:
			needsChange = false // A view is translated where it is used.
			return nil
		}
		if s.typing = highest; changesSchema || lowest != highest || highest == typingInferred {
			if err := c.findTyping(s, tree); err != nil {
				return err
			}
		}
		if s.typing != typingNone {
			return c.inferParameters(s, tree)
		}
		s = newUntranslatedStatement(sql)
		if changesSchema {
			s.inferred.SQL, err = translate.MarkDefinition(s.text, false, c)
		} else {
			s.inferred.SQL, s.inferred.Precondition, err = translate.CheckSideEffects(s.text, tree, c)
		}
		needsChange = s.inferred.SQL != s.text || s.inferred.Precondition != ""
		return err
	})
	if !isParsed && highest == typingNone && query.GetClass(err) == query.ClassSQL { // It exceeds only the limits of package syntax.
		return nil, nil
	}
	if err != nil || !needsChange {
		return nil, s.AddMarkerHint(err)
	}
	return s, nil
}

// PrepareUncompiled is Prepare for a statement that SQLite has refused. On a typed table it may use
// PostgreSQL's casts, literals and functions, as the hints of package translate advise. The result is nil otherwise.
// The error is that of a translation that has exceeded a limit, or translate.ErrNestedLock.
func (c *Catalog) PrepareUncompiled(sql string) (*Statement, error) {
	if hasExcessivePlaceholders(sql) {
		return nil, nil
	}
	for _, dialect := range [...]syntax.Dialect{syntax.PostgreSQL, syntax.SQLite} {
		s, isFinalRefusal := newStatement(sql, dialect, true), false
		err := s.withTree(func(tree syntax.Statement) error {
			if err := c.findTyping(s, tree); err != nil || s.typing == typingNone {
				return err
			}
			s.unmarkedTable = ""
			err := c.inferParameters(s, tree)
			isFinalRefusal = isLimitRefusal(err) || errors.Is(err, translate.ErrNestedLock)
			return err
		})
		if isFinalRefusal {
			return nil, err
		}
		if err == nil && s.inferred != nil {
			return s, nil
		}
	}
	return nil, nil
}

// isLimitRefusal reports whether err has the SQLSTATE class 53 (insufficient resources) or 54 (program limit exceeded).
func isLimitRefusal(err error) bool {
	refusal, found := errors.AsType[*sqlstate.Error](err)
	return found && (refusal.Code[:2] == "53" || refusal.Code[:2] == "54")
}

// hasExcessivePlaceholders reports whether sql has more anonymous placeholders than SQLite accepts.
func hasExcessivePlaceholders(sql string) bool {
	const maxPlaceholderCount = 32766
	count := 0
	for token := range syntax.ListPlaceholders(sql) {
		if token.Text == "?" {
			count++
		}
		if count > maxPlaceholderCount {
			return true
		}
	}
	return false
}

// inferParameters sets s.inferred. It ignores a refusal that the kinds of the parameter values may avoid.
func (c *Catalog) inferParameters(s *Statement, tree syntax.Statement) (err error) {
	s.inferred, err = c.translateTree(s, tree, make([]translate.Parameter, len(s.ParameterNames)))
	if isRefusal(err) && len(s.ParameterNames) > 0 && !errors.Is(err, translate.ErrNestedLock) {
		return nil
	}
	return err
}

// newStatement does not retain sql.
func newStatement(sql string, dialect syntax.Dialect, isForTranslation bool) *Statement {
	sql, _ = syntax.CutStatement(sql)
	s, numberByName := &Statement{dialect: dialect}, map[string]int{}
	var text strings.Builder
	text.Grow(len(sql))
	scanner, copiedEnd := dialect.NewScanner(sql), 0
	for token := scanner.Next(); token.Kind != syntax.KindEnd; token = scanner.Next() {
		s.joinsByName = s.joinsByName || token.IsAny("USING", "NATURAL")
		if shortened := shortenReal(token); shortened != "" && isForTranslation {
			text.WriteString(sql[copiedEnd:token.Offset] + shortened)
			copiedEnd = token.EndOffset()
		}
		if token.Kind != syntax.KindParameter {
			continue
		}
		// SQLite takes $1::date for the name of a parameter.
		number, _, hasCast := strings.Cut(token.Text, "::")
		if hasCast && strings.TrimRight(number, "0123456789") == "$" && dialect == syntax.SQLite && isForTranslation {
			return newStatement(sql, syntax.PostgreSQL, true)
		}
		if token.Text == "?" {
			s.ParameterNames = append(s.ParameterNames, "")
			numberByName[token.Text] = len(s.ParameterNames)
		} else if numberByName[token.Text] == 0 {
			s.ParameterNames = append(s.ParameterNames, strings.Clone(token.Text))
			numberByName[token.Text] = len(s.ParameterNames)
		}
		text.WriteString(sql[copiedEnd:token.Offset])
		text.WriteString(" $" + strconv.Itoa(numberByName[token.Text]) + " ")
		copiedEnd = token.EndOffset()
	}
	text.WriteString(sql[copiedEnd:])
	s.text = text.String()
	return s
}

// shortenReal returns the decimal that token stands for if it is a real as a dump or quote() writes it, such
// as 1.010000000000000009e+00 or 9.0e+999. It returns "" for any other token.
func shortenReal(token syntax.Token) string {
	const minDumpedLength = len("1.0100000000000000e+00")
	if token.Kind != syntax.KindNumber || !strings.Contains(token.Text, "e") {
		return ""
	}
	switch number, err := strconv.ParseFloat(token.Text, 64); {
	case math.IsInf(number, 0):
		return "(CAST('Infinity' AS REAL))"
	case err == nil && len(token.Text) >= minDumpedLength:
		return strconv.FormatFloat(number, 'e', -1, 64)
	default:
		return ""
	}
}

// withTree calls use with the syntax tree of s, which is too large to keep. It converts a refusal to a *query.Error.
func (s *Statement) withTree(use func(syntax.Statement) error) error {
	var reservation memory.Reservation
	defer reservation.Resize(0)
	if !reservation.RaiseTo(translate.EstimateBytesInDialect(s.dialect, s.text)) {
		return query.NewError(query.ClassOverloaded, "%v", memory.ErrExhausted)
	}
	tree, err := s.dialect.Parse(s.text)
	if err == nil {
		err = use(tree)
	}
	return convertRefusal(err)
}

func (c *Catalog) translateTree(s *Statement, tree syntax.Statement, parameters []translate.Parameter) (*Plan, error) {
	semantics := translate.SemanticsSQLite
	if s.typing == typingMarked {
		semantics = translate.SemanticsMixed
	}
	var result translate.Result
	var err error
	comparesWithSQLite := s.unmarkedTable != "" && s.dialect == syntax.SQLite
	if comparesWithSQLite {
		result, err = translate.TranslateUnmarked(s.unmarkedTable, semantics, s.text, tree, parameters, c)
	} else {
		result, err = translate.Translate(semantics, s.text, tree, parameters, c)
	}
	if _, createsTable := tree.(*syntax.CreateTable); createsTable && err == nil {
		result.SQL, err = translate.MarkDefinition(result.SQL, false, c)
	}
	if err != nil {
		return nil, err
	}
	plan := &Plan{Result: result, comparesWithSQLite: comparesWithSQLite, occursInSQL: make([]bool, len(parameters))}
	for token := range syntax.ListPlaceholders(result.SQL) {
		if number, _ := strconv.Atoi(token.Text[1:]); 0 < number && number <= len(parameters) {
			plan.occursInSQL[number-1] = true
		}
	}
	return plan, nil
}

// isRefusal distinguishes an error in a statement from a failure to read the schema.
func isRefusal(err error) bool {
	_, found := errors.AsType[*sqlstate.Error](err)
	return found
}

func convertRefusal(err error) error {
	if !isRefusal(err) {
		return err
	}
	message, code := sqlstate.EncodeFunctionError(err)
	return &query.Error{Class: query.ClassSQL, SQLiteCode: code, Message: message}
}

// AddMarkerHint names the markers in err, if it is an error that the types of a table without one may have caused.
func (s *Statement) AddMarkerHint(err error) error {
	if err == nil || s.unmarkedTable == "" {
		return err
	}
	table := syntax.QuoteIdentifier(s.unmarkedTable)
	hint := function.FormatMarkerHint(table)
	failure, found := errors.AsType[*query.Error](err)
	if !found || !sqlstate.IsFunctionError(failure) || strings.HasSuffix(failure.Message, hint) {
		return err
	}
	explained := *failure
	explained.Message += "\nTable " + table + " has no typing marker. " + hint
	return &explained
}

// NameColumns returns the result columns of plan. written and translated are those that SQLite reports for
// the client's text and for plan.SQL. Clients expect the former.
func (s *Statement) NameColumns(plan *Plan, written, translated []query.Column) []query.Column {
	isReordered := s.joinsByName && plan.Columns != nil && !slices.EqualFunc(written, plan.Columns, func(left query.Column, right translate.Column) bool {
		hasName := func(column query.Column) bool { return strings.EqualFold(column.Name, right.Name) }
		return hasName(left) || left.Table == "" && !slices.ContainsFunc(written, hasName)
	})
	if len(written) == len(translated) && !isReordered {
		return written
	}
	for index := range min(len(translated), len(plan.Columns)) {
		translated[index].Name = plan.Columns[index].Name
		// A cast of a boolean to an integer leaves the bare column, which the HTTP API would encode as true or false.
		if translated[index].DeclaredType == "boolean" && plan.Columns[index].Type.Kind == types.Integer {
			translated[index].DeclaredType = ""
		}
	}
	return translated
}
