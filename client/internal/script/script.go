// Package script splits SQL text in SQLite's dialect, and classifies its statements as far as a client must.
// The node's parser is not public, so a test keeps the two in agreement.
package script

import (
	"iter"
	"slices"
	"strings"
)

// Kind classifies a statement.
type Kind uint8

// The kinds. KindRead covers queries and EXPLAIN, and KindEnd covers COMMIT, END and ROLLBACK.
const (
	KindRead Kind = iota
	KindWrite
	KindBegin
	KindEnd
	KindSavepoint
	KindRelease
	KindRollbackTo
)

// Statement is one statement of a script, without the comments around it and its semicolon.
type Statement struct {
	Text string
	Kind Kind
}

// UsesSavepoint reports whether s sets, releases or rolls back to a savepoint.
func (s Statement) UsesSavepoint() bool { return s.Kind >= KindSavepoint }

// Split returns the statements of text that are not empty. It keeps the body of a trigger whole.
func Split(text string) iter.Seq[Statement] {
	return func(yield func(Statement) bool) {
		tokens := tokenizer{text: text}
		for first := tokens.readToken(); first != ""; first = tokens.readToken() {
			if first == ";" {
				continue
			}
			start, end, isTrigger := tokens.offset-len(first), tokens.offset, startsTrigger(first, tokens)
			for secondLast, last := "", first; ; end = tokens.offset {
				token := tokens.readToken()
				if token == "" || token == ";" && (!isTrigger || secondLast == ";" && isKeyword(last, "END")) {
					break
				}
				secondLast, last = last, token
			}
			if !yield(Statement{text[start:end], classifyStatement(text[start:end])}) {
				return
			}
		}
	}
}

func startsTrigger(token string, rest tokenizer) bool {
	for isExplained := isKeyword(token, "EXPLAIN"); isExplained && !isKeyword(token, "CREATE", ";", ""); {
		token = rest.readToken()
	}
	if !isKeyword(token, "CREATE") {
		return false
	}
	for token = rest.readToken(); isKeyword(token, "TEMP", "TEMPORARY", "OR", "REPLACE", "CONSTRAINT"); {
		token = rest.readToken()
	}
	return isKeyword(token, "TRIGGER")
}

// readVerb returns the first token, or the one after a WITH clause.
func readVerb(tokens *tokenizer) string {
	token := tokens.readToken()
	if !isKeyword(token, "WITH") {
		return token
	}
	for depth := 0; token != ""; {
		previous := token
		switch token = tokens.readToken(); {
		case token == "(":
			depth++
		case token == ")":
			depth--
		case depth == 0 && previous == ")" && !isKeyword(token, "AS", ","):
			return token
		}
	}
	return ""
}

func classifyStatement(text string) Kind {
	tokens := tokenizer{text: text}
	switch verb := readVerb(&tokens); {
	case isKeyword(verb, "SELECT", "VALUES", "EXPLAIN", ""), isKeyword(verb, "PRAGMA") && isReadPragma(&tokens):
		return KindRead
	case isKeyword(verb, "BEGIN"):
		return KindBegin
	case isKeyword(verb, "ROLLBACK") && hasKeywordTo(tokens):
		return KindRollbackTo
	case isKeyword(verb, "COMMIT", "END", "ROLLBACK"):
		return KindEnd
	case isKeyword(verb, "SAVEPOINT"):
		return KindSavepoint
	case isKeyword(verb, "RELEASE"):
		return KindRelease
	}
	return KindWrite
}

// hasKeywordTo takes the tokens after ROLLBACK, which SQLite lets name a transaction before TO.
func hasKeywordTo(tokens tokenizer) bool {
	token := tokens.readToken()
	if isKeyword(token, "TRANSACTION") {
		token = tokens.readToken()
	}
	return isKeyword(token, "TO") || isKeyword(tokens.readToken(), "TO")
}

func isReadPragma(tokens *tokenizer) bool {
	name, next := tokens.readToken(), tokens.readToken()
	if next == "." {
		name, next = tokens.readToken(), tokens.readToken()
	}
	if next == "" {
		return !isKeyword(removeQuotes(name), "optimize", "wal_checkpoint", "incremental_vacuum", "shrink_memory")
	}
	return isKeyword(removeQuotes(name), "table_info", "table_xinfo", "table_list", "index_info", "index_xinfo", "index_list",
		"foreign_key_list", "foreign_key_check", "integrity_check", "quick_check")
}

// MayWrite reports whether any statement of text is not of KindRead.
func MayWrite(text string) bool {
	for statement := range Split(text) {
		if statement.Kind != KindRead {
			return true
		}
	}
	return false
}

// EndsTransaction reports whether any statement of text is of KindEnd.
func EndsTransaction(text string) bool {
	for statement := range Split(text) {
		if statement.Kind == KindEnd {
			return true
		}
	}
	return false
}

// OpensTransaction reports whether text leaves a BEGIN or a savepoint open, or names a savepoint that it has not set
// while it has set others.
func OpensTransaction(text string) bool {
	var savepoints []string
	isOpen := false
	for statement := range Split(text) {
		switch statement.Kind {
		case KindBegin:
			isOpen = true
		case KindEnd:
			savepoints, isOpen = nil, false
		case KindSavepoint:
			savepoints = append(savepoints, getSavepointName(statement))
		case KindRelease, KindRollbackTo:
			count := countThroughSavepoint(savepoints, getSavepointName(statement))
			isOpen = isOpen || count == 0 && len(savepoints) > 0
			if statement.Kind == KindRelease {
				count = max(count-1, 0)
			}
			savepoints = savepoints[:count]
		default:
		}
	}
	return isOpen || len(savepoints) > 0
}

// countThroughSavepoint returns the length of the longest prefix of savepoints that ends with name, or 0.
func countThroughSavepoint(savepoints []string, name string) int {
	for index, savepoint := range slices.Backward(savepoints) {
		if strings.EqualFold(savepoint, name) {
			return index + 1
		}
	}
	return 0
}

func getSavepointName(statement Statement) (name string) {
	tokens := tokenizer{text: statement.Text}
	for token := tokens.readToken(); token != ""; token = tokens.readToken() {
		name = token
	}
	return removeQuotes(name)
}
