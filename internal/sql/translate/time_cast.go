package translate

import (
	"regexp"
	"slices"
	"strings"

	"quorate/internal/sql/function"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
)

// A cast to TIME(n) has one of these two texts, and SQLite matches a conflict target only to an index with the same one.
const (
	checkedTimeArgument = ", '" + function.CheckedPrefix + "time("
	// wrappingTimeArgument is the text of release 0.4.0.
	wrappingTimeArgument = ", 'time("
)

// HasWrappingTimeIndex reports whether r has unique indexes with a cast to TIME(n), and all have wrappingTimeArgument.
func (r *Relation) HasWrappingTimeIndex() bool {
	hasArgument := func(argument string) bool {
		return slices.ContainsFunc(r.uniqueIndexTexts, func(text string) bool { return strings.Contains(text, argument) })
	}
	return hasArgument(wrappingTimeArgument) && !hasArgument(checkedTimeArgument)
}

// adaptTimeCasts returns targetSQL, a conflict target, with the casts to TIME(n) that the unique indexes of r have.
func (r *Relation) adaptTimeCasts(targetSQL string) string {
	if !r.HasWrappingTimeIndex() {
		return targetSQL
	}
	return strings.ReplaceAll(targetSQL, checkedTimeArgument, wrappingTimeArgument)
}

// formatConflictTargetCheck returns a precondition if statement, whose translation is loweredSQL, creates a unique index
// with checkedTimeArgument. It fails if a trigger has an upsert on that table with wrappingTimeArgument in its conflict target.
func formatConflictTargetCheck(statement syntax.Statement, loweredSQL string) string {
	index, isIndex := statement.(*syntax.CreateIndex)
	if !isIndex || !index.IsUnique || !strings.Contains(loweredSQL, checkedTimeArgument) {
		return ""
	}
	failure := newFailure(sqlstate.FeatureNotSupported, "a trigger has an upsert on table "+index.Table.Text+
		" with the cast to TIME(n) of release 0.4.0, which would not match this index"+sqlstate.HintSeparator+
		"In one transaction, drop that trigger and the table's unique indexes on such casts. Then create the indexes and the trigger.")
	const separator = `[^a-z0-9_]+`
	pattern := "into" + separator + "(main" + separator + ")?" + regexp.QuoteMeta(index.Table.Unquote()) + separator +
		"[^;]*on conflict[^;]*" + regexp.QuoteMeta(wrappingTimeArgument) + "[^;]* do "
	return "SELECT " + failure.sql + " FROM main.sqlite_schema WHERE type = 'trigger' AND lower(sql) REGEXP lower(" + syntax.QuoteString(pattern) +
		") AND NOT EXISTS (SELECT 1 FROM main.sqlite_schema WHERE type = 'index' AND name = " + syntax.QuoteString(index.Name.Unquote()) + " COLLATE NOCASE)"
}
