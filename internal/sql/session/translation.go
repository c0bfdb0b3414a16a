package session

import "quorate/internal/query"

// Translate returns a statement without EnforcesTypes that has the effect of source, one statement, for
// as long as the schema stays the same. SQL that is added to it keeps SQLite's typing.
func (s *Session) Translate(source *query.Statement) (query.Statement, error) {
	result := *source
	if result.EnforcesTypes = false; !source.EnforcesTypes {
		return result, nil
	}
	s.host.appliesSettings, s.host.refusal = false, nil
	statement, err := s.compileUncached(source.SQL)
	if err != nil {
		statement, err = s.prepareTranslatable(source.SQL, err)
	}
	if statement == nil {
		return result, s.explainError(err)
	}
	defer statement.release()
	if err := s.analyzeTyping(statement, source.SQL); err != nil || statement.typing.statement == nil {
		result.SQL = removeMarkers(source.SQL)
		return result, err
	}
	variant, values, err := s.selectVariant(statement, &binder{source: source}, nil)
	if err == nil {
		result.SQL, result.Precondition, result.Parameters, result.Names = variant.plan.SQL, variant.plan.Precondition, values, nil
		result.Analysis = query.Analysis{}
	}
	return result, err
}
