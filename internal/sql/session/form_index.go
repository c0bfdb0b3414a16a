package session

import (
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// checkPrecondition runs query.Statement.Precondition.
func (s *Session) checkPrecondition(sql string) error {
	script := s.NewScript(sql)
	defer script.Close()
	statement, err := s.prepare(&script, &query.Statement{SQL: sql}, 0)
	if statement == nil {
		return err
	}
	defer statement.release()
	if statement.traits != 0 {
		return errReadOnly
	}
	_, err = statement.Step()
	return err
}

// buildFormIndexDrops returns the statements that must precede sql if it drops a column. SQLite refuses
// to drop an indexed column, and the client did not create its form index.
func (s *Session) buildFormIndexDrops(sql string) (drops string, _ error) {
	sql, _ = syntax.CutStatement(sql)
	tree, err := parseWithinBudget(sql)
	drop, isDrop := tree.(*syntax.DropColumn)
	if !isDrop {
		return "", err
	}
	err = s.ForEachRow("SELECT sql FROM sqlite_schema WHERE name GLOB '"+types.FormIndexPrefix+"*' AND tbl_name = "+
		syntax.QuoteString(drop.Table.Unquote())+" COLLATE NOCASE", func(row []query.Value) error {
		definition, _ := syntax.SQLite.Parse(string(row[0].Bytes()))
		index, isIndex := definition.(*syntax.CreateIndex)
		if isIndex && strings.EqualFold(index.Columns[0].Expression.Token.Unquote(), drop.Column.Unquote()) {
			drops += "DROP INDEX " + syntax.QuoteIdentifier(index.Name.Unquote()) + ";"
		}
		return nil
	})
	return drops, err
}
