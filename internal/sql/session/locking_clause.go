package session

import (
	"cmp"
	"slices"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/rowlock"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
)

// lockStrength is the kind of a locking clause, with the meaning that it has in PostgreSQL.
type lockStrength uint8

const (
	strengthKeyShare lockStrength = iota
	strengthShare
	strengthNoKeyUpdate
	strengthUpdate
)

var strengthsByKeywords = map[string]lockStrength{
	"FOR UPDATE": strengthUpdate, "FOR NO KEY UPDATE": strengthNoKeyUpdate, "FOR SHARE": strengthShare, "FOR KEY SHARE": strengthKeyShare,
}

// WaitPolicy says what a statement does if another transaction holds a lock that it needs.
type WaitPolicy uint8

// The policies.
const (
	PolicyWait WaitPolicy = iota
	PolicySkipLocked
	PolicyNoWait
)

// lockingClause is FOR UPDATE or one of its variants, which SQLite does not have.
type lockingClause struct {
	isPresent bool
	strength  lockStrength
	policy    WaitPolicy
	// tables holds the lower-case names after OF.
	tables []string
}

// getSerializableMode returns the mode for a RowLocker. The commit validates a query, so it needs no shared lock.
func (c *lockingClause) getSerializableMode() rowlock.Mode {
	if c.strength < strengthNoKeyUpdate {
		return rowlock.ModeAdvisory
	}
	return [...]rowlock.Mode{PolicyWait: rowlock.ModeExclusive, PolicySkipLocked: rowlock.ModeSkipLocked, PolicyNoWait: rowlock.ModeNoWait}[c.policy]
}

// parseQuery parses the first statement of text, and also returns its summary. The tree is nil
// unless it is a valid query. It fails only if request memory has no room for the tree.
func parseQuery(text string) (*syntax.Select, syntax.Summary, error) {
	summary := syntax.SQLite.Summarize(text)
	if summary.Verb != query.VerbSelect {
		return nil, summary, nil
	}
	parsed, err := parseWithinBudget(summary.Text)
	tree, _ := parsed.(*syntax.Select)
	return tree, summary, err
}

// selectsTableRows is false if a row of the result can stand for several rows of a table.
func selectsTableRows(tree *syntax.Select) bool {
	return len(tree.Cores) == 1 && !tree.Cores[0].IsDistinct && len(tree.Cores[0].GroupBy) == 0
}

// compileStatement is script.Prepare for text, the script from offset on. If SQLite refuses a query that
// has a locking clause, it compiles the query without it.
func compileStatement(script *sqlite.Script, offset int, text, replacement string, isPersistent bool) (*sqlite.Statement, int, lockingClause, error) {
	compiled, length, err := script.Prepare(offset, replacement, isPersistent)
	if err == nil || query.GetClass(err) != query.ClassSQL || syntax.ExceedsTokenLimit(text) {
		return compiled, length, lockingClause{}, err
	}
	tree, summary, parseError := parseQuery(text)
	if tree == nil {
		return nil, length, lockingClause{}, cmp.Or(parseError, err)
	}
	clause := parseLockingClause(tree.LockTokens)
	if len(tree.LockTokens) > 0 && slices.ContainsFunc(tree.LockTokens[1:], func(token syntax.Token) bool { return token.Is("FOR") }) {
		return nil, length, clause, query.NewError(query.ClassInvalid, "a second locking clause is not allowed: list all tables in one FOR UPDATE OF")
	}
	if !clause.isPresent {
		return nil, length, clause, err
	}
	if !selectsTableRows(tree) {
		return nil, length, clause, query.NewError(query.ClassInvalid, "FOR UPDATE is not allowed with DISTINCT, GROUP BY, UNION, INTERSECT or EXCEPT")
	}
	replacement = cmp.Or(replacement, text)[:summary.Offset+tree.Lock.Start] + strings.Repeat(" ", tree.Lock.End-tree.Lock.Start)
	compiled, length, err = script.Prepare(offset, replacement, isPersistent)
	return compiled, length, clause, err
}

// parseLockingClause returns the zero value unless tokens are a valid clause.
func parseLockingClause(tokens []syntax.Token) (clause lockingClause) {
	switch count := len(tokens); {
	case count > 1 && tokens[count-1].Is("NOWAIT"):
		tokens, clause.policy = tokens[:count-1], PolicyNoWait
	case count > 2 && tokens[count-2].Is("SKIP") && tokens[count-1].Is("LOCKED"):
		tokens, clause.policy = tokens[:count-2], PolicySkipLocked
	}
	if index := slices.IndexFunc(tokens, func(token syntax.Token) bool { return token.Is("OF") }); index >= 0 {
		for _, name := range tokens[index+1:] {
			clause.tables = append(clause.tables, strings.Clone(strings.ToLower(name.Unquote())))
		}
		tokens = tokens[:index]
	}
	keywords := make([]string, len(tokens))
	for index, token := range tokens {
		keywords[index] = strings.ToUpper(token.Text)
	}
	clause.strength, clause.isPresent = strengthsByKeywords[strings.Join(keywords, " ")]
	return clause
}
