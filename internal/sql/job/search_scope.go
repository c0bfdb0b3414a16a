package job

import (
	"errors"
	"regexp"
	"slices"

	"quorate/internal/postgres/settings"
	"quorate/internal/query"
	"quorate/internal/sql/session"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/writer"
)

// lockingClausePattern may also match a literal, which costs only a stricter validation.
var lockingClausePattern = regexp.MustCompile(`(?is)\bfor\b.*\b(update|share)\b`)

// isReadCommitted reports whether command may ignore the writes that follow its start, except those to its own rows.
func isReadCommitted(command *writer.Command) bool {
	return len(command.Observations) == 0 && !slices.ContainsFunc(command.Request.Statements, func(statement query.Statement) bool {
		if !statement.IsPostgres() || statement.Analysis.Verb != query.VerbInsert && lockingClausePattern.MatchString(statement.SQL) {
			return true
		}
		return slices.ContainsFunc([]string{settings.TransactionIsolation, settings.DefaultTransactionIsolation}, func(name string) bool {
			level, _ := statement.Settings.FindValue(name)
			return level != "" && level != "read committed" && level != "read uncommitted"
		})
	})
}

// searchScope says how a rowMerge validates each table that its command has searched. A table that only foreign keys
// have searched needs no validation beyond rowchange.Footprint.BreaksReference.
type searchScope struct {
	isKnown, isReadCommitted bool
	// statement is nil unless the command is one UPDATE or DELETE whose effect on a row of target depends on no other
	// row of it. It can then run again for the rows that other writes have changed.
	statement rowStatement
	target    *table
	// Of the other searchedTables, a searchWatch follows the b-trees at watchedRoots. The frozenTables may not change at
	// all, because a repetition of statement searches pages that only the workspace has.
	searchedTables, frozenTables map[string]bool
	watchedRoots                 []uint32
	// changedTables includes a table in which a concurrent write has changed the result of a search, if there is one.
	changedTables map[string]bool

	// triggerNames is nil in a PostgreSQL database. It and commandNames are valid for readTableCount tables.
	commandNames, triggerNames *nameSet
	readTableCount             int
}

func (s *searchScope) isTarget(table string) bool {
	return s.statement != nil && s.target.name == table
}

// update follows a run of the command of a. reader has the base of its workspace.
func (s *searchScope) update(a *writeAttempt, reader *rowReader) error {
	if !s.isKnown {
		if err := s.analyzeCommand(a, reader.connection.Session); err != nil {
			return err
		}
	}
	if s.commandNames != nil && s.readTableCount != len(a.readTables) {
		s.triggerNames, s.readTableCount = a.schema.listTriggerNames(a.readTables, s.commandNames), len(a.readTables)
	}
	if s.statement != nil && (a.indirectTables[s.target.name] || a.searches.hasHiddenInput || s.triggerNames != nil && s.triggerNames.contains(s.target.name)) {
		s.statement = nil
	}
	s.isKnown, s.searchedTables, s.frozenTables, s.watchedRoots = true, map[string]bool{}, map[string]bool{}, nil
	for table := range a.readTables {
		isNamed := s.commandNames == nil || s.commandNames.contains(table) || s.triggerNames.contains(table)
		for _, root := range a.schema.rootsByTable[table] {
			if _, isSearched := a.searches.hasLookup[root]; !a.searches.hasHiddenInput && (!isSearched || !isNamed) || isInternalTable(table) || s.isTarget(table) {
				continue
			}
			if s.searchedTables[table] = true; s.statement != nil && a.writtenTables[table] {
				s.frozenTables[table] = true
			} else {
				s.watchedRoots = append(s.watchedRoots, root)
			}
		}
	}
	return nil
}

func (s *searchScope) analyzeCommand(a *writeAttempt, connection *session.Session) (err error) {
	request := &a.command.Request
	s.isReadCommitted = isReadCommitted(a.command)
	isPostgres := request.Statements[0].IsPostgres()
	if !isPostgres {
		s.commandNames, s.readTableCount = a.schema.newNameSet(), -1
		for sql := range listExecutedSQL(a.command) {
			s.commandNames.addNames(sql, false)
		}
	}
	// Nothing shows which tables the triggers and functions of a PostgreSQL database read.
	if len(a.command.Observations) > 0 || isPostgres && !s.isReadCommitted {
		return nil
	}
	statement, err := prepareRowStatement(connection, request)
	if _, isRefusal := errors.AsType[*query.Error](err); isRefusal {
		return a.sleep(0)
	}
	if err == nil && (statement.isDeletion() || isPostgres || !resolvesConflicts(request.Statements[0].SQL) && !resolvesConflicts(statement.getTarget().sql)) {
		s.statement, s.target = statement, statement.getTarget()
	}
	return err
}

// resolvesConflicts reports whether sql may have a clause by which the duplicate of a key does not fail the statement.
func resolvesConflicts(sql string) bool {
	tokens := syntax.Tokenize(sql)
	for index := 1; index < len(tokens); index++ {
		if tokens[index-1].IsAny("OR", "CONFLICT") && tokens[index].IsAny("IGNORE", "REPLACE", "FAIL") {
			return true
		}
	}
	return false
}
