package session

import (
	"slices"
	"strings"

	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
)

// valuePragmas read a value that is the same on every replica, if they have no argument.
var valuePragmas = []string{
	"user_version", "application_id", "schema_version", "page_size", "page_count", "freelist_count", "encoding",
	"auto_vacuum", "foreign_keys", "defer_foreign_keys", "legacy_alter_table", "recursive_triggers", "read_uncommitted",
}

// buildPragmas describe the build of SQLite.
var buildPragmas = []string{"compile_options", "function_list", "pragma_list"}

func (a *authorizer) denyPragma(name string) sqlite.Decision {
	return a.deny("PRAGMA %s is not supported in this form: it reads or changes the state of one node", name)
}

func (a *authorizer) authorizePragma(name, argument, database string) sqlite.Decision {
	switch {
	case a.skipsRowCheck && name == "quick_check":
		return sqlite.Ignore
	case syntax.IsReportPragma(name):
	case argument != "" && !strings.EqualFold(database, "temp"):
		return a.authorizeSetting(name, argument)
	case argument != "":
		return a.denyPragma(name)
	case slices.Contains(valuePragmas, name), slices.Contains(buildPragmas, name):
	case name == "data_version" && database != "": // FTS5 needs this form. Session.prepare refuses it to clients.
		a.findings.traits |= traitReadsDataVersion
	default:
		return a.denyPragma(name)
	}
	return sqlite.Allow
}

func (a *authorizer) authorizeSetting(name, value string) sqlite.Decision {
	isOn := syntax.IsPragmaEnabled(value)
	switch name {
	case "user_version", "application_id":
		a.findings.traits |= TraitWrites | traitChangesHeader
	case "defer_foreign_keys":
		if !isOn { // SQLite would forget the violations so far. The setting ends with the transaction.
			return sqlite.Ignore
		}
	case "legacy_alter_table":
		if isOn {
			a.findings.scopedPragma = "legacy_alter_table"
		}
	case "foreign_keys": // SQLite ignores it inside a transaction, so Session implements it.
		if isOn {
			a.findings.traits |= traitEnablesForeignKeys
		} else {
			a.findings.traits |= traitDisablesForeignKeys | TraitStateful
			a.findings.scopedPragma = "foreign_keys"
		}
		return sqlite.Ignore
	default:
		return a.denyPragma(name)
	}
	a.findings.traits |= TraitStateful
	if !a.appliesSettings {
		return sqlite.Ignore
	}
	return sqlite.Allow
}
