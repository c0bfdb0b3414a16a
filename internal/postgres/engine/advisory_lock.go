package engine

import (
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// errNeedsLockAnswer reaches only a client without a session.
var errNeedsLockAnswer = query.NewSQLError(sqlstate.FeatureNotSupported, "advisory locks need a session of the PostgreSQL protocol")

func init() {
	implementLockFunction("pg_advisory_unlock_all", query.LockCall{Action: query.LockReleaseAll})
	for name, call := range map[string]query.LockCall{
		"pg_advisory_lock": {}, "pg_advisory_xact_lock": {EndsWithTransaction: true}, "pg_advisory_unlock": {Action: query.LockRelease},
		"pg_try_advisory_lock": {Action: query.LockTry}, "pg_try_advisory_xact_lock": {Action: query.LockTry, EndsWithTransaction: true},
	} {
		implementLockFunction(name, call)
		call.IsShared = true
		implementLockFunction(name+"_shared", call)
	}
}

func implementLockFunction(name string, template query.LockCall) {
	implement(name, func(e *Executor, arguments []query.Value) (query.Value, error) {
		call := template
		for _, argument := range arguments {
			if call.IsPair = len(arguments) == 2; call.IsPair {
				call.Key = call.Key<<32 | int64(uint32(argument.Integer()))
			} else {
				call.Key = argument.Integer()
			}
		}
		return e.findLockAnswer(call)
	})
}

// findLockAnswer uses each of the statement's answers once.
func (e *Executor) findLockAnswer(call query.LockCall) (query.Value, error) {
	effects, answers := e.getEffects(), e.statement.LockAnswers
	if effects.UsedLockAnswers == nil {
		effects.UsedLockAnswers = make([]bool, len(answers))
	}
	for index, answer := range answers {
		if answer.LockCall != call || effects.UsedLockAnswers[index] {
			continue
		}
		effects.UsedLockAnswers[index] = true
		if call.Action == query.LockRelease && !answer.HasSucceeded {
			mode := map[bool]string{false: "ExclusiveLock", true: "ShareLock"}[call.IsShared]
			effects.Notices = append(effects.Notices, query.Notice{Severity: "WARNING", Code: "01000", Message: "you don't own a lock of type " + mode})
		}
		if call.Action == query.LockWait || call.Action == query.LockReleaseAll {
			return query.NewText(""), nil
		}
		return types.NewBool(answer.HasSucceeded), nil
	}
	effects.LockRequest = &call
	return query.Value{}, errNeedsLockAnswer
}
