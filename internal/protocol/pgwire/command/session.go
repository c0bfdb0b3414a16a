package command

import (
	"encoding/hex"
	"strings"

	"quorate/internal/protocol/pgwire/settings"
	"quorate/internal/sql/syntax"
)

// parseSessionCommand parses what follows verb. It returns KindSQL if verb starts no such command.
func (p *parser) parseSessionCommand(verb syntax.Token) Command {
	switch {
	case verb.Is("BEGIN"):
		p.acceptToken("DEFERRED", "IMMEDIATE", "EXCLUSIVE")
		p.acceptToken("WORK", "TRANSACTION")
		return p.parseTransactionModes(Command{Kind: KindBegin, Tag: "BEGIN"}, settings.TransactionReadOnly)
	case verb.Is("START") && p.acceptToken("TRANSACTION"):
		return p.parseTransactionModes(Command{Kind: KindBegin, Tag: "START TRANSACTION"}, settings.TransactionReadOnly)
	case verb.IsAny("COMMIT", "END"):
		p.acceptToken("WORK", "TRANSACTION")
		return Command{Kind: KindCommit, Tag: "COMMIT"}
	case verb.IsAny("ROLLBACK", "ABORT"):
		if p.acceptToken("WORK", "TRANSACTION"); p.acceptToken("TO") {
			return p.parseSavepoint(KindRollbackTo, "ROLLBACK", "ROLLBACK TO ")
		}
		return Command{Kind: KindRollback, Tag: "ROLLBACK"}
	case verb.Is("SAVEPOINT"):
		return p.parseSavepoint(KindSavepoint, "SAVEPOINT", "SAVEPOINT ")
	case verb.Is("RELEASE"):
		return p.parseSavepoint(KindRelease, "RELEASE", "RELEASE ")
	case verb.Is("SET"):
		return p.parseSet()
	case verb.Is("RESET") && (p.acceptSequence("SESSION", "AUTHORIZATION") || p.acceptToken("ROLE")):
		return Command{Kind: KindIgnored, Tag: "RESET"}
	case verb.Is("RESET"):
		return Command{Kind: KindReset, Tag: "RESET", Name: p.parseSettingName()}
	case verb.Is("SHOW"):
		return p.parseShow()
	case verb.Is("DEALLOCATE"):
		if p.acceptToken("PREPARE"); p.acceptToken("ALL") {
			return Command{Kind: KindDeallocate, Tag: "DEALLOCATE ALL"}
		}
		return Command{Kind: KindDeallocate, Tag: "DEALLOCATE", Name: p.parseIdentifier()}
	case verb.Is("DISCARD"):
		return p.parseDiscard()
	case verb.Is("CLOSE") && p.acceptToken("ALL"):
		return Command{Kind: KindCloseAll, Tag: "CLOSE CURSOR ALL"}
	case verb.Is("UNLISTEN"):
		p.takeToken()
		return Command{Kind: KindIgnored, Tag: "UNLISTEN"}
	default:
		return Command{}
	}
}

// parseDiscard relies on a session having no temporary tables, no sequence state and no outdated plans.
func (p *parser) parseDiscard() Command {
	switch {
	case p.acceptToken("ALL"):
		return Command{Kind: KindDiscardAll, Tag: "DISCARD ALL"}
	case p.acceptToken("TEMP", "TEMPORARY"):
		return Command{Kind: KindIgnored, Tag: "DISCARD TEMP"}
	}
	command := Command{Kind: KindIgnored, Tag: "DISCARD " + strings.ToUpper(p.token.Text)}
	p.requireCondition(p.acceptToken("PLANS", "SEQUENCES"))
	return command
}

func (p *parser) parseSavepoint(kind Kind, tag, sqlPrefix string) Command {
	p.acceptToken("SAVEPOINT")
	name := p.parseIdentifier()
	sqlName := name
	if name != strings.ToLower(name) { // SQLite compares even quoted savepoint names without regard to case.
		sqlName = "quorate " + hex.EncodeToString([]byte(name))
	}
	return Command{Kind: kind, Tag: tag, Name: name, SQL: sqlPrefix + syntax.QuoteIdentifier(sqlName)}
}

// parseTransactionModes records an access mode as a value of the named setting. It discards the
// isolation level, because every transaction is serializable.
func (p *parser) parseTransactionModes(command Command, setting string) Command {
	for {
		switch {
		case p.acceptSequence("READ", "ONLY"):
			command.Name, command.Value = setting, "on"
		case p.acceptSequence("READ", "WRITE"):
			command.Name, command.Value = setting, "off"
		case p.acceptSequence("ISOLATION", "LEVEL"):
			p.requireCondition(p.acceptToken("SERIALIZABLE") || p.acceptSequence("REPEATABLE", "READ") ||
				p.acceptToken("READ") && p.acceptToken("COMMITTED", "UNCOMMITTED"))
		case p.acceptToken(",", "DEFERRABLE"), p.acceptSequence("NOT", "DEFERRABLE"):
		default:
			return command
		}
	}
}

func (p *parser) parseSet() Command {
	command := Command{Kind: KindSet, Tag: "SET"}
	if p.acceptSequence("SESSION", "CHARACTERISTICS", "AS", "TRANSACTION") {
		return p.parseTransactionModes(command, settings.DefaultTransactionReadOnly)
	}
	if p.acceptSequence("SESSION", "AUTHORIZATION", "DEFAULT") || p.acceptSequence("ROLE", "NONE") {
		return Command{Kind: KindIgnored, Tag: "SET"} // A session always has the user that authenticated.
	}
	command.IsLocal = !p.acceptToken("SESSION") && p.acceptToken("LOCAL")
	if p.acceptToken("TRANSACTION") {
		return p.parseTransactionModes(command, settings.TransactionReadOnly)
	}
	hasKeywordName := p.token.IsAny("TIME", "NAMES")
	command.Name = p.parseSettingName()
	p.requireCondition(command.Name != "" && (p.acceptToken("=", "TO") || hasKeywordName))
	if p.acceptToken("DEFAULT") {
		command.Kind = KindReset
		return command
	}
	var value strings.Builder
	for {
		if p.acceptToken("-") {
			value.WriteByte('-')
		}
		p.requireCondition(p.token.IsName() || p.token.IsString() || p.token.Kind == syntax.KindNumber)
		value.WriteString(p.takeToken().Unquote())
		if !p.acceptToken(",") {
			command.Value = value.String()
			return command
		}
		value.WriteString(", ")
	}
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
		return "transaction_isolation"
	}
	name := p.parseIdentifier()
	if p.acceptToken(".") {
		name += "." + p.parseIdentifier()
	}
	return strings.ToLower(name)
}
