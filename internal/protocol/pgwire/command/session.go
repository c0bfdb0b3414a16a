package command

import (
	"encoding/hex"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// parseSessionCommand parses what follows verb. It returns KindSQL if verb starts no such command.
func (p *parser) parseSessionCommand(verb syntax.Token) Command {
	switch {
	case verb.Is("BEGIN"):
		if !p.isPostgres {
			p.acceptToken("DEFERRED", "IMMEDIATE", "EXCLUSIVE")
		}
		p.acceptToken("WORK", "TRANSACTION")
		return p.parseTransactionModes(Command{Kind: KindBegin, Tag: "BEGIN"}, "")
	case verb.Is("START") && p.acceptToken("TRANSACTION"):
		return p.parseTransactionModes(Command{Kind: KindBegin, Tag: "START TRANSACTION"}, "")
	case verb.IsAny("COMMIT", "END"):
		p.acceptToken("WORK", "TRANSACTION")
		return Command{Kind: KindCommit, Tag: "COMMIT", Chains: p.parseChain()}
	case verb.IsAny("ROLLBACK", "ABORT"):
		if p.acceptToken("WORK", "TRANSACTION"); p.acceptToken("TO") {
			return p.parseSavepoint(KindRollbackTo, "ROLLBACK", "ROLLBACK TO ")
		}
		return Command{Kind: KindRollback, Tag: "ROLLBACK", Chains: p.parseChain()}
	case verb.Is("SAVEPOINT"):
		return p.parseSavepoint(KindSavepoint, "SAVEPOINT", "SAVEPOINT ")
	case verb.Is("RELEASE"):
		return p.parseSavepoint(KindRelease, "RELEASE", "RELEASE ")
	case verb.Is("SET"):
		return p.parseSet()
	case verb.Is("RESET") && !p.isPostgres && (p.acceptSequence("SESSION", "AUTHORIZATION") || p.acceptToken("ROLE")):
		return Command{Kind: KindIgnored, Tag: "RESET"}
	case verb.Is("RESET"):
		return Command{Kind: KindSet, Tag: "RESET", Changes: []query.SettingChange{{Name: p.parseSettingName(), IsReset: true}}}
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
		return Command{Kind: KindClose, Tag: "CLOSE CURSOR ALL"}
	case verb.Is("UNLISTEN"):
		p.takeToken()
		return Command{Kind: KindIgnored, Tag: "UNLISTEN"}
	default:
		return Command{}
	}
}

func (p *parser) parseChain() bool {
	return p.isPostgres && !p.acceptSequence("AND", "NO", "CHAIN") && p.acceptSequence("AND", "CHAIN")
}

// parseDiscard relies on a session having no outdated plans.
func (p *parser) parseDiscard() Command {
	switch {
	case p.acceptToken("ALL"):
		return Command{Kind: KindDiscardAll, Tag: "DISCARD ALL"}
	case p.acceptToken("TEMP", "TEMPORARY"):
		return Command{Kind: KindDiscardTemporary, Tag: "DISCARD TEMP"}
	case p.acceptToken("SEQUENCES"):
		return Command{Kind: KindDiscardSequences, Tag: "DISCARD SEQUENCES"}
	}
	p.requireCondition(p.acceptToken("PLANS"))
	return Command{Kind: KindIgnored, Tag: "DISCARD PLANS"}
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
