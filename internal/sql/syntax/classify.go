package syntax

import "strings"

// IsReadOnly reports whether every statement of sql is SELECT, VALUES, EXPLAIN, WITH ... SELECT or
// a PRAGMA that reads. It routes requests and is no access check: the engine refuses a write on
// the read path. It does not allocate.
func IsReadOnly(sql string) bool {
	if strings.IndexByte(sql, ';') < 0 {
		return SQLite.IsReadOnlyStatement(sql)
	}
	for statement, rest := CutStatement(sql); statement != ""; statement, rest = CutStatement(rest) {
		if !SQLite.IsReadOnlyStatement(statement) {
			return false
		}
	}
	return true
}

// IsReadOnlyStatement is IsReadOnly for one statement in dialect d.
func (d Dialect) IsReadOnlyStatement(statement string) bool {
	scanner := d.NewScanner(statement)
	verb := scanner.NextVerb()
	if verb.Is("PRAGMA") {
		return isReadOnlyPragma(&scanner)
	}
	return verb.Kind == KindEnd || verb.IsAny("SELECT", "VALUES", "EXPLAIN")
}

// GetVerb returns the keyword that determines the kind of the first non-empty statement of text.
func GetVerb(text string) Token {
	scanner := NewScanner(text)
	for {
		start := scanner
		if token := scanner.Next(); token.Is("WITH") {
			if verb := start.NextVerb(); verb.Kind != KindEnd {
				return verb
			}
			return token
		} else if !token.Is(";") {
			return token
		}
	}
}

// NextVerb returns the keyword that determines the kind of the statement at which s stands: its
// first token, or the first one after its WITH clause.
func (s *Scanner) NextVerb() Token {
	token := s.Next()
	if !token.Is("WITH") {
		return token
	}
	for depth := 0; token.Kind != KindEnd; {
		previous := token
		token = s.Next()
		switch {
		case token.Text == "(":
			depth++
		case token.Text == ")":
			depth--
		case depth == 0 && previous.Text == ")" && !token.IsAny("AS", ","):
			return token
		}
	}
	return token
}

// isReadOnlyPragma classifies the tokens that follow PRAGMA.
func isReadOnlyPragma(scanner *Scanner) bool {
	name, next := scanner.Next(), scanner.Next()
	if next.Text == "." {
		name, next = scanner.Next(), scanner.Next()
	}
	if name.Kind == KindQuotedIdentifier || name.Kind == KindString {
		name.Text = name.Text[1 : len(name.Text)-1]
	}
	if next.Kind == KindEnd {
		return !name.IsAny("optimize", "wal_checkpoint", "incremental_vacuum", "shrink_memory")
	}
	return IsReportPragma(name.Text)
}

// IsReportPragma reports whether the PRAGMA with the given name only reads, with or without an argument.
func IsReportPragma(name string) bool {
	return Token{Text: name}.IsAny("table_info", "table_xinfo", "table_list", "index_info", "index_xinfo", "index_list",
		"foreign_key_list", "foreign_key_check", "integrity_check", "quick_check")
}
