package session

import (
	"regexp"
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

func isIntegrityCheck(name string) bool { return name == "integrity_check" || name == "quick_check" }

func isPageCount(name string) bool { return name == "page_count" || name == "freelist_count" }

// isWholeFileCheck reports whether the PRAGMA looks for unused pages. Its argument is a table or a limit on the errors.
func isWholeFileCheck(name, argument string) bool {
	return isIntegrityCheck(name) && (argument == "" || numberPattern.MatchString(argument))
}

var numberPattern = regexp.MustCompile(`(?i)^[-+]?(0x[0-9a-f]+|[0-9][0-9_]*(\.[0-9]*)?(e[-+]?[0-9]+)?)$`)

// ReadsFileLayout reports whether a PRAGMA reads the size of the file or its freelist.
func ReadsFileLayout(name, argument string) bool {
	name = strings.ToLower(name)
	isSchemaTable := strings.EqualFold(argument, "sqlite_schema") || strings.EqualFold(argument, "sqlite_master")
	return isPageCount(name) || isWholeFileCheck(name, argument) || isIntegrityCheck(name) && isSchemaTable
}

func (a *authorizer) authorizePragma(name, argument, database string) sqlite.Decision {
	a.findings.readsPageCounts = a.findings.readsPageCounts || isPageCount(name)
	switch {
	case a.skipsRowCheck && name == "quick_check":
		return sqlite.Ignore
	case a.checkPageUse != nil && isWholeFileCheck(name, argument):
		if refusal := a.checkPageUse(); refusal != nil {
			a.refusal = refusal
			return sqlite.Deny
		}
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
