package session

import (
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"quorate/internal/platform/codec"
	"quorate/internal/postgres/engine"
	"quorate/internal/query"
	"quorate/internal/sql/rowchange"
	"quorate/internal/sql/rowlock"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/staged"
	"quorate/internal/sql/syntax"
)

var errStagedTable = query.NewError(query.ClassInvalid, "the tables sqlite_staged_* belong to loads and index builds, and are not available to statements")

// A load in SQLite's dialect is a statement that inserts one row of parameters, and runs for each row. Its own parameters
// are a BLOB, the name of the table, and those of the columns. Unless the rows are staged, the BLOB holds them in the
// encoding of query.AppendRow, which is also that of a staged chunk.

// loadRun is the state of runLoad.
type loadRun struct {
	*scriptRun
	connection  *postgresConnection
	source      *query.Statement
	tableName   string
	columnNames []query.Value
	// rowStatement is source with the values of one row.
	rowStatement           query.Statement
	rowNumber, changeCount int64
}

// runLoad is runStatements for a statement with query.Statement.Load.
func (r *scriptRun) runLoad() (failure error) {
	s, source := r.session, r.binder.source
	defer s.RecoverPanic(&failure)
	l := &loadRun{scriptRun: r, source: source, tableName: string(source.Parameters[1].Bytes()), columnNames: source.Parameters[2:], rowStatement: *source}
	l.connection = &postgresConnection{session: s, source: source, run: *r}
	defer l.connection.closeIdleQueries()
	l.rowStatement.Parameters, l.rowStatement.Load = make([]query.Value, len(l.columnNames)), query.Load{}
	switch {
	case source.Load.Action == query.LoadDescribe:
		return l.writePlan()
	case len(source.Load.Payload) == 0:
		failure = l.insertChunk(source.Parameters[0].Bytes())
	default:
		failure = l.insertStagedRows()
	}
	if delivery, found := errors.AsType[engine.DeliveryError](failure); found {
		r.deliveryError, failure = delivery.Cause, nil
	}
	r.outcome.RowsAffected = l.changeCount
	return failure
}

func (l *loadRun) writePlan() (err error) {
	// Compiling the statement checks the names, and refuses the tables of PostgreSQL databases.
	if statement, err := l.session.prepare(&l.script, l.source, 0); err != nil {
		return err
	} else if statement.release(); l.usesReservedName(statement) {
		return errReservedObject
	}
	var plan staged.Plan
	if plan.Target, err = staged.DescribeTarget(l.connection, l.tableName); err != nil {
		return err
	}
	isTyped, err := l.session.catalog.IsTyped(plan.Target.Table.Name)
	if err == nil {
		err = l.connection.ForEachRow(`SELECT name, type, "notnull", dflt_value NOT NULL, (SELECT strict FROM pragma_table_list(?1)) FROM pragma_table_xinfo(?1)`,
			[]query.Value{query.NewText(plan.Target.Table.Name)}, func(row []query.Value) error {
				plan.Columns = append(plan.Columns, staged.Column{
					Name: string(row[0].Bytes()), DeclaredType: string(row[1].Bytes()), IsNotNull: row[2].Integer() != 0, HasDefault: row[3].Integer() != 0,
				})
				plan.IsStrict = row[4].Integer() != 0
				return nil
			})
	}
	if err != nil {
		return err
	}
	if isTyped { // The translator converts its values.
		plan.Target.TakesRecords, plan.Target.IsEmpty = false, false
	}
	if l.deliveryError = l.results.BeginRows([]query.Column{{Name: "plan"}}); l.deliveryError == nil {
		l.deliveryError = l.results.WriteRow([]query.Value{query.NewBlob(staged.Encode(plan))})
	}
	return nil
}

// insertRow inserts the parameters of l.rowStatement. An error has the number of the row as its position.
func (l *loadRun) insertRow() error {
	l.rowNumber++
	l.binder = binder{source: &l.rowStatement}
	err := l.session.explainError(l.runStatements())
	if failure, found := errors.AsType[*query.Error](err); found && failure.Class == query.ClassSQL {
		located := *failure
		located.Position = int(l.rowNumber)
		return &located
	}
	if l.changeCount += l.outcome.RowsAffected; err == nil && l.deliveryError != nil {
		return engine.DeliveryError{Cause: l.deliveryError}
	}
	return err
}

func (l *loadRun) insertChunk(chunk []byte) (err error) {
	for reader := codec.NewReader(chunk); reader.Len() > 0 && err == nil; {
		for index := range l.rowStatement.Parameters {
			l.rowStatement.Parameters[index] = query.ReadValue(&reader)
		}
		if err = reader.Err(); err == nil {
			err = l.insertRow()
		}
	}
	return err
}

func (l *loadRun) insertStagedRows() error {
	load, err := staged.OpenLoad(l.connection, l.source.Load, l.tableName)
	if err != nil {
		return err
	}
	if err := l.deferSelfReferences(load.Target.Table.Name); err != nil {
		return err
	}
	if load.RowCount > 0 {
		if err := l.insertRecords(load); err != nil {
			return err
		}
	}
	for {
		chunk, err := load.ReadChunk()
		if chunk == nil || err != nil {
			return err
		}
		if err := l.insertChunk(chunk); err != nil {
			return err
		}
	}
}

