package hrana

import (
	"slices"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// completeKnexValues returns s.values. If s is a multi-row insert of Knex, it appends NULL for each
// column that the last rows omit, because Knex's driver sends no trailing undefined value.
func (s *step) completeKnexValues() []query.Value {
	text := s.source.text
	if len(s.names) > 0 || !isKnexMultiRowInsert(text) {
		return s.values
	}
	values, placeholderCount := slices.Clip(s.values), 0
	for token := range syntax.ListPlaceholders(text) {
		if placeholderCount++; placeholderCount <= len(values) && token.Text == "?" {
			continue
		}
		if !strings.HasPrefix(text[token.Offset:], "? as `") {
			return s.values
		}
		values = append(values, query.Value{})
	}
	return values
}

func isKnexMultiRowInsert(text string) bool {
	rest, isInsert := strings.CutPrefix(text, "insert into `")
	if strings.HasPrefix(text, "with ") {
		_, rest, isInsert = strings.Cut(text, ") insert into `")
	}
	return isInsert && strings.Contains(rest, "` union all select ")
}
