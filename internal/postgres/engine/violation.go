package engine

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"strings"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ddl"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// The extended result codes of SQLite. It reports RESTRICT as the failure of a trigger.
const (
	codeError      = 1
	codeCheck      = 275
	codeForeignKey = 787
	codeNotNull    = 1299
	codePrimaryKey = 1555
	codeTrigger    = 1811
	codeUnique     = 2067
)

// ViolationRecorder keeps what PostgreSQL's errors say about a violated constraint and SQLite's do not.
type ViolationRecorder struct {
	executor *Executor
	// failedTable and failedRow describe the row at which a constraint has stopped the statement.
	failedTable *catalog.Relation
	failedRow   []query.Value
	// While watchesNotifications is set, hasPendingNotifications records a change of their table.
	watchesNotifications, hasPendingNotifications bool
	conflicts                                     conflictRecorder
	keyRecorder
}

// findStorage returns the table or index with the given SQLite name, or nil.
func (e *Executor) findStorage(name string) *catalog.Relation {
	storage, err := strconv.ParseUint(strings.TrimPrefix(name, catalog.StoragePrefix), 10, 32)
	if err != nil || e.names.scope.Database == nil {
		return nil
	}
	return e.names.scope.FindStorage(catalog.OID(storage))
}

// RecordFailedRow implements sqlite.FailedRowObserver.
func (v *ViolationRecorder) RecordFailedRow(tableName string, rowid int64, getColumn func(index int) query.Value) {
	if v.executor.statement == nil {
		return
	}
	if v.failedTable = v.executor.findStorage(tableName); v.failedTable == nil {
		return
	}
	row := make([]query.Value, len(v.failedTable.Columns))
	for index := range row {
		if row[index] = getColumn(index); index+1 == v.failedTable.RowidColumn {
			row[index] = query.NewInteger(rowid)
		}
	}
	v.failedRow, _ = types.CutRow(nil, types.AppendRow(nil, row))
}

func (v *ViolationRecorder) endStatement() {
	v.failedTable, v.failedRow, v.isRecording, v.immediate = nil, nil, false, nil
	v.watchesNotifications, v.hasPendingNotifications, v.checkedBytes = false, false, 0
	v.conflicts.changedRowids, v.conflicts.removedKeys, v.conflicts.isPaused = nil, nil, false
}

func (e *Executor) getViolations() ddl.Violations {
	return ddl.Violations{Database: e.names.scope.Database, Values: &e.environment.Context}
}

// explainError replaces an error of SQLite by PostgreSQL's.
func (e *Executor) explainError(err error) error {
	failure, found := errors.AsType[*query.Error](err)
	if !found || failure.Class != query.ClassSQL || failure.Code != "" {
		return err
	}
	explained := e.explainViolation(failure)
	if strings.HasPrefix(failure.Message, "triggers nested too deep") || strings.HasPrefix(failure.Message, "too many levels of trigger recursion") {
		explained = query.NewSQLError(sqlstate.StatementTooComplex, "the actions of foreign keys are nested too deeply")
	} else if explained == nil && failure.SQLiteCode == codeError { // The statement is valid, and exceeds what SQLite can run.
		explained = query.NewSQLError(sqlstate.FeatureNotSupported, "the statement is not supported: %s", failure.Message)
	}
	if explained == nil {
		return err
	}
	if explained.SQLiteCode = failure.SQLiteCode; e.copySource != nil {
		explained.Context = e.copySource.describeLine()
	}
	return explained
}

// explainViolation returns nil unless failure reports a constraint.
func (e *Executor) explainViolation(failure *query.Error) *query.Error {
	table, row, violations := e.Violations.failedTable, e.Violations.failedRow, e.getViolations()
	_, subject, _ := strings.Cut(failure.Message, "constraint failed: ")
	switch {
	case failure.SQLiteCode == codeForeignKey || failure.SQLiteCode == codeTrigger:
		return e.explainForeignKey(failure.SQLiteCode == codeTrigger)
	case table == nil:
	case failure.SQLiteCode == codeNotNull:
		return violations.NewNotNullError(violations.FindPartition(e.QueryRow, table, row), table.GetColumn(parseColumnNumbers(subject)[0]), row)
	case failure.SQLiteCode == codeCheck:
		oid, _ := strconv.ParseUint(subject, 10, 32)
		if violated := e.names.scope.FindConstraintByOID(catalog.OID(oid)); violated.Constraint != nil {
			return violations.NewCheckError(violations.FindPartition(e.QueryRow, table, row), violated.Constraint, row)
		} else if table.Partitioning != nil {
			return violations.NewMissingPartitionError(table, row)
		}
	case failure.SQLiteCode == codePrimaryKey || failure.SQLiteCode == codeUnique:
		if indexes := e.listViolatedIndexes(table, subject); len(indexes) > 0 {
			return violations.NewUniqueError(e.QueryRow, indexes, row)
		}
	}
	return nil
}

// parseColumnNumbers takes a list of SQLite's names of the form table.column.
func parseColumnNumbers(list string) (numbers []int) {
	for name := range strings.SplitSeq(list, ", ") {
		_, digits, _ := strings.Cut(name, ".c")
		number, _ := strconv.Atoi(digits)
		numbers = append(numbers, number)
	}
	return numbers
}

// listViolatedIndexes takes what SQLite names: the index if it has an expression, and otherwise only its columns.
func (e *Executor) listViolatedIndexes(table *catalog.Relation, subject string) []*catalog.Relation {
	name, isNamed := strings.CutPrefix(subject, "index ")
	return slices.DeleteFunc(e.names.scope.ListStoredIndexes(table), func(index *catalog.Relation) bool {
		if isNamed {
			return name != "'"+cmp.Or(e.names.scope.FindRelationByOID(index.Index.Parent), index).GetSource()+"'"
		}
		hasColumns := slices.EqualFunc(index.Index.Keys, parseColumnNumbers(subject), func(key catalog.IndexKey, number int) bool { return key.Column == number })
		return !hasColumns || !index.Index.IsUnique || index.Index.IsDeferrable
	})
}

// explainGuard adds the fields to the error with which plan refuses a null rowid, or a row outside its partition.
func (e *Executor) explainGuard(err error, plan *compiledPlan) error {
	switch failure, found := errors.AsType[*query.Error](err); {
	case !found || failure.TableName != "" || failure.DataTypeName != "" || plan.target == nil:
	case failure.Code == sqlstate.NotNullViolation && plan.target.RowidColumn != 0:
		return e.getViolations().NewNotNullError(plan.target, plan.target.GetColumn(plan.target.RowidColumn), nil)
	case failure.Code == sqlstate.CheckViolation && plan.partition != nil:
		explained := *failure
		explained.SchemaName, explained.TableName = e.names.scope.FindSchemaByOID(plan.partition.Schema).Name, plan.partition.Name
		return &explained
	}
	return err
}
