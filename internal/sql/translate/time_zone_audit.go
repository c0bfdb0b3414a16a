package translate

import (
	"slices"
	"strings"

	"quorate/internal/sql/function"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// Release 0.3.0 stored no timeZoneMarker. An audit therefore recovers the types of the dates and
// timestamps in translated SQL, and so finds its conversions again.

// timestampConversionName is the function for a cast of a column between timestamp and timestamptz, in
// either direction, and also for the canonical form of both.
const timestampConversionName = function.Prefix + "to_timestamptz"

// anyTimeZoneMarker precedes stored SQL in which that function is no such cast. Schemas contain it, so it cannot change.
const anyTimeZoneMarker = "/* quorate_any_time_zone */ "

// skipCanonicalization returns the arguments of e. An audit omits the conversions that only serve that call.
func (t *translator) skipCanonicalization(e *syntax.Expression) []*syntax.Expression {
	if t.audit == nil || !canonicalReaderNames[e.Name] && !strings.HasPrefix(e.Name, "json") {
		return e.Operands
	}
	arguments := slices.Clone(e.Operands)
	for index, argument := range arguments {
		if argument.Kind == syntax.ExpressionCall && argument.Name == timestampConversionName && len(argument.Operands) == 1 {
			arguments[index] = argument.Operands[0]
		}
	}
	return arguments
}

var canonicalReaderNames = indexByName(map[string]bool{
	"date time datetime strftime timediff unixepoch julianday printf pg_to_date pg_to_time pg_fit pg_store": true,
})

// auditTimeCall returns, in an audit, the kind of the date or timestamp that a translated call yields, and otherwise Any.
func (t *translator) auditTimeCall(e *syntax.Expression, c *call) types.Kind {
	if t.audit == nil || len(c.arguments) == 0 {
		return types.Any
	}
	name, isTranslated := strings.CutPrefix(c.name, function.Prefix)
	first, last := c.arguments[0], c.arguments[len(c.arguments)-1]
	switch {
	case e.GetText(t.text) == nowSQL:
		return types.Timestamptz
	case !isTranslated:
	case c.name == timestampConversionName:
		if !strings.Contains(t.text, anyTimeZoneMarker) {
			t.timeZoneUse = "a stored conversion to or from timestamptz"
		}
		if isTimestamp(first.Kind) {
			return first.Kind
		}
	case name == "to_date", name == "date_add", name == "date_subtract":
		return types.Date
	case name == "to_timestamp":
		return types.Timestamp
	case name == "timestamp_trunc" && last.Kind.HasDate():
		return last.Kind
	case (name == "timestamp_add" || name == "timestamp_subtract") && first.Kind.HasDate():
		return max(first.Kind, types.Timestamp)
	case (name == "fit" || name == "store") && last.constant != nil && first.Kind.HasDate():
		if target, _ := types.ParseName(string(last.constant.Bytes())); target.Kind.HasDate() && !strings.Contains(last.sql, function.LosslessPrefix) {
			t.recordZonedConversion(first, target.Kind)
			return target.Kind
		}
	}
	return types.Any
}

// auditZonedDefault inspects a computed default of column, whose definition is in tableText.
func (t *translator) auditZonedDefault(column *field, tableText string) {
	tree := removeParentheses(column.definition.Default)
	if tree.Operands != nil || tree.Token.IsAny("CURRENT_DATE", "CURRENT_TIME") {
		auditor := translator{translation: t.translation, text: tableText, isDefinition: true, isForeign: true, audit: &audit{}}
		volatileCount := t.volatileCount
		auditor.runAuditStep(func() { auditor.lowerValue(tree, &scope{}) })
		t.volatileCount = volatileCount
	}
}
