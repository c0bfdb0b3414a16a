package pgwire

import "quorate/internal/sql/sqlstate"

// maxCheckedAttempts ends the attempts of a request whose table is altered during each of them.
const maxCheckedAttempts = 32

// hasFailedDefinitionCheck reports whether the request ended at plan.Planner.DefinitionChecks, which precede all
// its results and effects. It can then be planned again.
func (b *batch) hasFailedDefinitionCheck() bool {
	return b.connection.planner.DefinitionChecks != "" && b.isRolledBack && b.index == 0 && b.connection.encoder.columns == nil &&
		sqlstate.ConvertError(b.failure).Code == sqlstate.SerializationFailure && b.connection.ctx.Err() == nil
}
