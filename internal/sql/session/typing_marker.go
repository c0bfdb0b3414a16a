package session

import (
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/translate"
	"quorate/internal/sql/types"
)

// tableTyping is the typing that a table had before a schema change. name is "" if the change cannot affect one.
type tableTyping struct{ name, marker string }

// readTableTyping precedes sql, a schema change. ALTER TABLE can drop a marker with its column, and both it
// and DROP INDEX can change the evidence from which the typing of a table without a marker is inferred.
func (s *Session) readTableTyping(sql string) (typing tableTyping, err error) {
	scanner := syntax.NewScanner(sql)
	switch verb, object := scanner.Next(), scanner.Next(); {
	case s.keepsLegacyBehavior():
	case verb.Is("ALTER") && !translate.NamesTypingMarker(sql):
		name := scanner.Next()
		if scanner.Next().Is(".") {
			name = scanner.Next()
		}
		typing.name = name.Unquote()
	case verb.Is("DROP") && object.Is("INDEX"):
		typing.name, err = s.findFormIndexTable(sql)
	}
	if typing.name != "" && err == nil {
		typing.marker, err = s.readTypingMarker(typing.name)
	}
	return typing, err
}

// findFormIndexTable returns "" unless sql drops a form index.
func (s *Session) findFormIndexTable(sql string) (tableName string, _ error) {
	sql, _ = syntax.CutStatement(sql)
	tree, _ := syntax.SQLite.Parse(sql)
	drop, isDrop := tree.(*syntax.Drop)
	if !isDrop || !strings.HasPrefix(strings.ToLower(drop.Name.Unquote()), types.FormIndexPrefix) {
		return "", nil
	}
	err := s.ForEachRow("SELECT tbl_name FROM sqlite_schema WHERE type = 'index' AND name = "+syntax.QuoteString(drop.Name.Unquote())+" COLLATE NOCASE",
		func(row []query.Value) error {
			tableName = string(row[0].Bytes())
			return nil
		})
	return tableName, err
}

// readTypingMarker returns translate.Relation.GetTypingMarker, or "" if tableName is no ordinary table.
func (s *Session) readTypingMarker(tableName string) (string, error) {
	relation, err := s.readRelation(tableName)
	if relation == nil {
		return "", err
	}
	return relation.GetTypingMarker(), err
}

// readRelation bypasses s.catalog. It returns nil if tableName is no ordinary table or view.
func (s *Session) readRelation(tableName string) (*translate.Relation, error) {
	var definitions []string
	err := s.ForEachRow(translate.FormatDefinitionQuery(tableName), func(row []query.Value) error {
		definitions = append(definitions, string(row[0].Bytes()))
		return nil
	})
	return translate.ParseRelation(definitions), err
}

// restoreTableTyping adds a marker if the schema change since readTableTyping has changed the typing.
func (s *Session) restoreTableTyping(earlier tableTyping) error {
	if earlier.marker == "" {
		return nil
	}
	marker, err := s.readTypingMarker(earlier.name)
	if marker == "" || marker == earlier.marker || err != nil {
		return err
	}
	return s.ExecuteTrusted("ALTER TABLE " + syntax.QuoteIdentifier(earlier.name) + " ADD CONSTRAINT " + earlier.marker + " CHECK (1)")
}
