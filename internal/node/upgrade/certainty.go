package upgrade

import (
	"errors"
	"fmt"
	"regexp"

	"quorate/internal/sql/query"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
)

// ErrUncertain is wrapped by the error for an entry whose outcome may differ between releases.
var ErrUncertain = errors.New("this release cannot be sure of its outcome")

var (
	errNearLimit      = fmt.Errorf("%w, because it may have exceeded a limit of the release that logged it", ErrUncertain)
	errChangedMessage = fmt.Errorf("%w, because it depends on the text of an error message", ErrUncertain)
)

// changedBehavior matches the words and names that release 0.2.0 refused, or ran in another way.
var changedBehavior = regexp.MustCompile(`(?i)^(sqlite_(version|source_id|compileoption_\w+)|fts5_source_id|` +
	`pragma_(compile_options|function_list|pragma_list)|pg_\w+|__drizzle_migrations|vacuum)$`)

const countUnavailableModulesSQL = `SELECT count(*) FROM sqlite_schema
	WHERE type = 'table' AND rootpage = 0 AND sql NOT LIKE '%USING fts5%' AND sql NOT LIKE '%USING rtree%'`

// hasUnusableTables reports whether a restored schema has a foreign key without a parent key, or a table
// without a module. Release 0.2.0 refused more migrations of such a schema than this release does.
func (r *Replayer) hasUnusableTables() bool {
	tableCount, err := r.session.QueryInteger(countUnavailableModulesSQL)
	return tableCount > 0 || errors.Join(err, r.session.Execute("EXPLAIN PRAGMA foreign_key_check")) != nil
}

func (r *Replayer) checkUnchangedBehavior(statements []query.Statement) error {
	for _, statement := range statements {
		scanner := syntax.NewScanner(statement.SQL)
		var previous syntax.Token
		for token := scanner.Next(); token.Kind != syntax.KindEnd; previous, token = token, scanner.Next() {
			isRowLock := previous.Is("FOR") && !token.Is("EACH")
			if token.Kind != syntax.KindString && changedBehavior.MatchString(token.Unquote()) || isRowLock ||
				token.IsAny("DROP", "FOREIGN_KEYS") && r.hasUnusableTables() {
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
