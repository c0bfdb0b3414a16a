package session

import (
	"slices"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/staged"
)

// Traits is a set of facts about a statement, collected when it is compiled.
type Traits uint16

// The traits.
const (
	// TraitWrites marks a statement that can change the database.
	TraitWrites Traits = 1 << iota
	// TraitStateful marks a statement that leaves state in its connection.
	// Schema changes are included: the order of indexes and triggers in memory can differ from the
	// order that a new connection loads.
	TraitStateful
	// TraitChangesSchema marks CREATE, ALTER, DROP, REINDEX and ANALYZE.
	TraitChangesSchema
	// TraitConfiguresVirtualTable marks a transaction after which the connection must be closed, because
	// it would not report the next change of that table's settings.
	TraitConfiguresVirtualTable
	// TraitChangesStatistics marks a statement that can change the input of the query planner.
	TraitChangesStatistics

	traitBegin
	traitCommit
	traitSavepoint
	traitReadsDataVersion
	traitDisablesForeignKeys
	traitEnablesForeignKeys
	traitChangesHeader
	traitRollsBackToSavepoint
	traitDropsIndex
)

// TraitsWithEffects marks the statements that can affect later ones.
const TraitsWithEffects = TraitWrites | TraitStateful | traitSavepoint | traitEnablesForeignKeys

// findings is what the authorizer has seen of one statement.
type findings struct {
	traits              Traits
	createdTable        string
	alteredTable        string
	droppedTable        string
	droppedVirtualTable string
	readsRootPages      bool
	// usesReservedName marks the use of a table or function of PostgreSQL databases.
	usesReservedName bool
	// usesStagedTable marks the use of a hidden object of a load or an index build.
	usesStagedTable bool
	checksIntegrity bool
	// readsPageCounts marks the PRAGMAs page_count and freelist_count.
	readsPageCounts bool
	// scopedPragma names a PRAGMA whose effect ends with the transaction.
	scopedPragma string
	// settingsTables lists the written tables that are named like those in which FTS5 stores settings.
	settingsTables []string
	// usedTables lists the clients' tables and views that are read or written, also by triggers and foreign keys.
	usedTables []string
	writes     []tableWrite
	savepoint  savepointCommand
}

func (f *findings) recordUsedTable(name string) {
	if !strings.HasPrefix(name, "sqlite_") && !slices.Contains(f.usedTables, name) {
		f.usedTables = append(f.usedTables, strings.Clone(name))
	}
}

// authorizer implements the policy of sqlite.Host. SQLite also calls it for the statements that
// virtual tables compile, and when it recompiles a statement.
type authorizer struct {
	isTrusted bool
	// appliesSettings lets a PRAGMA change the connection, which happens when it is compiled.
	appliesSettings bool
	// skipsRowCheck is set by Session.ExecuteWithoutRowCheck.
	skipsRowCheck bool
	// checkPageUse is Config.CheckPageUse during Session.Run, and otherwise nil.
	checkPageUse func() *query.Error
	findings     findings
	// refusal explains the last Deny. SQLite itself reports only "not authorized".
	refusal *query.Error
}

func (a *authorizer) deny(format string, arguments ...any) sqlite.Decision {
	a.refusal = query.NewError(query.ClassInvalid, format, arguments...)
	return sqlite.Deny
}

// Authorize implements sqlite.Host.
func (a *authorizer) Authorize(action sqlite.Action, first, second, database string) sqlite.Decision {
	if a.isTrusted {
		return sqlite.Allow
	}
	if action == sqlite.ActionPragma {
		a.findings.checksIntegrity = strings.EqualFold(first, "integrity_check") || strings.EqualFold(first, "quick_check")
	}
	if action != sqlite.ActionFunction || !a.findings.checksIntegrity { // The check evaluates the expressions of every table.
		a.findings.recordReservedName(action, first, second)
	}
	const actionReindex = 27
	if action == actionReindex && staged.IsHiddenName(first) { // REINDEX would empty the b-tree of a running build.
		return sqlite.Ignore
	}
	if staged.IsHiddenName(first) && action != sqlite.ActionPragma && action != sqlite.ActionSavepoint {
		a.findings.usesStagedTable = true
	}
	switch action {
	case sqlite.ActionSelect, sqlite.ActionRecursive, sqlite.ActionFunction:
	case sqlite.ActionRead:
		a.findings.recordUsedTable(first)
		a.findings.readsRootPages = a.findings.readsRootPages || first == "sqlite_master" && second == "rootpage"
	case sqlite.ActionInsert, sqlite.ActionUpdate, sqlite.ActionDelete:
		a.findings.recordWrite(action, first, second)
		a.findings.recordUsedTable(first)
		if first == "sqlite_stat4" && action != sqlite.ActionDelete {
			return a.deny("table sqlite_stat4 may not be modified: every connection loads it into memory")
		}
		if strings.HasSuffix(first, "_config") && !slices.Contains(a.findings.settingsTables, first) {
			a.findings.settingsTables = append(a.findings.settingsTables, strings.Clone(first))
		}
		if strings.HasPrefix(first, "sqlite_stat") {
			a.findings.traits |= TraitStateful | TraitChangesStatistics
		}
	case sqlite.ActionAnalyze:
		a.findings.traits |= TraitStateful | TraitChangesSchema | TraitChangesStatistics
	case sqlite.ActionSavepoint:
		a.findings.traits |= traitSavepoint
		a.findings.savepoint = savepointCommand{strings.Clone(first), strings.Clone(second)}
		if first == "ROLLBACK" {
			a.findings.traits |= traitRollsBackToSavepoint
		}
	case sqlite.ActionTransaction:
		return a.authorizeTransaction(first)
	case sqlite.ActionPragma:
		return a.authorizePragma(strings.ToLower(first), second, database)
	case sqlite.ActionAttach, sqlite.ActionDetach:
		return a.deny("ATTACH and DETACH are not supported")
	default:
		if action == sqlite.ActionAlterTable {
			a.findings.alteredTable = strings.Clone(second)
		}
		return a.authorizeSchemaChange(action, first, database)
	}
	return sqlite.Allow
}

// authorizeTransaction compiles BEGIN and COMMIT to no-ops, because a script is already atomic.
func (a *authorizer) authorizeTransaction(operation string) sqlite.Decision {
	switch operation {
	case "BEGIN":
		a.findings.traits |= traitBegin
	case "COMMIT":
		a.findings.traits |= traitCommit
	default:
		return a.deny("ROLLBACK is not supported inside a request")
	}
	return sqlite.Ignore
}

func (a *authorizer) authorizeSchemaChange(action sqlite.Action, name, database string) sqlite.Decision {
	if database == "temp" || action == sqlite.ActionCreateTempTrigger {
		return a.deny("temporary objects are not supported, because a request has no connection of its own")
	}
	a.findings.traits |= TraitStateful | TraitChangesSchema
	if action == sqlite.ActionCreateTable {
		a.findings.createdTable = strings.Clone(name)
	}
	if action == sqlite.ActionDropIndex {
		a.findings.traits |= traitDropsIndex
	}
	if action == sqlite.ActionDropVirtualTable {
		a.findings.droppedVirtualTable = strings.Clone(name)
	}
	if action == sqlite.ActionDropTable {
		a.findings.droppedTable = strings.Clone(name)
	}
	return sqlite.Allow
}
