package syntax

import (
	"strconv"
	"strings"

	"quorate/internal/query"
)

// parseOperands reads the few tokens after VACUUM, PRAGMA or a keyword of transaction control.
func (s *Summary) parseOperands() {
	p := parser{scanner: NewScanner(s.Text)}
	p.takeToken()
	p.takeToken()
	isComplete := true
	switch s.Verb {
	case query.VerbVacuum:
		s.IsVacuum = p.token.Kind == KindEnd || removeQuotes(p.token).Is("main") && p.peekToken().Kind == KindEnd
	case query.VerbPragma:
		isComplete = p.parsePragma(s)
	case query.VerbBegin:
		isReadOnly := !p.acceptToken("DEFERRED", "IMMEDIATE", "EXCLUSIVE") && p.acceptToken("READONLY")
		p.acceptToken("TRANSACTION")
		s.Operands.IsReadOnly = isReadOnly || p.acceptToken("READONLY")
	case query.VerbCommit, query.VerbRollback:
		p.acceptToken("TRANSACTION")
		if s.Verb == query.VerbRollback && (p.acceptToken("TO") || p.peekToken().Is("TO")) { // SQLite allows a name before TO.
			s.Verb = query.VerbRollbackTo
		}
	}
	if s.Verb >= query.VerbSavepoint {
		if s.Verb != query.VerbSavepoint {
			p.acceptToken("SAVEPOINT")
		}
		if isComplete = p.token.IsName() || p.token.Kind == KindString; isComplete {
			s.Operands.Name = p.takeToken().Unquote()
		}
	}
	s.Operands.IsMalformed, s.Operands.UnexpectedToken = !isComplete || p.token.Kind != KindEnd, p.token.Text
}

func (p *parser) parsePragma(s *Summary) (isComplete bool) {
	name := p.takeToken()
	if p.acceptToken(".") {
		name = p.takeToken()
	}
	s.Operands.Name = name.Unquote()
	if p.token.Kind == KindEnd {
		s.MayWrite = removeQuotes(name).IsAny("optimize", "wal_checkpoint", "incremental_vacuum", "shrink_memory")
		return true
	}
	s.MayWrite = !IsReportPragma(s.Operands.Name)
	hasParenthesis := p.acceptToken("(")
	if !hasParenthesis && !p.acceptToken("=") {
		return false
	}
	if !p.acceptToken("+") && p.acceptToken("-") {
		s.Operands.Value = "-"
	}
	s.Operands.Value += p.takeToken().Unquote()
	return s.Operands.Value != "" && (!hasParenthesis || p.acceptToken(")"))
}

// IsReportPragma reports whether the PRAGMA with the given name only reads, with or without an argument.
func IsReportPragma(name string) bool {
	return Token{Text: name}.IsAny("table_info", "table_xinfo", "table_list", "index_info", "index_xinfo", "index_list",
		"foreign_key_list", "foreign_key_check", "integrity_check", "quick_check")
}

// IsPragmaEnabled reports whether SQLite reads the argument of a Boolean PRAGMA as true. Of a value that
// starts with a digit, it takes the low byte of the leading integer, if that fits 31 bits.
func IsPragmaEnabled(value string) bool {
	digits, base := "0123456789", 10
	if len(value) > 2 && strings.EqualFold(value[:2], "0x") {
		value, digits, base = value[2:], digits+"abcdefABCDEF", 16
	} else if (Token{Text: value}).IsAny("on", "true", "yes") {
		return true
	}
	number, err := strconv.ParseUint(value[:len(value)-len(strings.TrimLeft(value, digits))], base, 31)
	return err == nil && uint8(number) != 0
}
