package syntax

// Split returns the statements of script without their final semicolons and without the white
// space and comments around them. It omits empty statements and keeps trigger bodies whole.
func Split(script string) []string {
	var statements []string
	for statement, rest := CutStatement(script); statement != ""; statement, rest = CutStatement(rest) {
		statements = append(statements, statement)
	}
	return statements
}

// CutStatement returns the first statement that Split would return, or "" if there is none, and
// the text that follows it. It does not allocate.
func CutStatement(script string) (statement, rest string) { return SQLite.CutStatement(script) }

// CutStatement is the function CutStatement with the lexical rules of d.
func (d Dialect) CutStatement(script string) (statement, rest string) {
	scanner := d.NewScanner(script)
	statement, _ = scanner.scanStatement(nil)
	return statement, script[scanner.offset:]
}

// ExceedsTokenLimit reports whether the first statement of script continues beyond the number of tokens that Parse
// accepts. It does not scan the rest of that statement.
func ExceedsTokenLimit(script string) bool { return SQLite.ExceedsTokenLimit(script) }

// ExceedsTokenLimit is the function ExceedsTokenLimit with the lexical rules of d.
func (d Dialect) ExceedsTokenLimit(script string) bool {
	if len(script) <= maxTokenCount {
		return false
	}
	scanner := d.NewScanner(script)
	scanner.statementTokenLimit = maxTokenCount
	_, isTerminated := scanner.scanStatement(nil)
	return !isTerminated && scanner.Next().Kind != KindEnd
}

// FindStatementStart skips white space, comments and empty statements. It returns -1 if nothing follows.
func FindStatementStart(text string) int {
	scanner := NewScanner(text)
	if first := scanner.skipEmptyStatements(); first.Kind != KindEnd {
		return first.Offset
	}
	return -1
}

// skipEmptyStatements returns the next token that is no semicolon.
func (s *Scanner) skipEmptyStatements() Token {
	for {
		if token := s.Next(); token.Text != ";" {
			return token
		}
	}
}

// IsComplete reports whether text holds a semicolon and ends outside any statement, quoted token
// and block comment, as sqlite3_complete does.
func IsComplete(text string) bool {
	scanner := NewScanner(text)
	if lookahead := scanner; lookahead.Next().Kind == KindEnd {
		return false
	}
	for {
		statement, isTerminated := scanner.scanStatement(nil)
		if !isTerminated {
			return statement == "" && !scanner.isInComment
		}
	}
}

// scanStatement consumes the next statement that is not empty, with its semicolon if it has one.
// observer, unless it is nil, receives the other tokens.
func (s *Scanner) scanStatement(observer *summarizer) (statement string, isTerminated bool) {
	first := s.skipEmptyStatements()
	isTrigger := startsTrigger(first, *s)
	var secondLast Token
	for last, tokenCount := first, int32(1); ; tokenCount++ {
		if observer != nil {
			observer.isTrigger = isTrigger
			observer.consumeToken(last)
		}
		token := s.Next()
		isTerminated = token.Text == ";" && (!isTrigger || secondLast.Text == ";" && last.Is("END"))
		if isTerminated || token.Kind == KindEnd || tokenCount == s.statementTokenLimit {
			return s.text[first.Offset:last.EndOffset()], isTerminated
		}
		secondLast, last = last, token
	}
}

// startsTrigger reports whether token, followed by the tokens of rest, starts CREATE TRIGGER.
func startsTrigger(token Token, rest Scanner) bool {
	for isExplained := token.Is("EXPLAIN"); isExplained && !token.IsAny("CREATE", ";", ""); { // It can have PostgreSQL's options.
		token = rest.Next()
	}
	if !token.Is("CREATE") {
		return false
	}
	token = rest.Next()
	for token.IsAny("TEMP", "TEMPORARY", "OR", "REPLACE", "CONSTRAINT") { // SQLite refuses the others, but their body must not run.
		token = rest.Next()
	}
	return token.Is("TRIGGER")
}
