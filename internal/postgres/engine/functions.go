package engine

import (
	"math"
	"runtime"
	"slices"
	"strings"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/settings"
	"quorate/internal/query"
	"quorate/internal/sql/sequence"
	"quorate/internal/sql/sqlstate"
)

// This file has the built-in functions that read or change the state of a session.

func implement(pattern string, scalar func(e *Executor, arguments []query.Value) (query.Value, error)) {
	builtin.Implement(pattern, func(c *builtin.Call, arguments []query.Value) (query.Value, error) {
		e, isRunning := c.Session.(*Executor)
		if !isRunning {
			return query.Value{}, query.NewSQLError(sqlstate.FeatureNotSupported, "function %s needs a session of a PostgreSQL database", pattern)
		}
		return scalar(e, arguments)
	})
}

func implementText(pattern string, getText func(e *Executor) string) {
	implement(pattern, func(e *Executor, _ []query.Value) (query.Value, error) { return query.NewText(getText(e)), nil })
}

func init() {
	implement("nextval", (*Executor).callNextval)
	implement("setval", (*Executor).callSetval)
	implement("currval", (*Executor).callCurrval)
	implement("lastval", (*Executor).callLastval)
	implement("current_setting", (*Executor).callCurrentSetting)
	implement("set_config", (*Executor).callSetConfig)
	implementText("current_user getpgusername", func(e *Executor) string { return e.names.scope.Actor.Name })
	implementText("session_user", func(e *Executor) string { return e.names.sessionUser })
	implementText("current_database", func(e *Executor) string { return e.names.database })
	implementText("current_query", func(e *Executor) string { return e.statement.SQL })
	implementText("version", func(*Executor) string {
		return "PostgreSQL " + settings.PostgresServerVersion + " on " + runtime.GOARCH + "-" + runtime.GOOS + ", compiled by " + runtime.Version() + ", 64-bit"
	})
	implement("pg_trigger_depth", func(e *Executor, _ []query.Value) (query.Value, error) {
		return query.NewInteger(int64(e.routines.TriggerDepth)), nil
	})
	implement("pg_backend_pid", func(e *Executor, _ []query.Value) (query.Value, error) {
		return query.NewInteger(int64(e.statement.SessionID & math.MaxInt32)), nil
	})
}

func (e *Executor) resolveSequence(argument query.Value, privileges catalog.Privileges) (*catalog.Relation, error) {
	relation := e.names.scope.FindRelationByOID(catalog.OID(argument.Integer()))
	if relation == nil {
		return nil, query.NewSQLError(sqlstate.InternalError, "could not open relation with OID %d", argument.Integer())
	} else if relation.Sequence == nil {
		return nil, query.NewSQLError(sqlstate.WrongObjectType, `cannot open relation "%s"`, relation.Name).
			WithDetail("This operation is supported only for sequences.")
	}
	return relation, e.checkSequencePrivilege(relation, privileges)
}

// recordCurrentValue sets the result of currval.
func (e *Executor) recordCurrentValue(oid catalog.OID, value int64) {
	effects := e.getEffects()
	others := slices.DeleteFunc(effects.Sequences, func(drawn query.SequenceValue) bool { return drawn.SequenceOID == oid })
	effects.Sequences = append(others, query.SequenceValue{SequenceOID: oid, Value: value})
}

func (e *Executor) callNextval(arguments []query.Value) (query.Value, error) {
	relation, err := e.resolveSequence(arguments[0], drawingPrivileges)
	if err != nil {
		return query.Value{}, err
	}
	value, err := e.sequences.drawValue(relation)
	if err == nil {
		e.recordCurrentValue(relation.OID, value)
	}
	return query.NewInteger(value), err
}

