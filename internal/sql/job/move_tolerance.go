package job

import (
	"slices"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
)

// moveTolerance says which moved rows a batched statement may leave unlisted when space is short. It is persisted.
type moveTolerance uint64

const (
	toleratesNothing moveTolerance = iota
	// toleratesAnyMove is for a statement that only assigns columns to themselves, as the copy of a table
	// rebuild does. The write that moves a row fires the copying trigger too.
	toleratesAnyMove
	// toleratesRepetition is for a statement that assigns the same values at a second visit, and fires no trigger.
	toleratesRepetition
)

func findMoveTolerance(connection *session.Session, request *query.Request, target *table) (moveTolerance, error) {
	statement, err := parseBatchedStatement(request)
	if err != nil || len(statement.assignments) == 0 {
		return toleratesNothing, err
	}
	var hasTrigger, hasUnconditionalTrigger bool
	sql := "SELECT sql FROM sqlite_schema WHERE type = 'trigger' AND tbl_name COLLATE NOCASE = " + syntax.QuoteString(target.name)
	err = connection.ForEachRow(sql, func(row []query.Value) error {
		tree, _ := syntax.SQLite.Parse(getText(row[0]))
		if trigger, isParsed := tree.(*syntax.CreateTrigger); !isParsed || trigger.Event.Is("UPDATE") {
			hasTrigger, hasUnconditionalTrigger = true, hasUnconditionalTrigger || isParsed && len(trigger.Columns) == 0 && trigger.When == nil
		}
		return nil
	})
	switch {
	case statement.isJoin:
	case !slices.ContainsFunc(statement.assignments, changesColumn) && hasTrigger == hasUnconditionalTrigger:
		return toleratesAnyMove, err
	case !hasTrigger && statement.assignsRepeatableValues(target):
		return toleratesRepetition, err
	}
	return toleratesNothing, err
}

func changesColumn(assignment syntax.Assignment) bool {
	return assignment.Value.Kind != syntax.ExpressionColumn || !sqlite.IsSameName(assignment.Value.Token.Unquote(), assignment.Columns[0].Unquote())
}

// assignsRepeatableValues reports whether no assigned value names an assigned or generated column, or a random function.
func (s *batchedStatement) assignsRepeatableValues(target *table) bool {
	var changedNames []string
	for _, assignment := range s.assignments {
		for _, name := range assignment.Columns {
			changedNames = append(changedNames, name.Unquote())
		}
	}
	for _, c := range target.columns {
		if c.isGenerated {
			changedNames = append(changedNames, c.name)
		}
	}
	for _, assignment := range s.assignments {
		scanner := syntax.NewScanner(assignment.Value.GetText(s.source.SQL))
		for token := scanner.Next(); token.Kind != syntax.KindEnd; token = scanner.Next() {
			if name := strings.ToLower(token.Unquote()); containsName(changedNames, name) || strings.Contains(name, "random") || strings.Contains(name, "uuid") {
				return false
			}
		}
	}
	return true
}
