package scan

import (
	"quorate/internal/query"
)

// Summary is what the text of one statement tells, whatever the catalog. It routes the statement and is no access check:
// a view, default or function can write although the text does not show it.
type Summary struct {
	// Analysis has IsKnown, Verb, MayWrite, InsertsRows, ChangesRows, ChangesSchema and EndsTransaction. It has no Control.
	query.Analysis
	// IsSessionCommand marks transaction control, and commands for settings, prepared statements and cursors.
	IsSessionCommand bool
	// LocksRows marks FOR UPDATE and the other locking clauses. They do not set MayWrite.
	LocksRows bool
	// ReadsSequenceState marks a call of currval or lastval.
	ReadsSequenceState bool
}

// Classify summarizes one statement without allocating.
func Classify(statement string) Summary {
	scanner := NewScanner(statement)
	token := scanner.Next()
	depth := 0
	for ; token.IsPunctuation('('); depth++ {
		token = scanner.Next()
	}
	s := Summary{Analysis: query.Analysis{IsKnown: true, Verb: query.VerbOther}}
	var buffer wordBuffer
	switch string(buffer.fold(token)) {
	case "select", "values", "table", "with", "insert", "update", "delete", "merge":
		s.addQuery(scanner, token, depth)
	case "copy":
		s.addCopy(scanner)
	case "explain":
		s.addExplain(scanner)
	case "create":
		s.Verb, s.ChangesSchema = query.VerbCreate, true
	case "alter":
		s.Verb, s.ChangesSchema = query.VerbAlter, true
	case "drop":
		s.Verb, s.ChangesSchema = query.VerbDrop, true
	case "comment", "grant", "revoke", "truncate", "reindex", "refresh":
		s.ChangesSchema = true
	case "lock": // pg_dump locks tables in a read-only transaction.
	case "analyze", "analyse":
		s.Verb, s.MayWrite = query.VerbAnalyze, true
	case "begin", "start":
		s.Verb, s.IsSessionCommand = query.VerbBegin, true
	case "commit", "end":
		s.Verb, s.IsSessionCommand, s.EndsTransaction = query.VerbCommit, true, true
	case "rollback", "abort":
		s.Verb, s.IsSessionCommand = query.VerbRollback, true
		if second, third := scanner.Next(), scanner.Next(); second.IsWord("to") || third.IsWord("to") {
			s.Verb = query.VerbRollbackTo
		}
		s.EndsTransaction = s.Verb == query.VerbRollback
	case "savepoint":
		s.Verb, s.IsSessionCommand = query.VerbSavepoint, true
	case "release":
		s.Verb, s.IsSessionCommand = query.VerbRelease, true
	case "set":
		s.MayWrite = scanner.Next().IsWord("constraints")
		s.IsSessionCommand = !s.MayWrite
	case "reset", "show", "discard", "prepare", "execute", "deallocate", "declare", "fetch", "move", "close":
		s.IsSessionCommand = true
	default:
		if s.MayWrite = token.Kind == Word; token.Kind == End && depth == 0 {
			s.Verb = query.VerbNone
		}
	}
	s.MayWrite = s.MayWrite || s.ChangesSchema || s.ChangesRows
	return s
}

// addQuery reads a query or a write from token on. depth counts the parentheses before token.
func (s *Summary) addQuery(scanner Scanner, token Token, depth int) {
	var buffer wordBuffer
	mainDepth, hasWith := depth, false
	for previous := (Token{}); token.Kind != End; previous, token = token, scanner.Next() {
		if token.IsPunctuation('(') {
			depth++
			s.addCall(previous)
		} else if token.IsPunctuation(')') {
			depth--
		}
		verb := query.VerbNone
		switch string(buffer.fold(token)) {
		case "with":
			hasWith = true
		case "select", "values", "table":
			verb = query.VerbSelect
		case "insert", "merge":
			verb = query.VerbInsert
		case "update":
			verb = query.VerbUpdate
			s.LocksRows = s.LocksRows || previous.IsWord("for") || previous.IsWord("key")
		case "share":
			s.LocksRows = s.LocksRows || previous.IsWord("for") || previous.IsWord("key")
		case "delete":
			verb = query.VerbDelete
		case "into":
			s.ChangesSchema = s.ChangesSchema || s.Verb == query.VerbSelect && depth == mainDepth && !previous.IsWord("as") && !previous.IsPunctuation('.')
		}
		// These words are not reserved. They start a write only at the start, or around a common table expression.
		startsStatement := previous.Kind == End || hasWith && (previous.IsPunctuation('(') || previous.IsPunctuation(')'))
		if verb == query.VerbNone || !startsStatement {
			continue
		}
		if verb != query.VerbSelect {
			s.ChangesRows, s.InsertsRows = true, s.InsertsRows || verb == query.VerbInsert
		}
		if depth == mainDepth && s.Verb == query.VerbOther {
			s.Verb = verb
		}
	}
	if s.Verb == query.VerbOther {
		s.Verb = query.VerbSelect
	}
}

// addCall records a call of the function that name denotes.
func (s *Summary) addCall(name Token) {
	if name.Kind == QuotedName {
		name = Token{Kind: Word, Text: name.Text[1 : len(name.Text)-1]}
	}
	var buffer wordBuffer
	switch string(buffer.fold(name)) {
	case "nextval", "setval", "pg_notify":
		s.MayWrite = true
	case "currval", "lastval":
		s.ReadsSequenceState = true
	}
}

func (s *Summary) addCopy(scanner Scanner) {
	token := scanner.Next()
	if token.IsPunctuation('(') {
		s.addQuery(scanner, scanner.Next(), 0)
		s.Verb = query.VerbOther
		return
	}
	for token.Kind != End && !token.IsWord("to") && !token.IsWord("from") {
		token = scanner.Next()
	}
	s.ChangesRows = token.IsWord("from")
	s.InsertsRows = s.ChangesRows
}

func (s *Summary) addExplain(scanner Scanner) {
	var buffer wordBuffer
	runsStatement := false
	for token := scanner.Next(); token.Kind != End; token = scanner.Next() {
		switch string(buffer.fold(token)) {
		case "analyze", "analyse":
			runsStatement = true
		case "select", "values", "table", "with", "insert", "update", "delete", "merge":
			if runsStatement {
				s.addQuery(scanner, token, 0)
			}
			scanner = Scanner{}
		}
	}
	s.Verb = query.VerbExplain
}
