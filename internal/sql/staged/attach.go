package staged

import (
	"errors"
	"fmt"
	"math"
	"strings"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
)

// maxIndexCount keeps the state of a load small.
const maxIndexCount = 64

var (
	// ErrExpired fails a load whose hidden tables are gone.
	ErrExpired = query.NewError(query.ClassConflict, "the load has ended: it was canceled, its node was silent for too long, or a restore replaced the database")
	// ErrTargetChanged fails a load whose records no longer suit the table.
	ErrTargetChanged = query.NewError(query.ClassConflict, "could not serialize access: the definition of the table changed during the load")
)

// Connection is a SQLite connection during a client's statement.
type Connection interface {
	ForEachRow(sql string, parameters []query.Value, visit func(row []query.Value) error) error
	// EditSchema runs sql, which may write sqlite_schema.
	EditSchema(sql string) error
	HasDeferredViolations() bool
	// OfferSubstitute passes sql to the session.Substitute of the statement, if it has one.
	OfferSubstitute(sql string) (isDone bool, _ error)
}

// ParentLocker is the part of a Connection that Load.Attach needs besides.
type ParentLocker interface {
	// LockParents takes the locks that inserting the rows of a table would have taken for their foreign keys.
	LockParents(tableName string) error
}

func hasRow(connection Connection, sql string, parameters ...query.Value) (found bool, _ error) {
	err := connection.ForEachRow(sql+" LIMIT 1", parameters, func([]query.Value) error {
		found = true
		return nil
	})
	return found, err
}

// DescribeTarget takes the name of a table or view. A view takes no records.
func DescribeTarget(connection Connection, name string) (target Target, err error) {
	target, hasTrigger, hidesRowid := Target{RowidColumn: -1}, false, false
	err = connection.ForEachRow("SELECT type, name, sql FROM sqlite_schema WHERE tbl_name = ? COLLATE NOCASE ORDER BY name", []query.Value{query.NewText(name)},
		func(row []query.Value) error {
			switch definition := (Definition{string(row[1].Bytes()), string(row[2].Bytes())}); string(row[0].Bytes()) {
			case "index":
				target.Indexes = append(target.Indexes, definition)
			case "trigger":
				hasTrigger = true
			default:
				target.Table = definition
			}
			return nil
		})
	if err != nil {
		return target, err
	} else if target.Table.Name == "" || strings.HasPrefix(target.Table.Name, "sqlite_") {
		return target, query.NewSQLError(sqlstate.UndefinedTable, "no such table: %s", name)
	}
	parameters, isPlain := []query.Value{query.NewText(target.Table.Name)}, true
	// A primary key without an index is the rowid.
	err = connection.ForEachRow(`SELECT hidden, pk AND NOT EXISTS (SELECT 1 FROM pragma_index_list(?1) WHERE origin = 'pk'),
		(SELECT type = 'table' AND NOT wr FROM pragma_table_list(?1)), name LIKE '\_rowid\_' ESCAPE '\' FROM pragma_table_xinfo(?1)`, parameters, func(row []query.Value) error {
		if isPlain = isPlain && row[0].Integer() == 0 && row[2].Integer() != 0; row[1].Integer() != 0 {
			target.RowidColumn = target.ColumnCount
		}
		target.ColumnCount, hidesRowid = target.ColumnCount+1, hidesRowid || row[3].Integer() != 0
		return nil
	})
	if target.TakesRecords = isPlain && !hasTrigger && !hidesRowid && len(target.Indexes) <= maxIndexCount; err != nil || !target.TakesRecords {
		return target, err
	}
	err = connection.ForEachRow("SELECT max(_rowid_) FROM "+syntax.QuoteIdentifier(target.Table.Name), nil, func(row []query.Value) error {
		target.IsEmpty, target.LastRowid = row[0].Kind() == query.KindNull, row[0].Integer()
		return nil
	})
	target.TakesRecords = target.LastRowid < math.MaxInt64/2 // SQLite draws random rowids after the highest one.
	return target, err
}

// Load is a finished load, as the statement that inserts it sees it.
type Load struct {
	Manifest
	id         uint64
	connection Connection
	// Target describes the table as it is now.
	Target Target

	readChunkCount int64
	// The remaining fields belong to ReadRecord.
	readCount, nextRowid int64
	batch                codec.Reader
	batchBuffer          []byte
	row                  []query.Value
}

// OpenLoad takes a statement's query.LoadInsert, and the name of its table.
func OpenLoad(connection Connection, source query.Load, tableName string) (_ *Load, err error) {
	l := &Load{id: source.ID, connection: connection, nextRowid: math.MinInt64}
	if l.Manifest, err = Decode[Manifest](source.Payload); err != nil {
		return nil, err
	}
	if exists, err := hasRow(connection, "SELECT 1 FROM sqlite_schema WHERE name = '"+FormatName(l.id, RoleRows)+"'"); err != nil {
		return nil, err
	} else if !exists {
		return nil, ErrExpired
	}
	l.Target, err = DescribeTarget(connection, tableName)
	return l, err
}

// CanAttach reports whether the built b-trees can replace those of the table, or may extend it.
func (l *Load) CanAttach() bool {
	// A new parent row can resolve a deferred violation, which SQLite only counts.
	return (l.IsAttachable && l.Target.IsEmpty || l.IsAppendable && !l.Target.IsEmpty) && l.TargetHash == l.Target.ComputeHash() &&
		!l.connection.HasDeferredViolations()
}