// deferSelfReferences lets a row refer to a later one, as it may when the rows are attached.
func (l *loadRun) deferSelfReferences(name string) error {
	count, err := l.session.QueryInteger(fmt.Sprintf(`SELECT count(*) FROM pragma_foreign_key_list(%[1]s) WHERE "table" = %[1]s COLLATE NOCASE`, syntax.QuoteString(name)))
	if count == 0 || err != nil {
		return err
	}
	if err := l.connection.RequestAccess(engine.AccessTransaction); err != nil {
		return err
	}
	return l.connection.DeferForeignKeys(true)
}

func (l *loadRun) insertRecords(load *staged.Load) error {
	if load.PlanHash != xxh3.HashString(load.Target.Table.SQL) {
		return staged.ErrTargetChanged
	}
	layout, err := l.session.Changes.GetLayout(l.session.Changes.GetTable(load.Target.Table.Name))
	if err != nil {
		return err
	}
	indexes := make([]int, len(l.columnNames))
	for position, name := range l.columnNames {
		indexes[position] = slices.IndexFunc(layout.Columns, func(column rowchange.Column) bool { return sqlite.IsSameName(column.Name, string(name.Bytes())) })
	}
	if load.CanAttach() {
		if err := l.attachRecords(load, slices.Contains(indexes, load.RowidColumn)); err != nil {
			return err
		}
	}
	for {
		record, err := load.ReadRecord()
		if record == nil || err != nil {
			return err
		}
		for position, index := range indexes {
			l.rowStatement.Parameters[position] = load.GetColumn(record, index)
		}
		if err := l.insertRow(); err != nil {
			return err
		}
	}
}

// attachRecords does nothing if the rows would have other rowids or violate a foreign key.
func (l *loadRun) attachRecords(load *staged.Load, hasRowids bool) error {
	s, name := l.session, load.Target.Table.Name
	if err := s.loadRetiredKeys(); err != nil || !hasRowids && (s.retired.keyByTable[name] > load.Target.LastRowid || load.LastRowid != load.Target.LastRowid+load.RowCount) {
		return err
	}
	l.connection.run.hasSavepoint = l.hasSavepoint
	err := l.connection.RequestAccess(engine.AccessTransaction)
	if err == nil {
		err = l.connection.RequestAccess(engine.AccessRows)
	}
	if l.hasSavepoint = l.connection.run.hasSavepoint; err != nil {
		return err
	}
	if err := l.connection.ExcludeWrites(name); err != nil {
		return err
	}
	counters := s.Counters()
	isAttached, err := load.Attach()
	if s.SetCounters(counters); !isAttached {
		return err
	}
	s.forgetSchema()
	lastRowid := load.LastRowid
	counters.LastInsertID, counters.HasLastInsertID = lastRowid, true
	s.SetCounters(counters)
	l.rowNumber, l.changeCount, l.outcome.LastInsertID = load.RowCount, load.RowCount, lastRowid
	if slices.ContainsFunc(syntax.Tokenize(load.Target.Table.SQL), func(token syntax.Token) bool { return token.Is("AUTOINCREMENT") }) {
		return s.retireKey(name, lastRowid)
	}
	return nil
}

// OfferSubstitute implements staged.Connection.
func (c *postgresConnection) OfferSubstitute(sql string) (isDone bool, _ error) {
	if s := c.session; s.Substitute != nil {
		return s.Substitute(s, sql)
	}
	return false, nil
}

var _ staged.ParentLocker = (*postgresConnection)(nil)

// LockParents implements staged.ParentLocker. If the values are too many, it locks their tables against all writes.
func (c *postgresConnection) LockParents(tableName string) error {
	s := c.session
	if !s.RecordsValueKeys {
		return nil
	}
	references, err := s.Changes.ListReferences(s.Changes.GetTable(tableName))
	for index := 0; index < len(references) && err == nil; index++ {
		reference, keys := &references[index], map[rowlock.Key]bool{}
		if s.isPrivateTable(reference.Parent.Name) {
			continue
		}
		maxKeyCount := max(s.ChangedRows.MaxExactCount, rowlock.MaxOwnerLockCount) / 2 / len(references)
		err = s.ForEachRow(reference.SelectSQL, func(row []query.Value) error {
			if key, hasValue := reference.GetLockKey(row); hasValue && len(keys) <= maxKeyCount {
				keys[key] = true
			}
			return nil
		})
		if len(keys) > maxKeyCount {
			keys = map[rowlock.Key]bool{reference.Parent.GetLockKey(): true}
		}
		for key := range keys { // A statement that changes the schema keeps only its tableLocks.
			request := rowlock.Request{Key: key, Mode: rowlock.ModeShared}
			s.ChangedRows.AddOther(request)
			s.locks.tableLocks = append(s.locks.tableLocks, request)
		}
	}
	return err
}
