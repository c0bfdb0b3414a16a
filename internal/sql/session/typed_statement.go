package session

import (
	"quorate/internal/query"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/typed"
)

// maxVariantCount bounds the compiled translations of one statement.
const maxVariantCount = 16

// typingState is what a prepared statement needs under query.Statement.EnforcesTypes.
type typingState struct {
	isAnalyzed bool
	// statement is nil if the prepared statement runs as it is written.
	statement  *typed.Statement
	parameters parameterList
	// variants is keyed by the signature of the parameter values.
	variants map[string]*typedVariant
}

// typedVariant is a translation. Its statements are not in the statement cache, which could close them in use.
type typedVariant struct {
	plan *typed.Plan
	// compiled is nil for a schema change, and precondition if plan has none.
	compiled, precondition *preparedStatement
}

func (t *typingState) setStatement(statement *typed.Statement) {
	t.isAnalyzed, t.statement = true, statement
	if statement != nil {
		t.parameters, t.variants = newParameterList(statement.ParameterNames), map[string]*typedVariant{}
	}
}

func (t *typingState) closeVariants() {
	for _, variant := range t.variants {
		variant.close()
	}
	clear(t.variants)
}

func (v *typedVariant) close() {
	for _, statement := range [...]*preparedStatement{v.compiled, v.precondition} {
		if statement != nil {
			statement.Close()
		}
	}
}

func (s *Session) describeColumns(sql string) ([]query.Column, error) {
	compiled, err := s.Prepare(sql)
	if err != nil {
		return nil, err
	}
	defer compiled.Close()
	return compiled.GetColumns(), nil
}

// prepareTranslatable handles compileError, the failure of the first statement of text. If that statement
// has a translation, the result is a placeholder from which runWithTypes runs it.
func (s *Session) prepareTranslatable(text string, compileError error) (*preparedStatement, error) {
	if class := query.GetClass(compileError); class != query.ClassSQL && class != query.ClassInvalid || s.host.refusal != nil {
		return nil, compileError
	}
	if syntax.ExceedsTokenLimit(text) { // It has no translation, and no timeout would interrupt the passes over its text.
		return nil, compileError
	}
	sql, rest := syntax.CutStatement(text)
	translatable, err := s.catalog.PrepareUncompiled(sql)
	if err != nil {
		compileError = err
	}
	compiled, err := s.Prepare("SELECT 1") // It also reports an interruption or a failure of the catalog's queries.
	if err != nil {
		return nil, err
	}
	if translatable == nil {
		compiled.Close()
		return nil, compileError
	}
	var found findings
	if syntax.Analyze(sql).ChangesSchema {
		found.traits = TraitStateful | TraitChangesSchema
	}
	placeholder := newPreparedStatement(compiled, found, text, len(text)-len(rest))
	placeholder.columns = nil
	placeholder.typing.setStatement(translatable)
	return placeholder, nil
}

// runWithTypes is runStatement, but runs the translation of a statement that uses a typed table.
func (r *scriptRun) runWithTypes(statement *preparedStatement, sql string) (err error) {
	s := r.session
	if err := s.analyzeTyping(statement, sql); err != nil {
		return err
	}
	if statement.typing.statement == nil {
		return r.runStatement(statement, removeMarkers(sql))
	}
	variant, values, err := s.selectVariant(statement, &r.binder, s.typedSource.Parameters[:0])
	defer clear(values)
	if err != nil {
		return statement.typing.statement.AddMarkerHint(err)
	}
	written := r.binder
	s.typedSource.Parameters, s.typedSource.DeniesSchemaChange = values, written.source.DeniesSchemaChange
	r.binder = binder{source: &s.typedSource, hasNumbers: true}
	err = r.runVariant(variant, statement.isLast)
	r.binder = written
	return statement.typing.statement.AddMarkerHint(err)
}

func (s *Session) analyzeTyping(statement *preparedStatement, sql string) error {
	if statement.typing.isAnalyzed {
		return nil
	}
	translatable, err := s.catalog.Prepare(sql, statement.usedTables, statement.traits&TraitChangesSchema != 0)
	if err == nil {
		statement.typing.setStatement(translatable)
	}
	return err
}

// selectVariant returns the translation of statement for the next values of source, and appends its parameters to values.
func (s *Session) selectVariant(statement *preparedStatement, source *binder, values []query.Value) (*typedVariant, []query.Value, error) {
	err := source.takeValues(&statement.typing.parameters, statement.isLast, func(_ int, value *query.Value) error {
		values = append(values, *value)
		return nil
	})
	if err != nil {
		return nil, values, err
	}
	variant, err := s.getVariant(statement, values)
	if err == nil {
		values, err = variant.plan.ConvertParameters(values)
	}
	return variant, values, err
}

func (r *scriptRun) runVariant(variant *typedVariant, isLast bool) error {
	if variant.precondition != nil {
		if err := variant.precondition.Execute(); err != nil {
			return err
		}
	}
	if variant.compiled != nil {
		defer variant.compiled.Reset()
		return r.runStatement(variant.compiled, variant.plan.SQL)
	}
	for rest := variant.plan.SQL; ; { // Each statement of a schema change can depend on the one before.
		part, err := r.session.compileUncached(rest)
		if err != nil {
			return err
		}
		isLastPart := part.isLast
		part.isLast = isLastPart && isLast
		err = r.runStatement(part, rest[:part.textLength])
		part.release()
		if err != nil || isLastPart {
			return err
		}
		rest = rest[part.textLength:]
	}
}

// compileUncached compiles the first statement of sql, which must have one.
func (s *Session) compileUncached(sql string) (*preparedStatement, error) {
	script := s.NewScript(sql)
	defer script.Close()
	return s.compile(&script, &query.Statement{SQL: sql}, 0, false)
}

func (s *Session) getVariant(statement *preparedStatement, values []query.Value) (*typedVariant, error) {
	typing := &statement.typing
	s.signature = typing.statement.AppendSignature(s.signature[:0], values)
	if variant := typing.variants[string(s.signature)]; variant != nil {
		return variant, nil
	}
	plan, err := s.catalog.CreatePlan(typing.statement, s.signature)
	variant := &typedVariant{plan: plan}
	if err == nil && plan.Precondition != "" {
		variant.precondition, err = s.compileUncached(plan.Precondition)
	}
	if err == nil && statement.traits&TraitChangesSchema == 0 {
		variant.compiled, err = s.compileUncached(plan.SQL)
	}
	if err != nil {
		variant.close()
		return nil, err
	}
	if compiled := variant.compiled; compiled != nil {
		compiled.isLast, compiled.typedPlan = statement.isLast, plan
		compiled.columns = typing.statement.NameColumns(plan, statement.columns, compiled.columns)
	}
	if len(typing.variants) == maxVariantCount {
		typing.closeVariants()
	}
	typing.variants[string(s.signature)] = variant
	if statement.isCached && len(typing.variants) > 1 {
		s.cache.cost += len(plan.SQL) + statementCost
	}
	return variant, nil
}
