package session

import (
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// checkDefinitionNames refuses a new table or index in which SQLite would read a misspelled
// double-quoted name as a string. SQLite's own setting for that also makes every ALTER TABLE fail
// once any restored definition holds a double-quoted string.
func (s *Session) checkDefinitionNames(statement string) error {
	statement, _ = syntax.CutStatement(statement)
	strict := syntax.RequoteDefinition(statement)
	if strict == statement {
		return s.checkQueryNames(statement)
	}
	return s.checkCompilation(strict)
}

// checkQueryNames examines the query of CREATE VIEW or CREATE TABLE ... AS. The statement keeps the double
// quotes in a result expression without an alias, whose text is the name of the column.
func (s *Session) checkQueryNames(statement string) error {
	if !strings.Contains(statement, `"`) {
		return nil
	}
	definition, err := parseWithinBudget(statement)
	if err != nil {
		return err
	}
	var tree *syntax.Select
	switch definition := definition.(type) {
	case *syntax.CreateView:
		tree = definition.Select
	case *syntax.CreateTable:
		tree = definition.Select
	}
	if tree == nil {
		return nil
	}
	written := tree.GetText(statement)
	strict := syntax.RequoteNames(written)
	if strict == written || s.keepsLegacyBehavior() {
		return nil
	}
	err = s.checkCompilation(written)
	if err == nil {
		return s.checkCompilation(strict)
	}
	if query.GetClass(err) == query.ClassSQL { // A view can name a table that is created later.
		return nil
	}
	return err
}

func (s *Session) checkCompilation(sql string) error {
	compiled, err := s.Prepare(sql)
	if err == nil {
		compiled.Close()
	}
	return err
}
