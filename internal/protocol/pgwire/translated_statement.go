package pgwire

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"quorate/internal/protocol/pgwire/command"
	"quorate/internal/protocol/pgwire/plan"
	"quorate/internal/protocol/pgwire/wire"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/translate"
	"quorate/internal/sql/types"
)

// The files named translated_* serve query.DefaultDatabase, whose statements this node translates to SQLite's dialect.

// translator is the part of a connection that translates.
type translator struct {
	// planner plans the current statement or batch.
	planner plan.Planner
	// transactionSchema is what the transaction sees, while the session is open.
	transactionSchema *plan.Schema
	// isSchemaFresh is set if the schema of the server was refreshed after all buffered input had
	// arrived and after the last statement had run.
	isSchemaFresh bool
	splitTrigger  splitTrigger
	// deferredFormColumns may need a form index once the transaction has ended.
	deferredFormColumns map[translate.ColumnName]bool
}

// translatedStatement is the part of a statement that only a translated one uses.
type translatedStatement struct {
	// translation is nil unless the statement is translated.
	translation *plan.Template
	// literalText is the statement of a simple query, if translation is its shape.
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
}

// newStatement takes the template of any command that was sent to query.DefaultDatabase.
func newStatement(template *plan.Template) *statement {
	s := &statement{Template: &template.Template}
	if template.Kind == command.KindSQL && template.Postgres == nil {
		s.translation = template
	}
	return s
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

// appendParameters decodes the parameters that the statement uses, with the types of current.
func (run *execution) appendParameters(values []query.Value, current *plan.Plan) ([]query.Value, error) {
	fields := wire.NewFields(run.parameterData)
	for index := range run.ParameterCount {
		var value query.Value
		if data, isNull := fields.ReadParameter(); !isNull {
			var err error
			isBinary := run.parameterFormats.IsBinary(index)
			value, err = current.DecodeParameter(index, data, isBinary)
			if err == nil && current.Parameters[index].IsLocalTime && (isBinary || types.HasUTCOffset(data)) {
				value, err = convertToLocalTime(value, run.settings.ClientTimeZone)
			}
			if err != nil {
				return values, sqlstate.AddContext(err, "parameter $%d", index+1)
			}
		}
		values = append(values, value)
	}
	return values, nil
}

// appendTranslatedColumns announces the final columns of a translated statement.
func (c *connection) appendTranslatedColumns(bound binding) error {
	if err := c.describeColumns(bound.statement); err != nil {
		return err
	}
	if len(bound.columns) == 0 {
		c.output.appendEncoded(wire.NoData)
		return nil
	}
	c.encoder.startStatement(&c.output, &execution{binding: bound, description: describeAlways})
	return c.encoder.beginColumns(bound.columns)
}
