package pgwire

import (
	"strings"

	"quorate/internal/platform/codec"
	"quorate/internal/platform/memory"
	"quorate/internal/protocol/pgwire/command"
	"quorate/internal/protocol/pgwire/plan"
	"quorate/internal/protocol/pgwire/wire"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
)

const splitTriggerHint = `Send the whole trigger in one request. In psql, write \; for each semicolon inside a trigger.`

var (
	errPartialTrigger = sqlstate.NewError(sqlstate.SyntaxError, "CREATE TRIGGER arrived without the END of its body").WithHint(splitTriggerHint)
	errTriggerBody    = sqlstate.NewError(sqlstate.SyntaxError,
		"the statement was not run: it follows an incomplete CREATE TRIGGER, whose body lasts until END or ROLLBACK").WithHint(splitTriggerHint)
)

// splitTrigger is the state of a CREATE TRIGGER that the client has split at its semicolons. Parts that precede
// one Sync, as JDBC sends them, are joined. Parts in separate requests, as psql sends them, are all refused: the
// statements of the body would otherwise run, and END would commit.
type splitTrigger struct {
	// text holds the executed parts of the current request.
	text        []byte
	reservation memory.Reservation
	// isRefused is set from the end of a request with an incomplete trigger to the end of its body.
	isRefused bool
}

func (s *splitTrigger) isJoining() bool { return len(s.text) > 0 }

func (s *splitTrigger) discardParts() {
	s.text = nil
	s.reservation.Resize(0)
}

// getTemplate is plan.Cache.GetTemplate, except for the parts of a trigger, which are no statements by themselves.
func (c *connection) getTemplate(definition []byte) (*plan.Template, error) {
	if c.splitTrigger.isJoining() {
		fields := wire.NewFields(definition)
		return plan.NewTriggerPart(fields.ReadString())
	}
	template, err := c.server.plans.GetTemplate(definition)
	if err == nil && template.IsPartialTrigger {
		return plan.NewTriggerPart(template.SQL)
	}
	return template, err
}

// executeTriggerPart appends run to the trigger, and creates the trigger if run is its END.
func (c *connection) executeTriggerPart(run *execution) error {
	s := &c.splitTrigger
	switch length := len(s.text) + len(run.SQL); {
	case !s.isJoining() && !syntax.PostgreSQL.Summarize(run.SQL).IsPartialTrigger:
		return errTriggerBody
	case length > query.MaxRequestBytes:
		return sqlstate.NewError(sqlstate.ProgramLimitExceeded, "CREATE TRIGGER exceeds the limit of %d bytes", query.MaxRequestBytes)
	case !s.reservation.RaiseTo(int64(length)):
		return wire.ErrMemoryExhausted
	case run.SQL == "":
	case s.isJoining():
		s.text = append(s.text, "; "...)
	}
	if s.text = append(s.text, run.SQL...); !strings.EqualFold(run.SQL, "END") {
		c.output.buffer = wire.AppendCommandComplete(c.output.buffer, run.Tag, false, 0)
		return nil
	}
	template, err := c.server.plans.GetSimpleTemplate(codec.AliasString(s.text))
	if s.discardParts(); err != nil {
		return err
	}
	return c.executeCommand(&execution{binding: binding{statement: newStatement(template)}})
}

// checkTriggerComplete fails if the request ends, or runs another statement, between the parts of a trigger.
func (s *splitTrigger) checkTriggerComplete() error {
	if !s.isJoining() {
		return nil
	}
	s.isRefused = true
	return errPartialTrigger
}

// checkCommand refuses a command that may be part of a split trigger.
func (s *splitTrigger) checkCommand(sent *command.Command) error {
	switch {
	case sent.Kind == command.KindTriggerPart:
		return nil
	case sent.IsPartialTrigger:
		return errPartialTrigger
	case !s.isRefused:
		return s.checkTriggerComplete()
	}
	switch {
	case sent.Kind == command.KindCommit:
		s.isRefused = false
		return errTriggerBody
	case sent.Kind == command.KindRollback, sent.Kind == command.KindDiscardAll, sent.ChangesSchema:
		s.isRefused = false
	case sent.Kind == command.KindSQL, sent.Kind == command.KindCall:
		return errTriggerBody
	}
	return nil // Tools send the other commands between the parts, such as SAVEPOINT for psql's ON_ERROR_ROLLBACK.
}

// recordFailedScript follows a simple query that failed, possibly before the statement that starts or ends a trigger.
func (s *splitTrigger) recordFailedScript(script string) {
	for summary := range syntax.PostgreSQL.SummarizeAll(script) {
		s.isRefused = summary.IsPartialTrigger || s.isRefused && !summary.Keyword.Is("END")
	}
}
