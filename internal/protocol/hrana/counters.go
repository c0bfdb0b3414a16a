package hrana

import (
	"fmt"
	"strings"
	"unicode"

	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// The engine resets last_insert_rowid() and changes() for each transaction, whereas clients expect them
// to belong to the stream. Until the transaction has set its own, a call is replaced with the stream's value.

func getVerb(sql string) syntax.Token {
	scanner := syntax.NewScanner(sql)
	return scanner.NextVerb()
}

func isInsert(verb syntax.Token) bool { return verb.IsAny("INSERT", "REPLACE") }

func isRowChange(verb syntax.Token) bool { return isInsert(verb) || verb.IsAny("UPDATE", "DELETE") }

// buildStatement returns the statement that the database runs for current.
func (s *stream) buildStatement(current *step) query.Statement {
	sql, verb := current.source.text, getVerb(current.source.text)
	current.changesRows = isRowChange(verb)
	if (current.changesRows || verb.IsAny("SELECT", "VALUES")) && hasEmptyParentheses(sql) {
		sql, current.substitutions = s.substituteCounters(sql, isInsert(verb))
	}
	s.hasInserted = s.hasInserted || isInsert(verb)
	s.hasChanged = s.hasChanged || current.changesRows
	return query.Statement{SQL: sql, Parameters: current.values, Names: current.names}
}

// hasEmptyParentheses is false if sql calls no function without arguments. It spares most statements a scan.
func hasEmptyParentheses(sql string) bool {
	for _, rest, found := strings.Cut(sql, "("); found; _, rest, found = strings.Cut(rest, "(") {
		if next := strings.TrimLeftFunc(rest, unicode.IsSpace); next != "" && strings.IndexByte(")/-", next[0]) >= 0 {
			return true // The parenthesis closes, or a comment may follow it.
		}
	}
	return false
}

// substituteCounters also returns pairs of a replacement and the call that it replaces.
func (s *stream) substituteCounters(sql string, isInsert bool) (rewrittenSQL string, substitutions []string) {
	var rewritten strings.Builder
	copiedLength := 0
	scanner := syntax.NewScanner(sql)
	for name := scanner.Next(); name.Kind != syntax.KindEnd && (!isInsert || !name.Is("RETURNING")); name = scanner.Next() {
		var value int64
		switch {
		case name.Is("last_insert_rowid") && !s.hasInserted:
			value = s.lastInsertID
		case name.Is("changes") && !s.hasChanged:
			value = s.changeCount
		}
		lookahead := scanner
		if value == 0 || !lookahead.Next().Is("(") {
			continue
		}
		if closing := lookahead.Next(); closing.Is(")") {
			replacement := fmt.Sprintf("(%d+0*%d)", value, name.Offset) // It is unique, and no column number in ORDER BY.
			substitutions = append(substitutions, replacement, sql[name.Offset:closing.EndOffset()])
			rewritten.WriteString(sql[copiedLength:name.Offset] + replacement)
			copiedLength = closing.EndOffset()
		}
	}
	return rewritten.String() + sql[copiedLength:], substitutions
}

// restoreColumnNames undoes substitutions in the names that SQLite copies from the SQL text.
func restoreColumnNames(columns []query.Column, substitutions []string) []query.Column {
	if len(substitutions) == 0 {
		return columns
	}
	replacer, restored := strings.NewReplacer(substitutions...), make([]query.Column, len(columns))
	for index, column := range columns {
		column.Name = replacer.Replace(column.Name)
		restored[index] = column
	}
	return restored
}

// recordCounters takes the outcome of a successful INSERT, UPDATE or DELETE.
func (s *stream) recordCounters(outcome query.Outcome) {
	s.changeCount = outcome.RowsAffected
	if outcome.LastInsertID != 0 {
		s.lastInsertID = outcome.LastInsertID
	}
}
