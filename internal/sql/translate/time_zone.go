package translate

import (
	"cmp"
	"strings"

	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// Every operation computes in UTC. The methods in this file find those for which PostgreSQL would use
// the time zone of the session, and record one in Result.TimeZoneUse.

// timeZoneMarker precedes stored SQL that depends on the time zone. The SQL itself may not show that,
// because timestamp and timestamptz have one representation. Schemas contain it, so it cannot change.
const timeZoneMarker = "/* quorate_time_zone */ "

// zonedLiteralUse concerns only the statement with the literal, not later uses of what it defines.
const zonedLiteralUse = "a timestamptz literal without a UTC offset"

// markTimeZoneUse returns the result of lower, which is a part of a definition, after the marker that it needs.
func (t *translator) markTimeZoneUse(lower func() string) string {
	earlierUse := t.timeZoneUse
	t.timeZoneUse = ""
	sql := lower()
	if t.timeZoneUse != "" && t.timeZoneUse != zonedLiteralUse {
		sql = timeZoneMarker + sql
	} else if strings.Contains(sql, timestampConversionName) && !strings.Contains(t.text, timestampConversionName) {
		sql = anyTimeZoneMarker + sql
	}
	t.timeZoneUse = cmp.Or(t.timeZoneUse, earlierUse)
	return sql
}

// recordZonedDefinition inspects t.text, which is a stored definition.
func (t *translator) recordZonedDefinition(name syntax.Token) {
	if strings.Contains(t.text, timeZoneMarker) {
		t.timeZoneUse = "the definition of " + syntax.QuoteIdentifier(name.Unquote())
	}
}

func (t *translator) recordZonedConversion(value operand, kind types.Kind) {
	switch {
	case value.Kind == kind, value.isNull(), kind == types.Any:
	case value.Kind != types.Timestamptz && kind != types.Timestamptz:
	case value.form == formUntyped && value.isPlaceholder(): // The caller checks the bound value.
		for _, index := range value.parameters {
			t.parameters[index].IsZonedText = t.parameters[index].Kind == types.Text
		}
	case value.Kind == types.Text && value.constant != nil && types.HasUTCOffset(value.constant.Bytes()):
	case t.audit != nil && (value.Kind == types.Text || value.Kind == types.Any): // Stored SQL has a timestamptz in these forms.
	case value.form == formUntyped && value.constant != nil:
		t.timeZoneUse = cmp.Or(t.timeZoneUse, zonedLiteralUse)
	case value.Kind == types.Text:
		t.timeZoneUse = "a timestamptz without a UTC offset"
	default:
		t.timeZoneUse = "the conversion of " + value.Kind.String() + " to " + kind.String()
	}
}

// bindAsLocalTime returns value, the argument of date(), as a timestamp if it is the only use of a timestamptz parameter.
func (t *translator) bindAsLocalTime(value operand) operand {
	e := t.scale.expression.Operands[0]
	if t.isSQLiteClient || value.Kind != types.Timestamptz || e.Kind != syntax.ExpressionParameter {
		return value
	}
	index := t.getParameterIndex(e.Token)
	if t.parameterUseCounts == nil {
		t.parameterUseCounts = make([]int, len(t.parameters))
		scanner := syntax.PostgreSQL.NewScanner(t.text)
		for token := scanner.Next(); token.Kind != syntax.KindEnd; token = scanner.Next() {
			if token.Kind == syntax.KindParameter {
				t.parameterUseCounts[t.getParameterIndex(token)]++
			}
		}
	}
	if t.parameterUseCounts[index] > 1 {
		return value
	}
	t.parameters[index].IsLocalTime = true
	return value.withKind(types.Timestamp)
}

// recordZonedCall inspects a call of the element of function.Scalars with the given name.
func (t *translator) recordZonedCall(name string, arguments ...operand) {
	zonedCount := 0
	for _, argument := range arguments {
		if argument.Kind == types.Timestamptz {
			zonedCount++
		}
	}
	if zonedCount != 1 {
		return
	}
	if strings.HasPrefix(name, "timestamp_") {
		t.mutableCount++
	}
	switch name {
	case "to_date", "to_time", "to_timestamp", "format_timestamptz":
		t.timeZoneUse = "a conversion of timestamptz"
	case "timestamp_trunc", "timestamp_extract":
		if unit := arguments[0].constant; unit == nil || !zoneIndependentUnits[strings.ToLower(string(unit.Bytes()))] {
			t.timeZoneUse = "date_trunc or extract on a timestamptz"
		}
	case "timestamp_difference":
		t.timeZoneUse = "the difference between a timestamptz and a date or timestamp"
	case "timestamp_add", "timestamp_subtract":
		if !hasFixedLength(arguments[len(arguments)-1]) {
			t.timeZoneUse = "timestamptz arithmetic with an interval that may have days or months"
		}
	}
}

var zoneIndependentUnits = indexByName(map[string]bool{"epoch second seconds millisecond milliseconds microsecond microseconds": true})

func hasFixedLength(interval operand) bool {
	if interval.constant == nil {
		return false
	}
	duration, err := types.ReadDuration(*interval.constant)
	return err == nil && duration.Days == 0 && duration.Months == 0
}

// callZonedScalar is callScalar for a function on timestamps.
func (t *translator) callZonedScalar(name string, resultKind types.Kind, arguments ...operand) operand {
	t.recordZonedCall(name, arguments...)
	return callScalar(name, resultKind, arguments...)
}

// recordZonedDefault inspects the default of a column that an INSERT omits. A stored default of a date,
// time or timestamp is a string constant unless it reads the clock.
func (t *translator) recordZonedDefault(column *field, tableText string) {
	tree := column.definition.Default
	if tree == nil {
		return
	}
	if column.Kind != types.Date && column.Kind != types.Time && column.Kind != types.Timestamp {
		t.auditZonedDefault(column, tableText)
		return
	}
	if tree = removeParentheses(tree); tree.Kind != syntax.ExpressionLiteral || tree.Token.Kind == syntax.KindWord && !tree.Token.Is("NULL") {
		t.timeZoneUse = "the default of column " + syntax.QuoteIdentifier(column.name)
	}
}
