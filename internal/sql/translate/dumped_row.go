package translate

import (
	"strconv"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// A dump writes stored values as literals, which an INSERT would round as new input. Dumps of every release
// have one layout: INSERT INTO "t" VALUES(1,'a'), with no space from VALUES on and with reals in 19 digits.

// isDumpedRow reports whether insert has that layout.
func (t *translator) isDumpedRow(insert *syntax.Insert) bool {
	tree := insert.Select
	if !strings.HasPrefix(insert.GetText(t.text), `INSERT INTO "`) || tree == nil || tree.End != insert.End || len(tree.Cores[0].Rows) != 1 {
		return false
	}
	offset := tree.Start + len("VALUES(")
	for _, e := range tree.Cores[0].Rows[0] {
		if e.Start != offset {
			return false
		}
		offset = e.End + len(",")
	}
	return offset == tree.End && (insert.Columns == nil || insert.Columns[0].IsAny("rowid", "_rowid_", "oid"))
}

// readDumpedValue returns the text or real that e spells.
func readDumpedValue(e *syntax.Expression, text string) (_ query.Value, isFound bool) {
	if e.Kind == syntax.ExpressionLiteral && e.Token.Kind == syntax.KindString {
		return query.NewText(e.Token.Unquote()), true
	}
	number, err := strconv.ParseFloat(e.GetText(text), 64)
	return query.NewReal(number), err == nil && strings.Contains(e.GetText(text), "e")
}

// formatDumpedNumber returns the text of the document, or of the numeric without a scale, that a dump writes as literal.
func formatDumpedNumber(literal string, columnType types.Type) (_ string, isNumber bool) {
	if _, err := strconv.ParseInt(literal, 10, 64); err == nil {
		return literal, columnType.Kind.IsJSON()
	}
	if !columnType.Kind.IsJSON() && (columnType.Kind != types.Numeric || columnType.IsLimited) {
		return "", false
	}
	number, err := strconv.ParseFloat(literal, 64)
	// Package typed has already shortened the reals of its statements.
	isDumped := literal == strconv.FormatFloat(number, 'e', 18, 64) || literal == strconv.FormatFloat(number, 'e', -1, 64)
	return strconv.FormatFloat(number, 'f', -1, 64), err == nil && isDumped
}

// checkDumpedRow refuses a row of a dump if the types of targets would round or truncate one of its values.
// It replaces the numbers that stand for a numeric or a document by their text.
func (t *translator) checkDumpedRow(insert *syntax.Insert, targets []*field) {
	if !t.isPostgreSQL || t.isDefinition || !t.isDumpedRow(insert) {
		return
	}
	row := insert.Select.Cores[0].Rows[0]
	for index, e := range row[:min(len(row), len(targets))] {
		if text, isNumber := formatDumpedNumber(e.GetText(t.text), targets[index].Type); isNumber {
			row[index] = &syntax.Expression{Span: e.Span, Token: syntax.Token{Kind: syntax.KindString, Text: syntax.QuoteString(text), Offset: e.Start}}
		}
		value, isFound := readDumpedValue(e, t.text)
		if !isFound {
			continue
		}
		if _, err := targets[index].StoreValue(value); err != nil { // The assignment reports it.
			continue
		}
		if _, err := targets[index].StoreLosslessly(value); err != nil {
			panic(sqlstate.NewError(sqlstate.DatatypeMismatch, "type %s of column %.64q would change the dumped value %.64s", targets[index].Type, targets[index].name, e.GetText(t.text)).
				WithHint("Load a dump with quorate restore. To round new input, write a space after VALUES."))
		}
	}
}
