package pgwire

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"quorate/internal/platform/memory"
	"quorate/internal/protocol/pgwire/plan"
	"quorate/internal/protocol/pgwire/wire"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/translate"
	"quorate/internal/sql/types"
)

const (
	maxStatementCount = 10000
	// The connection limit bounds the unnamed statements up to maxUnreservedBytes.
	maxUnreservedBytes = 16 << 10
)

// statement is a prepared statement of one connection.
type statement struct {
	*plan.Template
	// literalText is the statement of a simple query, if Template is its shape.
	literalText string
	// plan fixes the parameter types. It is nil for a statement that is planned when it runs.
	plan *plan.Plan
	// reportedColumns are SQLite's columns at the time at which plan was first set.
	reportedColumns []query.Column
	// columns and columnTypes are what the client was last told, if hasColumns is set.
	columns     []translate.Column
	columnTypes []types.Type
	hasColumns  bool
	// isDescribed is set once the columns were announced apart from any rows. They are then final.
	isDescribed bool
	// isReserved is set while the statement holds its template and plan in memory.Requests.
	isReserved bool
}

// setReserved does nothing if isReserved is unchanged.
func (s *statement) setReserved(isReserved bool) {
	if s.isReserved == isReserved {
		return
	}
	delta := -1
	if isReserved {
		delta = 1
	}
	s.isReserved = isReserved
	s.Holders.ChangeHolders(delta, s.EstimateBytes())
	if s.plan != nil {
		s.plan.Holders.ChangeHolders(delta, s.plan.EstimateBytes())
	}
}

func (s *statement) setPlan(current *plan.Plan) {
	if wasReserved := s.isReserved; current != s.plan {
		s.setReserved(false)
		s.plan = current
		s.setReserved(wasReserved)
	}
}

func (s *statement) setColumns(columns []translate.Column) {
	s.columns, s.columnTypes, s.hasColumns = columns, slices.Grow(s.columnTypes[:0], len(columns)), true
	for _, column := range columns {
		s.columnTypes = append(s.columnTypes, column.Type)
	}
}

// setSource makes the client's text identify translated. If hasIdempotencyKey is set, the source is the text
// itself, as in the request hashes that release 0.2.0 stored. Otherwise, and for a long text, it is a digest,
// which does not count twice against the size limits.
func (s *statement) setSource(translated *query.Statement, hasIdempotencyKey bool) {
	const maxSourceBytes = 4 << 10
	translated.Source, translated.HasExtractedLiterals = cmp.Or(s.literalText, s.SQL), s.literalText != ""
	if !hasIdempotencyKey || len(translated.Source) > maxSourceBytes {
		translated.Source = strconv.FormatUint(xxh3.HashString(translated.Source), 32)
	}
}

// statementTable holds prepared statements by name. The unnamed one has the name "".
type statementTable struct {
	byName    map[string]*statement
	byteCount int
}

func (t *statementTable) getStatement(name string) (*statement, error) {
	if found := t.byName[name]; found != nil {
		return found, nil
	}
	return nil, sqlstate.NewError(sqlstate.InvalidStatementName, "prepared statement %.64q does not exist", name)
}

// checkInsertion returns an error if template cannot be added under a name that is not empty.
func (t *statementTable) checkInsertion(name string, template *plan.Template) error {
	if t.byName[name] != nil {
		return sqlstate.NewError(sqlstate.DuplicatePreparedStatement, "prepared statement %.64q already exists", name)
	}
	if len(t.byName) >= maxStatementCount || t.byteCount+len(name)+template.EstimateBytes() > query.MaxRequestBytes {
		return sqlstate.NewError(sqlstate.ProgramLimitExceeded,
			"prepared statement %.64q exceeds the limit of %d statements or %d bytes per connection",
			name, maxStatementCount, query.MaxRequestBytes)
	}
	if !memory.Requests.TryAcquire(0) { // The insertion itself cannot fail, because discardQueue must be able to repeat it.
		return wire.ErrMemoryExhausted
	}
	return nil
}

// replaceStatement stores replacement, or deletes if it is nil. It does not retain name.
func (t *statementTable) replaceStatement(name string, replacement *statement) (previous *statement) {
	const overheadBytes = 320
	entryBytes := int64(overheadBytes + len(name))
	if previous = t.byName[name]; previous != nil {
		t.byteCount -= len(name) + previous.EstimateBytes()
		delete(t.byName, name)
		previous.setReserved(false)
		if name != "" {
			memory.Requests.Release(entryBytes)
		}
	}
	if replacement != nil {
		if t.byName == nil {
			t.byName = map[string]*statement{}
		}
		t.byteCount += len(name) + replacement.EstimateBytes()
		t.byName[strings.Clone(name)] = replacement
		replacement.setReserved(name != "" || replacement.EstimateBytes() > maxUnreservedBytes ||
			replacement.plan != nil && replacement.plan.EstimateBytes() > maxUnreservedBytes)
		if name != "" {
			memory.Requests.Acquire(entryBytes)
		}
	}
	return previous
}

func (t *statementTable) removeAllStatements() {
	for name := range t.byName {
		t.replaceStatement(name, nil)
	}
}

// describeColumns makes the result columns of s final.
func (c *connection) describeColumns(s *statement) error {
	if err := c.planStatement(s); err != nil {
		return err
	}
	s.isDescribed = true
	switch {
	case s.hasColumns:
	case s.ReturnsRows && !s.ChangesSchema:
		s.setColumns(s.plan.GetColumns(s.reportedColumns))
	default:
		s.setColumns(s.plan.Columns)
	}
	return nil
}
