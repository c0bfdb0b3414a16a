package rowchange

import (
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"quorate/internal/sql/sqlite"
)

// Consumer receives the changes of a Recorder. It may run a statement only through sqlite.Conn.RunNested.
type Consumer interface {
	RecordChange(change *Change)
}

// Undoable is a Consumer that accumulates the changes of one transaction.
type Undoable interface {
	Consumer
	// Length measures the content so far, in any unit. It is 0 without content.
	Length() int
	// Truncate restores the content at an earlier result of Length.
	Truncate(length int)
}

// Recorder distributes the row changes of one connection. It is not safe for concurrent use.
type Recorder struct {
	conn      *sqlite.Conn
	consumers []Consumer
	undoables []Undoable
	// savepoints holds the innermost last.
	savepoints []savepoint
	tables     map[string]*Table
	// statements holds those of the computed keys.
	statements []*sqlite.Statement
	// change.Table stays set between changes, which saves the lookup for consecutive ones in a table.
	change Change
}

type savepoint struct {
	name string
	// lengths has an element for each Undoable that had subscribed when the savepoint was set.
	lengths []int
}

// NewRecorder returns a Recorder of conn without consumers.
func NewRecorder(conn *sqlite.Conn) *Recorder { return &Recorder{conn: conn} }

// Subscribe adds consumer, unless it has subscribed before. The first call must precede the compilation of the
// statements: only then does DELETE without WHERE visit each row.
func (r *Recorder) Subscribe(consumer Consumer) {
	if slices.Contains(r.consumers, consumer) {
		return
	}
	if r.consumers = append(r.consumers, consumer); len(r.consumers) == 1 {
		r.conn.SetRowObserver(r.distributeChange)
	}
	if undoable, isUndoable := consumer.(Undoable); isUndoable {
		r.undoables = append(r.undoables, undoable)
	}
}

func (r *Recorder) distributeChange(source *sqlite.RowChange) {
	table := r.change.Table
	if table == nil || table.Name != source.Table {
		table = r.GetTable(source.Table)
	}
	r.change = Change{Operation: source.Operation, Table: table, OldRowid: source.OldRowid, NewRowid: source.NewRowid, source: source, recorder: r}
	for _, consumer := range r.consumers {
		consumer.RecordChange(&r.change)
	}
}

// GetTable returns the Table that the changes of the named table carry. It does not retain name.
func (r *Recorder) GetTable(name string) *Table {
	table := r.tables[name]
	if table == nil {
		if r.tables == nil {
			r.tables = map[string]*Table{}
		}
		table = &Table{Name: strings.Clone(name), NameHash: xxh3.HashString(name)}
		r.tables[table.Name] = table
	}
	return table
}

// ForgetSchema must follow a change of the schema.
func (r *Recorder) ForgetSchema() {
	for _, statement := range r.statements {
		statement.Close()
	}
	r.tables, r.statements, r.change.Table = nil, nil, nil
	r.conn.ForgetKeyColumns()
}

// Reset empties each Undoable and discards the savepoints. It precedes each transaction.
func (r *Recorder) Reset() {
	r.savepoints = nil
	for _, undoable := range r.undoables {
		undoable.Truncate(0)
	}
}

// SetSavepoint follows a successful SAVEPOINT.
func (r *Recorder) SetSavepoint(name string) {
	lengths := make([]int, len(r.undoables))
	for index, undoable := range r.undoables {
		lengths[index] = undoable.Length()
	}
	r.savepoints = append(r.savepoints, savepoint{name, lengths})
}

// HasSavepoints reports whether a savepoint is open.
func (r *Recorder) HasSavepoints() bool { return len(r.savepoints) > 0 }

// ReleaseSavepoint follows a successful RELEASE.
func (r *Recorder) ReleaseSavepoint(name string) {
	if index := r.findSavepoint(name); index >= 0 {
		r.savepoints = r.savepoints[:index]
	}
}

// RollBackTo follows a successful ROLLBACK TO, which keeps the named savepoint open.
func (r *Recorder) RollBackTo(name string) {
	index := r.findSavepoint(name)
	if index < 0 {
		return
	}
	r.savepoints = r.savepoints[:index+1]
	for position, undoable := range r.undoables {
		length := 0
		if lengths := r.savepoints[index].lengths; position < len(lengths) {
			length = lengths[position]
		}
		undoable.Truncate(length)
	}
}

// findSavepoint returns the index of the innermost savepoint with name, or -1.
func (r *Recorder) findSavepoint(name string) int {
	for index, candidate := range slices.Backward(r.savepoints) {
		if sqlite.IsSameName(candidate.name, name) {
			return index
		}
	}
	return -1
}
