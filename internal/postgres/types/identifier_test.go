package types

import (
	"slices"
	"testing"
)

func TestQuotedIdentifiersAreSplitAgain(t *testing.T) {
	for name, expected := range map[string]string{
		"id": "id", "index": "index", "user": `"user"`, "time": `"time"`, "Id": `"Id"`, "1a": `"1a"`, `a"."b`: `"a"".""b"`, "": `""`, "é": `"é"`,
	} {
		quoted := QuoteIdentifier(name)
		if names, isValid := SplitIdentifiers(" Public . "+quoted, '.'); quoted != expected || !isValid || !slices.Equal(names, []string{"public", name}) {
			t.Errorf("name %q: quoted = %s, split = %q, expected %s", name, quoted, names, expected)
		}
	}
	for _, list := range []string{"a.", ".a", "a b", `"a`, `"a"b`} {
		if names, isValid := SplitIdentifiers(list, '.'); isValid {
			t.Errorf("list %q: names = %q, expected a refusal", list, names)
		}
	}
}
