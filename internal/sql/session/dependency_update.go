package session

import "quorate/internal/sql/translate"

// prepareDependencyUpdate precedes sql, a schema change.
func (s *Session) prepareDependencyUpdate(sql string) (translate.DependencyUpdate, error) {
	if s.keepsLegacyBehavior() {
		return translate.DependencyUpdate{}, nil
	}
	return s.catalog.Schema.PrepareDependencyUpdate(sql)
}

// updateDependencies follows that schema change.
func (s *Session) updateDependencies(update translate.DependencyUpdate) error {
	sql, err := update.FormatStatements()
	if sql == "" || err != nil {
		return err
	}
	return s.EditSchema(sql)
}