func (e *Executor) callSetval(arguments []query.Value) (query.Value, error) {
	relation, err := e.resolveSequence(arguments[0], catalog.PrivilegeUpdate)
	if err != nil {
		return query.Value{}, err
	}
	state := sequence.State{LastValue: arguments[1].Integer(), IsCalled: len(arguments) < 3 || arguments[2].Integer() != 0}
	if bounds := relation.Sequence; state.LastValue < bounds.Min || state.LastValue > bounds.Max {
		return query.Value{}, query.NewSQLError(sqlstate.NumericValueOutOfRange, `setval: value %d is out of bounds for sequence "%s" (%d..%d)`,
			state.LastValue, relation.Name, bounds.Min, bounds.Max)
	}
	if err = e.sequences.setState(relation, state); err == nil && state.IsCalled {
		e.recordCurrentValue(relation.OID, state.LastValue)
	}
	return arguments[1], err
}

// listCurrentValues returns the values that the session has drawn, the most recent first.
func (e *Executor) listCurrentValues() []query.SequenceValue {
	values := slices.Clone(e.statement.Sequences)
	if e.effects != nil {
		values = append(values, e.effects.Sequences...)
	}
	slices.Reverse(values)
	return values
}

func (e *Executor) callCurrval(arguments []query.Value) (query.Value, error) {
	relation, err := e.resolveSequence(arguments[0], currentValuePrivileges)
	if err != nil {
		return query.Value{}, err
	}
	for _, drawn := range e.listCurrentValues() {
		if drawn.SequenceOID == relation.OID {
			return query.NewInteger(drawn.Value), nil
		}
	}
	return query.Value{}, query.NewSQLError(sqlstate.ObjectNotInPrerequisiteState, `currval of sequence "%s" is not yet defined in this session`, relation.Name)
}

func (e *Executor) callLastval([]query.Value) (query.Value, error) {
	if values := e.listCurrentValues(); len(values) > 0 && e.names.scope.FindRelationByOID(values[0].SequenceOID) != nil {
		return query.NewInteger(values[0].Value), nil
	}
	return query.Value{}, query.NewSQLError(sqlstate.ObjectNotInPrerequisiteState, "lastval is not yet defined in this session")
}

func (e *Executor) callCurrentSetting(arguments []query.Value) (query.Value, error) {
	name := strings.ToLower(string(arguments[0].Bytes()))
	if e.effects != nil {
		for _, change := range slices.Backward(e.effects.SettingChanges) {
			if change.Name == name && !change.IsReset {
				return query.NewText(change.Value), nil
			}
		}
	}
	if value, found := settings.GetValue(e.statement.Settings, name); found {
		return query.NewText(value), nil
	}
	if len(arguments) == 2 && arguments[1].Integer() != 0 {
		return query.Value{}, nil
	}
	return query.Value{}, query.NewSQLError(sqlstate.UndefinedObject, `unrecognized configuration parameter "%s"`, arguments[0].Bytes())
}

func (e *Executor) callSetConfig(arguments []query.Value) (_ query.Value, err error) {
	const maxChangeCount = 1000
	if arguments[0].Kind() == query.KindNull {
		return query.Value{}, query.NewSQLError(sqlstate.NullValueNotAllowed, "SET requires parameter name")
	}
	change := query.SettingChange{
		Name: strings.ToLower(string(arguments[0].Bytes())), IsLocal: arguments[2].Integer() != 0, IsReset: arguments[1].Kind() == query.KindNull,
	}
	if change.IsReset {
		change.Value, _ = settings.GetValue(query.NewSettings(e.names.database, e.names.user, nil), change.Name)
	} else if change.Value, err = settings.Normalize(change.Name, string(arguments[1].Bytes())); err != nil {
		return query.Value{}, err
	}
	effects := e.getEffects()
	effects.SettingChanges = append(slices.DeleteFunc(effects.SettingChanges, func(earlier query.SettingChange) bool {
		return earlier.Name == change.Name && earlier.IsLocal == change.IsLocal
	}), change)
	if len(effects.SettingChanges) > maxChangeCount {
		return query.Value{}, query.NewSQLError(sqlstate.ProgramLimitExceeded, "a statement may change at most %d settings", maxChangeCount)
	}
	return query.NewText(change.Value), nil
}
