package builtin

import (
	_ "embed" // For unaccent.tsv.
	"strings"
	"sync"

	"quorate/internal/postgres/types"
)

// unaccentTable holds each character that unaccent replaces, and its replacement.
//
//go:generate psql -Xq -f unaccent.sql -o unaccent.tsv
//go:embed unaccent.tsv
var unaccentTable string

var getAccentRemover = sync.OnceValue(func() *strings.Replacer {
	var pairs []string
	for line := range strings.Lines(strings.ReplaceAll(unaccentTable, `\\`, `\`)) {
		character, replacement, _ := strings.Cut(strings.TrimSuffix(line, "\n"), "\t")
		pairs = append(pairs, character, replacement)
	}
	return strings.NewReplacer(pairs...)
})

func removeAccents(c *Call, a []Value) (Value, error) {
	if len(a) == 2 && a[0].Integer() != types.UnaccentDictionary {
		return Value{}, newRefusal("the dictionary with OID %d is not supported", a[0].Integer())
	}
	return c.returnText(append(c.getBuffer(), getAccentRemover().Replace(aliasText(a[len(a)-1]))...))
}
