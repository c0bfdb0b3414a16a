package pgwire

import (
	"quorate/internal/platform/memory"
	"quorate/internal/protocol/pgwire/command"
	"quorate/internal/protocol/pgwire/wire"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/translate"
)

// hasInnerTransactionEnd reports whether a transaction ends before the last statement of script, a simple
// query. A later syntax error could not undo that.
func hasInnerTransactionEnd(script string) bool {
	hasEnded := false
	for statement := range syntax.PostgreSQL.SummarizeAll(script) {
		if hasEnded {
			return true
		}
		hasEnded = statement.Keyword.IsAny("COMMIT", "END", "ROLLBACK", "ABORT")
	}
	return false
}

// checkScriptSyntax returns the first syntax error in script. Other errors arise when their statement runs.
func (c *connection) checkScriptSyntax(script string) error {
	var reservation memory.Reservation
	defer reservation.Resize(0)
	for text, rest := syntax.PostgreSQL.CutStatement(script); text != ""; text, rest = syntax.PostgreSQL.CutStatement(rest) {
		template, err := c.server.plans.GetSimpleTemplate(text)
		switch {
		case err != nil, template.Kind != command.KindSQL, template.Postgres != nil:
		case template.IsPartialTrigger:
			return errPartialTrigger
		case !reservation.RaiseTo(translate.EstimateBytes(template.SQL)):
			return wire.ErrMemoryExhausted
		case template.SQL == text: // Otherwise it is a recognized catalog query.
			_, err = syntax.PostgreSQL.Parse(text)
		}
		if err != nil && sqlstate.ConvertError(err).Code == sqlstate.SyntaxError {
			return err
		}
	}
	return nil
}

func (c *connection) executeTranslatedScript(script string) error {
	text, rest := syntax.PostgreSQL.CutStatement(script)
	if syntax.FindStatementStart(rest) >= 0 && hasInnerTransactionEnd(script) {
		if err := c.checkScriptSyntax(script); err != nil {
			return err
		}
	}
	for hasNext := true; hasNext; hasNext = text != "" {
		// The template may alias body. That is safe because the queue is empty before the next read.
		bound, err := c.bindSimpleStatement(text)
		if err != nil {
			return err
		}
		if err := c.executeSimpleStatement(bound); err != nil {
			return err
		}
		text, rest = syntax.PostgreSQL.CutStatement(rest)
	}
	return nil
}

func (c *connection) bindSimpleStatement(text string) (binding, error) {
	if c.queue.isEmpty() {
		c.portals.arena = c.portals.arena[:0]
	}
	if template, arena := c.server.plans.GetShapeTemplate(text, c.portals.arena); template != nil {
		bound := binding{statement: newStatement(template), parameterData: arena[len(c.portals.arena):]}
		bound.literalText, c.portals.arena = text, arena
		return bound, nil
	}
	template, err := c.server.plans.GetSimpleTemplate(text)
	if err != nil {
		return binding{}, err
	}
	return binding{statement: newStatement(template)}, nil
}
