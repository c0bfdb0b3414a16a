package engine

import (
	"cmp"
	"slices"

	"quorate/internal/postgres/catalog"
	"quorate/internal/query"
	"quorate/internal/sql/rowid"
	"quorate/internal/sql/sequence"
	"quorate/internal/sql/sqlstate"
)

// The statements on catalog.SequenceTableName.
const (
	// LoadSequenceSQL takes a storage OID, and its row is the argument of DecodeSequence.
	LoadSequenceSQL = "SELECT storage, last_value, is_called, reserved_value FROM " + catalog.SequenceTableName + " WHERE storage = ?"
	// StoreSequenceSQL takes the result of EncodeSequence.
	StoreSequenceSQL = "UPDATE " + catalog.SequenceTableName + " SET last_value = ?2, is_called = ?3, reserved_value = ?4 WHERE storage = ?1"
)

// DecodeSequence converts a row of LoadSequenceSQL.
func DecodeSequence(row []query.Value) sequence.Row {
	state := sequence.State{LastValue: row[1].Integer(), IsCalled: row[2].Integer() != 0}
	return sequence.Row{Storage: uint32(row[0].Integer()), State: state, ReservedValue: row[3].Integer()}
}

// EncodeSequence is the inverse of DecodeSequence.
func EncodeSequence(row sequence.Row) [4]query.Value {
	isCalled := int64(0)
	if row.IsCalled {
		isCalled = 1
	}
	return [4]query.Value{query.NewInteger(int64(row.Storage)), query.NewInteger(row.LastValue), query.NewInteger(isCalled), query.NewInteger(row.ReservedValue)}
}

// sequenceRun is the use of sequences by one run of a statement.
//
// A sequence whose row the transaction has inserted is private: no other transaction can see it, so the statement
// updates the row, and a repeated run computes the same values. Any other has a counter in the allocator, and a
// repeated run reads the values of the earlier one from its log.
type sequenceRun struct {
	executor *Executor
	inputs   Inputs
	// cursor is valid if hasCursor is set.
	cursor    rowid.Cursor
	hasCursor bool
	log       rowid.Log
	// unprotected holds the last change of each counter that no committed reservation is known to cover.
	unprotected []pendingChange
	private     map[catalog.OID]*sequence.State
	// logNames caches the names of each storage in a log: for nextval, and for setval.
	logNames map[catalog.OID][2]string
}

type pendingChange struct {
	storage catalog.OID
	sequence.Change
}

func (s *sequenceRun) start(inputs *Inputs) {
	s.inputs, s.hasCursor, s.log, s.unprotected, s.private = *inputs, false, nil, s.unprotected[:0], nil
}

func (s *sequenceRun) getLogNames(storage catalog.OID) [2]string {
	const maxNameCount = 4096
	names, found := s.logNames[storage]
	if !found {
		if s.logNames == nil || len(s.logNames) == maxNameCount {
			s.logNames = map[catalog.OID][2]string{}
		}
		names = [2]string{catalog.GetStorageName(storage), catalog.GetStorageName(storage) + " set"}
		s.logNames[storage] = names
	}
	return names
}

// readLoggedValue returns the next value that an earlier run has logged under name.
func (s *sequenceRun) readLoggedValue(name string) (value int64, found bool) {
	if !s.hasCursor {
		logged := s.inputs.Logged
		if !logged.HasValues(name) {
			logged = s.inputs.Sequences.FindHistory(s.inputs.ID)
		}
		s.cursor.Reset(logged)
		s.hasCursor = true
	}
	encoded := s.cursor.ReadRowid(name)
	return sequence.EncodeValue(encoded), encoded != 0
}

func (s *sequenceRun) loadRow(storage catalog.OID) (sequence.Row, error) {
	row, err := s.executor.QueryRow(LoadSequenceSQL, query.NewInteger(int64(storage)))
	if row == nil {
		return sequence.Row{}, cmp.Or(err, error(query.NewSQLError(sqlstate.InternalError, "table %s has no row %d", catalog.SequenceTableName, storage)))
	}
	return DecodeSequence(row), nil
}

// findPrivateState returns nil for a sequence that has a counter.
func (s *sequenceRun) findPrivateState(storage catalog.OID) (*sequence.State, error) {
	firstPrivateStorage := s.executor.transaction.firstPrivateStorage
	if s.inputs.Role != RolePreview && (firstPrivateStorage == 0 || storage < firstPrivateStorage) {
		if s.inputs.Sequences == nil {
			return nil, query.NewSQLError(sqlstate.ReadOnlyTransaction, "cannot change a sequence in a read-only transaction")
		}
		return nil, nil
	}
	if s.private[storage] == nil {
		row, err := s.loadRow(storage)
		if err != nil {
			return nil, err
		}
		if s.private == nil {
			s.private = map[catalog.OID]*sequence.State{}
		}
		s.private[storage] = &row.State
	}
	return s.private[storage], nil
}

