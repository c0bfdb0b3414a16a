package session

import (
	"quorate/internal/query"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/typed"
	"quorate/internal/sql/types"
)

// preparedStatement is the first statement of a SQL text.
type preparedStatement struct {
	*sqlite.Statement
	findings
	textLength int
	// isLast reports whether no statement follows in the text.
	isLast   bool
	isCached bool
	// wasReused is set at each cache hit, and cleared when the eviction passes the statement.
	wasReused  bool
	columns    []query.Column
	parameters parameterList
	locking    lockingState
	rangeTypes map[string][]types.Type
	keyUse     keyUse
	typing     typingState
	// typedPlan is set if the statement is the translation of another.
	typedPlan *typed.Plan
	// action, if set, runs before the statement.
	action func() error
}

// prepare returns the statement at offset in source.SQL, the text of script, or nil if none remains. The
// caller must release it.
func (s *Session) prepare(script *sqlite.Script, source *query.Statement, offset int) (*preparedStatement, error) {
	text := source.SQL[offset:]
	statement, shouldCache := s.cache.find(text)
	if statement != nil {
		return statement, nil
	}
	shouldCache = shouldCache || len(source.Parameters) > 0 && s.cachesFirstUse(text)
	statement, err := s.compile(script, source, offset, shouldCache)
	if statement != nil && shouldCache && statement.traits&TraitStateful == 0 {
		s.cache.add(text, statement, s.getMaxCacheCost())
	}
	return statement, err
}

// compile is prepare without the cache.
func (s *Session) compile(script *sqlite.Script, source *query.Statement, offset int, isPersistent bool) (*preparedStatement, error) {
	text, analysis := source.SQL[offset:], source.Analysis
	if offset > 0 || !analysis.IsKnown {
		analysis = syntax.SQLite.Summarize(text).Analysis
	}
	s.host.findings = findings{}
	replacement, names, err := anonymizeParameters(text, analysis.HasManyPlaceholders)
	if err != nil {
		return nil, err
	}
	compiled, length, clause, err := compileStatement(script, offset, text, replacement, isPersistent)
	if s.host.appliesSettings { // A PRAGMA takes effect even if a syntax error follows it.
		s.transaction.traits |= s.host.findings.traits & TraitStateful
	}
	if compiled == nil {
		if syntax.ExceedsTokenLimit(text) {
			return nil, err
		}
		sql, rest := syntax.CutStatement(text)
		if parsed, isAlterColumn := syntax.ParseAlterColumn(sql); isAlterColumn && query.GetClass(err) == query.ClassSQL {
			return s.prepareColumnAlteration(parsed, text, len(text)-len(rest))
		}
		if analysis.Verb == query.VerbDrop {
			return s.prepareVirtualTableDrop(text, err)
		}
		return nil, err
	}
	if names == nil {
		names = compiled.GetParameterNames()
	}
	statement := newPreparedStatement(compiled, s.host.findings, text, length)
	statement.parameters, statement.locking.clause = newParameterList(names), clause
	if err := s.applyAnalysis(statement, &analysis, text[:length]); err != nil {
		compiled.Close()
		return nil, err
	}
	if statement.traits&TraitChangesSchema != 0 && analysis.Verb == query.VerbAlter {
		statement.columns = nil // SQLite reports those of the query with which it checks the existing rows.
	}
	return statement, nil
}

// applyAnalysis applies the rules that SQLite's authorizer cannot decide to statement, which was compiled from sql.
func (s *Session) applyAnalysis(statement *preparedStatement, analysis *query.Analysis, sql string) error {
	switch {
	case analysis.TypeNameError != nil:
		return analysis.TypeNameError
	case analysis.Verb == query.VerbExplain:
		statement.findings = findings{traits: statement.traits & TraitStateful, usedTables: statement.usedTables}
	case analysis.Verb == query.VerbCreate:
		return s.checkDefinitionNames(sql)
	case analysis.Verb == query.VerbPragma && statement.traits&traitReadsDataVersion != 0:
		s.host.denyPragma("data_version")
		return s.host.refusal
	case analysis.Verb == query.VerbAlter:
		drops, err := s.buildFormIndexDrops(sql)
		if drops != "" {
			statement.action = func() error { return s.ExecuteTrusted(drops) }
		}
		return err
	}
	return nil
}

// prepareAction returns an empty statement with the current findings that runs action. It stands for the
// first length bytes of text, a schema change that SQLite cannot compile.
func (s *Session) prepareAction(text string, length int, action func() error) (*preparedStatement, error) {
	compiled, err := s.Prepare("DROP TABLE IF EXISTS sqlite_nonexistent")
	if err != nil {
		return nil, err
	}
	prepared := newPreparedStatement(compiled, s.host.findings, text, length)
	prepared.action = action
	return prepared, nil
}

func newPreparedStatement(compiled *sqlite.Statement, found findings, text string, length int) *preparedStatement {
	statement := &preparedStatement{
		Statement: compiled, findings: found, textLength: length, isLast: syntax.FindStatementStart(text[length:]) < 0,
		columns: compiled.GetColumns(),
	}
	if !compiled.IsReadOnly() {
		statement.traits |= TraitWrites
	}
	return statement
}

func (p *preparedStatement) release() {
	p.Reset()
	if !p.isCached {
		p.Close()
	}
}

// Describe compiles the first statement of sql without running it.
func (s *Session) Describe(sql string) ([]query.Column, Traits, error) {
	s.host.appliesSettings, s.host.refusal = false, nil
	script := s.NewScript(sql)
	defer script.Close()
	statement, err := s.prepare(&script, &query.Statement{SQL: sql}, 0)
	if statement == nil {
		return nil, 0, s.explainError(err)
	}
	defer statement.release()
	return statement.columns, statement.traits, nil
}

// explainError replaces the error that SQLite reports for a denied action with the reason.
func (s *Session) explainError(err error) error {
	if err != nil && s.host.refusal != nil && !s.WasInterrupted() {
		return s.host.refusal
	}
	return err
}
