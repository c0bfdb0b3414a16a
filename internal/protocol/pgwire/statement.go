package pgwire

import (
	"strings"

	"quorate/internal/platform/memory"
	"quorate/internal/protocol/pgwire/command"
	"quorate/internal/protocol/pgwire/wire"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

const (
	maxStatementCount = 10000
	// The connection limit bounds the unnamed statements up to maxUnreservedBytes.
	maxUnreservedBytes = 16 << 10
)

// statement is a prepared statement of one connection.
type statement struct {
	*command.Template
	// described fixes the parameter types and columns. It is nil for a translated statement, and before planStatement.
	described *query.Description
	// columnSignature is that of described, or 0 if the statement returns no rows.
	columnSignature uint64
	// scriptOffset is the number of characters that precede the statement in its simple query.
	scriptOffset int
	// isReserved is set while the statement holds its template and plan in memory.Requests.
	isReserved bool
	translatedStatement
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
func (t *statementTable) checkInsertion(name string, template *command.Template) error {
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

// planStatement validates s against the schema that it would see now and fixes its parameter types.
func (c *connection) planStatement(s *statement) error {
	switch {
	case s.translation != nil:
		return c.planTranslatedStatement(s)
	case s.described != nil:
	case s.Description == nil:
		return c.describePostgresStatement(s)
	case s.HasInnerQuery() && len(s.DeclaredTypes) > 0:
		if err := c.describePostgresStatement(s); err != nil {
			return err
		}
		own := *s.Description
		own.ParameterTypes = s.described.ParameterTypes
		s.described, s.columnSignature = &own, 0
	default:
		s.described = s.Description
	}
	return nil
}

// getParameterTypes follows planStatement.
func (s *statement) getParameterTypes() (oids []uint32) {
	if s.translation == nil {
		return s.described.ParameterTypes
	}
	for _, oid := range s.plan.ParameterTypes {
		oids = append(oids, uint32(oid))
	}
	return oids
}

// appendDescription announces the final columns of a statement.
func (c *connection) appendDescription(bound binding) error {
	if bound.translation != nil {
		return c.appendTranslatedColumns(bound)
	}
	if err := c.planStatement(bound.statement); err != nil {
		return err
	}
	source := bound.statement // EXECUTE and FETCH have the columns of what they name.
	if bound.Kind == command.KindExecute && c.statements.byName[bound.Name] != nil {
		source = c.statements.byName[bound.Name]
	} else if named := c.portals.byName[bound.Name]; named != nil && bound.Tag == "FETCH" {
		source = named.statement
	}
	if source.described == nil || !source.described.ReturnsRows {
		c.output.appendEncoded(wire.NoData)
		return nil
	}
	if err := bound.checkResultFormats(len(source.described.Columns)); err != nil {
		return err
	}
	c.output.buffer = appendRowDescription(c.output.buffer, source.described.Columns, bound.resultFormats)
	return nil
}