func (s *sequenceRun) loadCounter(storage catalog.OID) error {
	if s.inputs.Role != RoleWriter {
		return s.inputs.Sequences.LoadCounter(storage)
	}
	row, err := s.loadRow(storage)
	if err == nil {
		s.inputs.Sequences.AddCounter(row)
	}
	return err
}

// changeCounter calls apply once the counter is loaded.
func (s *sequenceRun) changeCounter(storage catalog.OID, apply func() sequence.Change) (sequence.Change, error) {
	change := apply()
	if !change.IsLoaded() {
		if err := s.loadCounter(storage); err != nil {
			return change, err
		}
		if change = apply(); !change.IsLoaded() { // Since the transaction began, the sequence was dropped or restarted.
			return change, query.ErrSchemaChanged
		}
	}
	if s.inputs.Role == RolePrivate && !change.IsExhausted {
		s.unprotected = slices.DeleteFunc(s.unprotected, func(pending pendingChange) bool { return pending.storage == storage })
		s.unprotected = append(s.unprotected, pendingChange{storage, change})
	}
	return change, nil
}

func newExhaustionError(relation *catalog.Relation) error {
	if parameters := relation.Sequence; parameters.Increment < 0 {
		return query.NewSQLError(sqlstate.SequenceLimitExceeded, `nextval: reached minimum value of sequence "%s" (%d)`, relation.Name, parameters.Min)
	}
	return query.NewSQLError(sqlstate.SequenceLimitExceeded, `nextval: reached maximum value of sequence "%s" (%d)`, relation.Name, relation.Sequence.Max)
}

// drawValue implements nextval.
func (s *sequenceRun) drawValue(relation *catalog.Relation) (int64, error) {
	storage, parameters := relation.Storage, relation.Sequence
	valueRange := sequence.Range{Increment: parameters.Increment, Min: parameters.Min, Max: parameters.Max, Cycles: parameters.Cycles}
	if state, err := s.findPrivateState(storage); err != nil {
		return 0, err
	} else if state != nil && state.Advance(valueRange) {
		return state.LastValue, nil
	} else if state != nil {
		return 0, newExhaustionError(relation)
	}
	name := s.getLogNames(storage)[0]
	value, isLogged := s.readLoggedValue(name)
	if !isLogged {
		change, err := s.changeCounter(storage, func() sequence.Change { return s.inputs.Sequences.DrawValue(storage, valueRange) })
		if err != nil {
			return 0, err
		} else if change.IsExhausted {
			return 0, newExhaustionError(relation)
		}
		value = change.Value
	} else if _, isLoaded := s.inputs.Sequences.FindState(storage); !isLoaded && s.inputs.Role == RoleWriter {
		// An earlier leader drew the value. Loading the counter raises the stored last_value, which pg_dump reads, above it.
		if err := s.loadCounter(storage); err != nil {
			return 0, err
		}
	}
	s.log.AddValue(name, sequence.EncodeValue(value))
	return value, nil
}

// setState implements setval.
func (s *sequenceRun) setState(relation *catalog.Relation, state sequence.State) error {
	storage := relation.Storage
	if private, err := s.findPrivateState(storage); private != nil || err != nil {
		if private != nil {
			*private = state
		}
		return err
	}
	name := s.getLogNames(storage)[1]
	if value, isLogged := s.readLoggedValue(name); !isLogged || value != state.LastValue {
		if _, err := s.changeCounter(storage, func() sequence.Change { return s.inputs.Sequences.SetState(storage, state) }); err != nil {
			return err
		}
	}
	s.log.AddValue(name, sequence.EncodeValue(state.LastValue))
	return nil
}

// protectValues precedes the delivery of anything that may contain a drawn value.
func (s *sequenceRun) protectValues() error {
	for ; len(s.unprotected) > 0; s.unprotected = s.unprotected[:len(s.unprotected)-1] {
		if err := s.inputs.Sequences.ProtectChange(s.unprotected[len(s.unprotected)-1].Change); err != nil {
			return err
		}
	}
	return nil
}

// finish ends a run whose error is failure, and returns the error of the statement.
func (s *sequenceRun) finish(failure error) error {
	if s.log != nil {
		if err := s.protectValues(); err != nil { // A later run must not take these values from the history.
			s.executor.effects = nil
			return err
		}
		s.inputs.Sequences.SaveHistory(s.inputs.ID, s.log)
	}
	if failure != nil || s.inputs.Role == RolePreview {
		return failure
	}
	for storage, state := range s.private {
		values := EncodeSequence(sequence.Row{Storage: storage, State: *state, ReservedValue: state.LastValue})
		if _, err := s.executor.QueryRow(StoreSequenceSQL, values[:]...); err != nil {
			return err
		}
	}
	return nil
}
