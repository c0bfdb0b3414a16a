package types

import (
	_ "embed" // For keywords.tsv.
	"slices"
	"strings"
	"sync"
)

// keywordTable holds the columns word, catcode and barelabel of pg_get_keywords() in PostgreSQL 18, sorted.
//
//go:embed keywords.tsv
var keywordTable string

// MaxNameBytes is the length to which an identifier is truncated.
const MaxNameBytes = 63

// Keyword is a keyword of PostgreSQL's grammar.
type Keyword struct {
	Word string
	// Category is U for an unreserved word, C for one that can name a column, T for one that can name a type or a
	// function, and R for a reserved one.
	Category    byte
	IsBareLabel bool
}

// ListKeywords returns the keywords, sorted. The caller must not change the slice.
var ListKeywords = sync.OnceValue(func() (keywords []Keyword) {
	for line := range strings.Lines(keywordTable) {
		fields := strings.Fields(line)
		keywords = append(keywords, Keyword{Word: fields[0], Category: fields[1][0], IsBareLabel: fields[2] == "t"})
	}
	return keywords
})

// QuoteIdentifier implements quote_ident: it adds quotes only if name needs them.
func QuoteIdentifier(name string) string {
	isPlain := name != "" && !isDigit(name[0]) && !strings.ContainsFunc(name, func(character rune) bool {
		return character != '_' && (character < 'a' || character > 'z') && (character < '0' || character > '9')
	})
	keywords := ListKeywords()
	index, isKeyword := slices.BinarySearchFunc(keywords, name, func(keyword Keyword, name string) int { return strings.Compare(keyword.Word, name) })
	if isPlain && (!isKeyword || keywords[index].Category == 'U') {
		return name
	}
	return `"` + strings.ReplaceAll(name, `"`, `""`) + `"`
}

// TruncateName returns the longest prefix of name that has whole characters and at most maxBytes bytes.
func TruncateName(name string, maxBytes int) string {
	if len(name) <= maxBytes {
		return name
	}
	return strings.ToValidUTF8(name[:maxBytes], "")
}

// SplitIdentifiers parses a list of identifiers, such as search_path or a qualified name. It removes the quotes of
// each, or else folds it to lower case.
func SplitIdentifiers(list string, separator byte) (names []string, isValid bool) {
	const spaces = " \t\n\r\f\v"
	rest := strings.TrimLeft(list, spaces)
	for rest != "" {
		var name []byte
		if rest[0] == '"' {
			for rest != "" && rest[0] == '"' { // Each further iteration follows a doubled quote.
				content, after, isClosed := strings.Cut(rest[1:], `"`)
				if !isClosed {
					return nil, false
				}
				name, rest = append(append(name, content...), '"'), after
			}
			name = name[:len(name)-1]
		} else {
			for ; rest != "" && rest[0] != separator && !isSpace(rest[0]); rest = rest[1:] {
				if name = append(name, rest[0]); rest[0]-'A' <= 'Z'-'A' {
					name[len(name)-1] += 'a' - 'A'
				}
			}
			if name == nil {
				return nil, false
			}
		}
		names = append(names, TruncateName(string(name), MaxNameBytes))
		if rest = strings.TrimLeft(rest, spaces); rest == "" {
			break
		}
		if after := strings.TrimLeft(rest[1:], spaces); rest[0] == separator && after != "" {
			rest = after
		} else {
			return nil, false
		}
	}
	return names, true
}
