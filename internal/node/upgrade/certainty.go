package upgrade

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
)

// ErrUncertain is wrapped by the error for an entry whose outcome may differ between releases.
var ErrUncertain = errors.New("this release cannot be sure of its outcome")

var (
	errNearLimit           = fmt.Errorf("%w, because it may have exceeded a limit of the release that logged it", ErrUncertain)
	errChangedMessage      = fmt.Errorf("%w, because it depends on the text of an error message", ErrUncertain)
	errChangedPlaceholders = fmt.Errorf("%w, because it has hundreds of repeated or numbered placeholders", ErrUncertain)
	errPrefixedName        = fmt.Errorf("%w, because the name of a parameter has a prefix", ErrUncertain)
	errForeignKeyMismatch  = fmt.Errorf("%w, because it suspends a foreign key that has no parent key", ErrUncertain)
)

// changedBehavior matches the words and names that release 0.2.0 refused, or ran in another way.
var changedBehavior = regexp.MustCompile(`(?i)^(sqlite_(version|source_id|compileoption_\w+)|fts5_source_id|` +
	`pragma_(compile_options|function_list|pragma_list)|pg_\w+|__drizzle_migrations|vacuum)$`)

const countUnavailableModulesSQL = `SELECT count(*) FROM sqlite_schema
	WHERE type = 'table' AND rootpage = 0 AND sql NOT LIKE '%USING fts5%' AND sql NOT LIKE '%USING rtree%'`

// hasUnavailableModules reports whether a restored schema has a table that release 0.2.0 could not drop.
func (r *Replayer) hasUnavailableModules() bool {
	tableCount, err := r.session.QueryInteger(countUnavailableModulesSQL)
	return tableCount > 0 || err != nil
}

// isChangedSetting reports whether name and the following tokens set a PRAGMA to a number that release 0.2.0 read as false.
func isChangedSetting(name syntax.Token, following syntax.Scanner) bool {
	if !(syntax.Token{Text: name.Unquote()}).IsAny("foreign_keys", "defer_foreign_keys", "legacy_alter_table") {
		return false
	}
	value := following.Next()
	for value.IsAny("=", "==", "(", "+") {
		value = following.Next()
	}
	return syntax.IsPragmaEnabled(value.Unquote()) && !(syntax.Token{Text: value.Unquote()}).IsAny("1", "on", "true", "yes")
}

// hasChangedPlaceholders reports whether the releases may differ in the limit, the order or the column
// names of the placeholders of statement. Both replace many names by "?", but under different conditions.
func hasChangedPlaceholders(statement string) bool {
	const minReplacedCount, maxPlaceholderCount = 256, 32766
	distinctNames, namedCount, hasQuestionMark := map[string]bool{}, 0, false
	scanner := syntax.NewScanner(statement)
	for token := scanner.Next(); token.Kind != syntax.KindEnd && namedCount <= maxPlaceholderCount; token = scanner.Next() {
		hasQuestionMark = hasQuestionMark || token.Text[0] == '?'
		if token.Kind == syntax.KindParameter && token.Text != "?" {
			distinctNames[token.Text] = true
			namedCount++
		}
	}
	return namedCount >= minReplacedCount && (hasQuestionMark || len(distinctNames) < minReplacedCount || namedCount > maxPlaceholderCount)
}

func (r *Replayer) checkUnchangedBehavior(statements []query.Statement) error {
	for _, statement := range statements {
		if slices.ContainsFunc(statement.Names, func(name string) bool { return strings.IndexAny(name, ":@$?") == 0 }) {
			return errPrefixedName
		}
		for sql, rest := syntax.CutStatement(statement.SQL); sql != ""; sql, rest = syntax.CutStatement(rest) {
			if hasChangedPlaceholders(sql) {
				return errChangedPlaceholders
			}
		}
		scanner := syntax.NewScanner(statement.SQL)
		var previous syntax.Token
		for token := scanner.Next(); token.Kind != syntax.KindEnd; previous, token = token, scanner.Next() {
			isRowLock := previous.Is("FOR") && !token.Is("EACH")
			altersColumn := token.Is("ALTER") && previous.Text != "" && previous.Text != ";"
			if token.Kind != syntax.KindString && changedBehavior.MatchString(token.Unquote()) || isRowLock || altersColumn ||
				isChangedSetting(token, scanner) || token.Is("DROP") && r.hasUnavailableModules() {
				return fmt.Errorf("%w, because it uses %.40q", ErrUncertain, token.Text)
			}
		}
	}
	return nil
}

// The costs and limits of release 0.2.0, in its unit of work.
const (
	baseWork, bulkWork, workPerInputByte = 50_000_000, 150_000_000, 16
	// bulkAllocationBytes is an allocation that certainly earned bulkWork.
	bulkAllocationBytes                               = 2 << 20
	allocatedBytesPerWork, argumentBytesPerWork       = 32, 16
	searchBytePairsPerWork, heldBytesPerWorkOfOneStep = 64, 64 << 10
	// safetyFactor covers the costs that workEstimate omits: page accesses, collations and math functions.
	safetyFactor = 8
)

// workEstimate approximates the work for which earlier releases rolled a transaction back.
type workEstimate struct{ limit, stepCount, byteWork, maxAllocationBytes int64 }

func newWorkEstimate(statements []query.Statement) workEstimate {
	estimate := workEstimate{limit: baseWork}
	for index := range statements {
		estimate.limit += workPerInputByte * int64(statements[index].EstimateBytes())
	}
	return estimate
}

func (w *workEstimate) isNearLimit() bool {
	limit := w.limit
	if w.maxAllocationBytes >= bulkAllocationBytes {
		limit += bulkWork
	}
	return w.stepCount*(1+w.maxAllocationBytes/heldBytesPerWorkOfOneStep)+w.byteWork > limit/safetyFactor
}

func (w *workEstimate) poll() *query.Error {
	if w.isNearLimit() {
		return query.NewError(query.ClassLimit, "%v", errNearLimit)
	}
	return nil
}

var _ sqlite.Observer = (*workEstimate)(nil)

func (w *workEstimate) ObserveSteps(count int64) { w.stepCount += count }

func (w *workEstimate) ObserveAllocation(sizeBytes int64) {
	w.byteWork += sizeBytes / allocatedBytesPerWork
	w.maxAllocationBytes = max(w.maxAllocationBytes, sizeBytes)
}

func (w *workEstimate) ObserveCall(name string, firstBytes, secondBytes int64) bool {
	w.byteWork += (firstBytes + secondBytes) / argumentBytesPerWork
	switch name {
	case "instrFunc", "replaceFunc", "likeFunc", "trimFunc", "unhexFunc":
		w.byteWork += firstBytes * secondBytes / searchBytePairsPerWork
	case "re_sql_func":
		w.byteWork += firstBytes * secondBytes * searchBytePairsPerWork // A repetition multiplies the states of a pattern.
	case "jsonPatchFunc":
		w.byteWork += (firstBytes + secondBytes) * secondBytes / searchBytePairsPerWork
	}
	return !w.isNearLimit()
}
