package translate

import (
	"slices"
	"strings"

	"quorate/internal/sql/function"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
)

// bytewiseCollations lists the collations of PostgreSQL that are SQLite's BINARY in a database with the locale C.
var bytewiseCollations = []string{"C", "POSIX", "ucs_basic", "default"}

// lowerCollation returns SQLite's name of a collation, which may be absent. SQLite itself checks a name only when it compares.
func lowerCollation(name syntax.Token) string {
	switch folded := foldName(name); {
	case slices.Contains(bytewiseCollations, folded):
		return "BINARY"
	case containsName([]string{"", "BINARY", "NOCASE", paddedCollation}, folded), strings.HasPrefix(folded, function.Prefix):
		return quoteToken(name)
	default:
		panic(sqlstate.NewError(sqlstate.UndefinedObject, "collation %.64q is not supported", folded).
			WithHint(`Text sorts by bytes, as with COLLATE "C". To ignore case, use lower(value).`))
	}
}

// replaceCollation lowers name, a token of e.text that may be absent.
func (e *textEditor) replaceCollation(name syntax.Token) {
	if lowerCollation(name) != quoteToken(name) {
		e.replaceSpan(syntax.Span{Start: name.Offset, End: name.EndOffset()}, lowerCollation(name))
	}
}
