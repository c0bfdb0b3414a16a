package session

import (
	"cmp"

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
	isLast     bool
	isCached   bool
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

// prepare returns the statement at offset in sql, the text of script, or nil if none remains. The
// caller must release it.
func (s *Session) prepare(script *sqlite.Script, sql string, offset int) (*preparedStatement, error) {
	text := sql[offset:]
	statement, shouldCache := s.cache.find(text)
	if statement != nil {
		return statement, nil
	}
	statement, err := s.compile(script, text, offset, shouldCache)
	if statement != nil && shouldCache && statement.traits&TraitStateful == 0 {
		s.cache.add(text, statement)
	}
	return statement, err
}

// compile is prepare without the cache. text is the script from offset on.
func (s *Session) compile(script *sqlite.Script, text string, offset int, isPersistent bool) (*preparedStatement, error) {
	s.host.findings = findings{}
	replacement, names, err := anonymizeParameters(text)
	if err != nil {
		return nil, err
	}
	compiled, length, clause, err := compileStatement(script, offset, text, replacement, isPersistent)
	if s.host.appliesSettings { // A PRAGMA takes effect even if a syntax error follows it.
		s.transaction.traits |= s.host.findings.traits & TraitStateful
	}
	if compiled == nil {
		sql, rest := syntax.CutStatement(text)
		if parsed, isAlterColumn := syntax.ParseAlterColumn(sql); isAlterColumn && query.GetClass(err) == query.ClassSQL {
			return s.prepareColumnAlteration(parsed, text, len(text)-len(rest))
		}
		return s.prepareVirtualTableDrop(text, err)
	}
	if err := cmp.Or(checkTypeNames(text[:length]), s.checkDefinitionNames(text[:length])); err != nil {
		compiled.Close()
		return nil, err
	}
	if names == nil {
		names = compiled.GetParameterNames()
	}
	statement := newPreparedStatement(compiled, s.host.findings, text, length)
	statement.parameters, statement.locking.clause = newParameterList(names), clause
	if statement.traits&traitReadsDataVersion != 0 && syntax.GetVerb(text).Is("PRAGMA") {
		compiled.Close()
		s.host.denyPragma("data_version")
		return nil, s.host.refusal
	}
	drops, err := s.buildFormIndexDrops(text[:length])
	if err != nil {
		compiled.Close()
		return nil, err
	}
	if drops != "" {
		statement.action = func() error { return s.ExecuteTrusted(drops) }
	}
	return statement, nil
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
		Statement: compiled, findings: found, textLength: length, isLast: syntax.GetVerb(text[length:]).Kind == syntax.KindEnd,
		columns: compiled.GetColumns(),
	}
	verb := syntax.GetVerb(text[:length])
	switch {
	case verb.Is("EXPLAIN"):
		statement.findings = findings{traits: found.traits & TraitStateful, usedTables: found.usedTables}
	case !compiled.IsReadOnly():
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
	statement, err := s.prepare(&script, sql, 0)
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
