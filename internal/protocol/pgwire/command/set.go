package command

import (
	"strings"

	"quorate/internal/postgres/settings"
	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// parseTransactionModes records each mode as a change of its setting, whose name follows prefix.
func (p *parser) parseTransactionModes(command Command, prefix string) Command {
	for {
		change := query.SettingChange{Name: prefix + settings.TransactionReadOnly, Value: "on"}
		switch {
		case p.acceptSequence("READ", "ONLY"):
		case p.acceptSequence("READ", "WRITE"):
			change.Value = "off"
		case p.acceptSequence("ISOLATION", "LEVEL"):
			change.Name, change.Value = prefix+settings.TransactionIsolation, p.parseIsolationLevel()
		case p.isPostgres && p.acceptToken("DEFERRABLE"):
			change.Name = prefix + settings.TransactionDeferrable
		case p.isPostgres && p.acceptSequence("NOT", "DEFERRABLE"):
			change.Name, change.Value = prefix+settings.TransactionDeferrable, "off"
		case p.acceptToken(",", "DEFERRABLE"), p.acceptSequence("NOT", "DEFERRABLE"): // A read-only transaction never conflicts.
			continue
		default:
			return command
		}
		command.Changes = append(command.Changes, change)
	}
}

func (p *parser) parseIsolationLevel() string {
	switch {
	case p.acceptSequence("REPEATABLE", "READ"):
		return "repeatable read"
	case p.acceptSequence("READ", "COMMITTED"):
		return "read committed"
	case p.acceptSequence("READ", "UNCOMMITTED"):
		return "read uncommitted"
	}
	p.requireCondition(p.acceptToken("SERIALIZABLE"))
	return "serializable"
}

func (p *parser) parseSet() Command {
	command := Command{Kind: KindSet, Tag: "SET"}
	if p.acceptSequence("SESSION", "CHARACTERISTICS", "AS", "TRANSACTION") {
		return p.parseTransactionModes(command, settings.DefaultPrefix)
	}
	if !p.isPostgres && (p.acceptSequence("SESSION", "AUTHORIZATION", "DEFAULT") || p.acceptSequence("ROLE", "NONE")) {
		return Command{Kind: KindIgnored, Tag: "SET"} // A session always has the user that authenticated.
	}
	change := query.SettingChange{IsLocal: !p.acceptToken("SESSION") && p.acceptToken("LOCAL")}
	if p.acceptToken("TRANSACTION") {
		return p.parseTransactionModes(command, "")
	}
	hasKeywordName := p.token.IsAny("TIME", "NAMES") || p.isPostgres && p.token.IsAny("SCHEMA", "ROLE", "SESSION", "AUTHORIZATION")
	change.Name = p.parseSettingName()
	p.requireCondition(change.Name != "" && (p.acceptToken("=", "TO") || hasKeywordName))
	if change.IsReset = p.acceptToken("DEFAULT"); !change.IsReset {
		change.Value = p.parseSettingValue(change.Name)
	}
	command.Changes = []query.SettingChange{change}
	return command
}

func (p *parser) parseSettingValue(name string) string {
	var value strings.Builder
	if p.isPostgres && name == "timezone" && p.acceptToken("INTERVAL") {
		p.requireCondition(p.token.IsString())
		value.WriteString("interval " + p.takeToken().Unquote())
		p.acceptSequence("HOUR", "TO", "MINUTE")
		return value.String()
	}
	for {
		if p.acceptKeyword("-", "+") == "-" {
			value.WriteByte('-')
		}
		p.requireCondition(p.token.IsName() || p.token.IsString() || p.token.Kind == syntax.KindNumber)
		token := p.takeToken()
		element := token.Unquote()
		if p.isPostgres && token.Kind == syntax.KindWord {
			element = strings.ToLower(element)
		}
		if p.isPostgres && name == settings.SearchPath && !isPlainIdentifier(element) {
			element = syntax.QuoteIdentifier(element)
		}
		if value.WriteString(element); !p.acceptToken(",") {
			return value.String()
		}
		value.WriteString(", ")
	}
}

func isPlainIdentifier(name string) bool {
	return name != "" && (name[0] < '0' || name[0] > '9') && strings.Trim(name, "abcdefghijklmnopqrstuvwxyz_0123456789") == ""
}

// parseSettingName returns the name in lower case, or "" for ALL.
func (p *parser) parseSettingName() string {
	switch {
	case p.acceptToken("ALL"):
		return ""
	case p.acceptToken("NAMES"):
		return "client_encoding"
	case p.acceptSequence("TIME", "ZONE"):
		return "timezone"
	case p.acceptSequence("TRANSACTION", "ISOLATION", "LEVEL"):
		return settings.TransactionIsolation
	case p.isPostgres && (p.acceptSequence("SESSION", "AUTHORIZATION") || p.acceptToken("AUTHORIZATION")):
		return "session_authorization"
	case p.isPostgres && p.acceptToken("SCHEMA"):
		return settings.SearchPath
	}
	var name strings.Builder
	for name.WriteString(p.parseIdentifier()); p.acceptToken("."); {
		name.WriteString("." + p.parseIdentifier())
	}
	return strings.ToLower(name.String())
}
