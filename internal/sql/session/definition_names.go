package session

import "quorate/internal/sql/syntax"

// checkDefinitionNames refuses a new table or index in which SQLite would read a misspelled
// double-quoted name as a string. SQLite's own setting for that also makes every ALTER TABLE fail
// once any restored definition holds a double-quoted string.
func (s *Session) checkDefinitionNames(statement string) error {
	statement, _ = syntax.CutStatement(statement)
	strict := syntax.RequoteDefinition(statement)
	if strict == statement {
		return nil
	}
	compiled, err := s.Prepare(strict)
	if err == nil {
		compiled.Close()
	}
	return err
}