// appendPrefix and the name of a table are the request to a substitute to append the staged records.
const appendPrefix = "APPEND STAGED ROWS TO "

// ParseAppend recognizes that request.
func ParseAppend(sql string) (tableName string, isAppend bool) {
	if tableName, isAppend = strings.CutPrefix(sql, appendPrefix); !isAppend {
		return "", false
	}
	return tableName, true
}

// requestAppend succeeds only if the statement is the whole transaction, because the records arrive after its commit.
func (l *Load) requestAppend() (isAppended bool, err error) {
	follows, err := hasRow(l.connection, fmt.Sprintf("SELECT 1 WHERE (SELECT min(rowid) FROM %s) > ? AND NOT EXISTS (SELECT 1 FROM pragma_foreign_key_list(?))", FormatName(l.id, RoleRows)),
		query.NewInteger(l.Target.LastRowid), query.NewText(l.Target.Table.Name))
	if !follows {
		return false, err
	}
	if isAppended, err = l.connection.OfferSubstitute(appendPrefix + l.Target.Table.Name); isAppended {
		l.readCount = l.RowCount
	}
	return isAppended, err
}

// Attach requires CanAttach, and gives the table the staged records. It returns false, and changes nothing, if one of them
// may violate a foreign key or does not follow the table's rows. Inserting them then has SQLite's result.
func (l *Load) Attach() (isAttached bool, _ error) {
	if l.IsAppendable {
		return l.requestAppend()
	}
	if hasRows, err := hasRow(l.connection, "SELECT 1 FROM "+FormatName(l.id, RoleRows)); err != nil {
		return false, err
	} else if !hasRows { // An earlier statement has taken them.
		return false, ErrExpired
	}
	exchange := FormatRootExchange(l.Target.Table.Name, FormatName(l.id, RoleRows))
	for position, index := range l.Target.Indexes {
		exchange += FormatRootExchange(index.Name, FormatName(l.id, GetIndexRole(position)))
	}
	if err := l.connection.EditSchema(exchange); err != nil {
		return false, err
	}
	isViolated, err := hasRow(l.connection, "SELECT 1 FROM pragma_foreign_key_check(?)", query.NewText(l.Target.Table.Name))
	if isViolated || query.GetClass(err) == query.ClassSQL { // The parent key may be missing from the schema.
		return false, l.connection.EditSchema(exchange)
	}
	if l.readCount = l.RowCount; err == nil {
		err = l.connection.(ParentLocker).LockParents(l.Target.Table.Name)
	}
	return err == nil, err
}

// FormatRootExchange returns the edit of sqlite_schema that exchanges the b-trees of two objects.
func FormatRootExchange(firstName, secondName string) string {
	condition := fmt.Sprintf("rootpage > 0 AND name IN (%s, %s)", syntax.QuoteString(firstName), syntax.QuoteString(secondName))
	return fmt.Sprintf("UPDATE sqlite_schema SET rootpage = total - rootpage FROM (SELECT sum(rootpage) AS total FROM sqlite_schema WHERE %[1]s) WHERE %[1]s;", condition)
}

// ReadRecord returns the next staged record that is not attached, with its rowid as the last value, or nil at the end.
// The row is valid until the next call.
func (l *Load) ReadRecord() ([]query.Value, error) {
	if l.readCount == l.RowCount {
		return nil, nil
	}
	if l.batch.Len() == 0 {
		if err := l.readBatch(); err != nil {
			return nil, err
		}
	}
	l.readCount++
	l.row = query.ReadValues(&l.batch, l.row)
	return l.row, l.batch.Err()
}

func (l *Load) readBatch() error {
	const batchBytes = 256 << 10
	l.batchBuffer = l.batchBuffer[:0]
	err := l.connection.ForEachRow("SELECT *, rowid FROM "+FormatName(l.id, RoleRows)+" WHERE rowid >= ?", []query.Value{query.NewInteger(l.nextRowid)},
		func(row []query.Value) error {
			if l.batchBuffer, l.nextRowid = query.AppendValues(l.batchBuffer, row), row[len(row)-1].Integer()+1; len(l.batchBuffer) >= batchBytes {
				return errBatchFull
			}
			return nil
		})
	if l.batch = codec.NewReader(l.batchBuffer); errors.Is(err, errBatchFull) {
		return nil
	} else if err == nil && len(l.batchBuffer) == 0 {
		return ErrExpired
	}
	return err
}

var errBatchFull = errors.New("the batch of staged rows is full")

// GetColumn returns the value at index in a result of ReadRecord.
func (l *Load) GetColumn(record []query.Value, index int) query.Value {
	if index == l.RowidColumn {
		return record[len(record)-1]
	}
	return record[index]
}

// ReadChunk returns the next chunk, or nil at the end.
func (l *Load) ReadChunk() (chunk []byte, _ error) {
	if l.readChunkCount == l.ChunkCount {
		return nil, nil
	}
	l.readChunkCount++
	err := l.connection.ForEachRow("SELECT c0 FROM "+FormatName(l.id, RoleChunks)+" WHERE rowid = ?", []query.Value{query.NewInteger(l.readChunkCount)},
		func(row []query.Value) error {
			chunk = append([]byte{}, row[0].Bytes()...)
			return nil
		})
	if err == nil && chunk == nil {
		return nil, ErrExpired
	}
	return chunk, err
}
