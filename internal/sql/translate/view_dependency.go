package translate

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"iter"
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
	return formatViewComment(name.Unquote(), relation) + " "
}

func formatViewComment(name string, view *Relation) string {
	return fmt.Sprintf("%s%x %s */", viewDependencyPrefix, name, view.computeViewDigest())
}

// findViewComments returns the comments right before table, a subquery of a stored or dumped definition.
func (t *translator) findViewComments(table *syntax.Source) string {
	start := table.Start
	for t.isDefinition && strings.HasSuffix(t.text[:start], " */ ") {
		offset := strings.LastIndex(t.text[:start], "/*")
		if offset < 0 || viewDependencyPattern.FindString(t.text[offset:start]) != t.text[offset:start-1] {
			break
		}
		start = offset
	}
	return t.text[start:table.Start]
}

// listViewDependencies yields the name and digest in each such comment of text.
func listViewDependencies(text string) iter.Seq2[string, string] {
	return func(yield func(name, digest string) bool) {
		for _, match := range viewDependencyPattern.FindAllStringSubmatch(text, -1) {
			if !yield(string(requireSuccess(hex.DecodeString(match[1]))), match[2]) {
				return
			}
		}
	}
}

// checkDependencies fails the statement if t.text, the stored definition of name, depends on a view or
// column that has changed.
func (t *translator) checkDependencies(name syntax.Token) {
	t.definitionName = name
	t.checkColumnDependencies(name, (*Relation).hasProperty)
	for viewName, digest := range listViewDependencies(t.text) {
		if t.findRelation(viewName).computeViewDigest() != digest {
			t.refuseOutdatedDefinition(name, fmt.Sprintf("view %.64q", viewName))
		}
	}
}
