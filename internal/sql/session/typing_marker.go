package session

import (
	"slices"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/translate"
	"quorate/internal/sql/types"
)

// tableTyping is the typing that a table had before a schema change. name is "" if the change cannot affect one.
type tableTyping struct {
	name, marker string
	// isInherited says that marker comes from a dropped table of that name.
	isInherited bool
}

// readTableTyping precedes sql, a schema change. ALTER TABLE can drop a marker with its column, and both it
// and DROP INDEX can change the evidence from which the typing of a table without a marker is inferred.
func (s *Session) readTableTyping(sql string) (typing tableTyping, err error) {
	scanner := syntax.NewScanner(sql)
	switch verb, object := scanner.Next(), scanner.Next(); {
	case s.keepsLegacyBehavior():
	case verb.Is("ALTER") && !translate.NamesTypingMarker(sql):
		name, action := scanner.Next(), scanner.Next()
		if action.Is(".") {
			name, action = scanner.Next(), scanner.Next()
		}
		typing.name = name.Unquote()
		if action.Is("RENAME") && scanner.Next().Is("TO") {
			if newName := scanner.Next().Unquote(); slices.Contains(s.transaction.droppedTypedTables, strings.ToLower(newName)) {
				return s.inheritTyping(typing.name, newName)
			}
		}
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

func (s *Session) readRelation(tableName string) (*translate.Relation, error) {
	var definitions []string
	err := s.ForEachRow(translate.FormatDefinitionQuery(tableName), func(row []query.Value) error {
		definitions = append(definitions, string(row[0].Bytes()))
		return nil
	})
	return translate.ParseRelation(definitions), err
}

// recordDroppedTyping precedes the DROP TABLE of tableName.
func (s *Session) recordDroppedTyping(tableName string) error {
	relation, err := s.readRelation(tableName)
	if relation != nil && relation.HasTypedMarker() {
		s.transaction.droppedTypedTables = append(s.transaction.droppedTypedTables, strings.ToLower(tableName))
	}
	return err
}

// inheritTyping precedes the last step of a rebuild, which renames tableName to newName, a dropped typed table.
func (s *Session) inheritTyping(tableName, newName string) (tableTyping, error) {
	relation, err := s.readRelation(tableName)
	if relation == nil || err != nil {
		return tableTyping{}, err
	}
	marker, err := relation.GetInheritedMarker(newName)
	return tableTyping{name: newName, marker: marker, isInherited: true}, err
}

// restoreTableTyping adds a marker if the schema change since readTableTyping has changed the typing.
func (s *Session) restoreTableTyping(earlier tableTyping) error {
	if earlier.marker == "" {
		return nil
	}
	relation, err := s.readRelation(earlier.name)
	if relation == nil || err != nil {
		return err
	}
	if marker := relation.GetTypingMarker(); marker == "" || marker == earlier.marker {
		return nil
	}
	if definition := relation.FormatWithTypedComment(); earlier.isInherited && definition != "" {
		return s.EditSchema("UPDATE sqlite_schema SET sql = " + syntax.QuoteString(definition) + " WHERE type = 'table' AND name = " + syntax.QuoteString(earlier.name))
	}
	return s.ExecuteTrusted("ALTER TABLE " + syntax.QuoteIdentifier(earlier.name) + " ADD CONSTRAINT " + earlier.marker + " CHECK (1)")
}
