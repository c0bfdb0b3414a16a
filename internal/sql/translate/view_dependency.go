package translate

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"regexp"
	"strings"

	"quorate/internal/sql/syntax"
)

// A stored definition contains the query of each untranslated view that it reads, and relies on the column
// types of each translated one. A comment records the name of the view and a digest of those facts, both
// in hexadecimal. Schemas contain it, so neither can change under this version number.
const viewDependencyPrefix = "/* quorate view 1: "

var viewDependencyPattern = regexp.MustCompile(regexp.QuoteMeta(viewDependencyPrefix) + `((?:[0-9a-f]{2})*) ([0-9a-f]{16}) \*/`)

// computeViewDigest returns "" if r is nil or no view.
func (r *Relation) computeViewDigest() string {
	if r == nil || r.GetViewDefinition() == "" {
		return ""
	}
	var facts []byte
	if r.view != nil {
		facts = []byte(formatViewTypes(newView(r.view, r.text).fields)) // r.fields may be adapted to a SQLite client.
	} else {
		for _, token := range syntax.Tokenize(r.text) {
			if token.IsName() {
				token.Text = strings.ToLower(token.Unquote())
			}
			facts = append(append(facts, token.Text...), 0)
		}
	}
	digest := sha256.Sum256(facts)
	return hex.EncodeToString(digest[:8])
}

// formatViewDependency returns the comment that must precede a use of relation, or "".
func (t *translator) formatViewDependency(name syntax.Token, relation *Relation) string {
	if !t.isDefinition || t.audit != nil || relation.view == nil && relation.foreignView == nil {
		return ""
	}
	t.addWork(len(relation.text))
	return fmt.Sprintf("%s%x %s */ ", viewDependencyPrefix, name.Unquote(), relation.computeViewDigest())
}

// checkDependencies fails the statement if t.text, the stored definition of name, depends on a view or
// column that has changed.
func (t *translator) checkDependencies(name syntax.Token) {
	t.checkColumnDependencies(name)
	for _, match := range viewDependencyPattern.FindAllStringSubmatch(t.text, -1) {
		viewName := string(requireSuccess(hex.DecodeString(match[1])))
		if t.findRelation(viewName).computeViewDigest() != match[2] {
			t.refuseOutdatedDefinition(name, fmt.Sprintf("view %.64q", viewName))
		}
	}
}
