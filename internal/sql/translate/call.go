package translate

import (
	"strings"

	"quorate/internal/sql/function"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// call is a function call whose arguments and clauses are lowered.
type call struct {
	name         string
	arguments    []operand
	isDistinct   bool
	isWindowCall bool
	// innerClauses follow the arguments, and outerClauses follow the closing parenthesis.
	innerClauses, outerClauses string
}

// signature converts the arguments of a call and returns its result.
type signature func(t *translator, c *call) operand

func indexByName[T any](byNameList map[string]T) map[string]T {
	byName := map[string]T{}
	for names, value := range byNameList {
		for name := range strings.FieldsSeq(names) {
			byName[name] = value
		}
	}
	return byName
}

var aggregateNames = indexByName(map[string]bool{
	"avg count group_concat string_agg sum total median percentile percentile_cont percentile_disc " +
		"json_group_array json_group_object jsonb_group_array jsonb_group_object": true,
})

// sqliteClientFunctionNames lists the elements of postgreSQLSignatures that SQLite documents with another result.
var sqliteClientFunctionNames = indexByName(map[string]bool{"random format json jsonb json_array json_array_length json_object jsonb_object": true})

func isAggregate(e *syntax.Expression) bool {
	name, isTranslated := strings.CutPrefix(e.Name, function.Prefix) // As in a stored or dumped definition.
	return e.Call.Over == nil && (aggregateNames[e.Name] || isTranslated && function.Aggregates[name] != nil ||
		len(e.Operands) == 1 && (e.Name == "min" || e.Name == "max"))
}

func (t *translator) lowerCall(e *syntax.Expression, s *scope) operand {
	referenceCount, outerCount := len(s.ungrouped), s.outer.countReferences()
	c := &call{name: e.Name, arguments: t.lowerValues(t.skipCanonicalization(e), s), isDistinct: e.Call.IsDistinct}
	c.innerClauses = formatClause("ORDER BY ", t.lowerSortKeys(e.Call.OrderBy, s))
	if e.Call.HasStar {
		c.innerClauses = "*"
	}
	if e.Call.Filter != nil {
		c.outerClauses = " FILTER (WHERE " + t.lowerCondition(e.Call.Filter, s).sql + ")"
	}
	if e.Call.Over != nil {
		s.hasWindowCall, c.isWindowCall = true, true
		c.outerClauses += " OVER " + t.lowerWindow(e.Call.Over, s)
	}
	// An aggregate of only outer columns belongs to the outer query.
	if isAggregate(e) && (len(s.ungrouped) > referenceCount || s.outer.countReferences() == outerCount) {
		s.isAggregated, s.ungrouped = true, s.ungrouped[:referenceCount]
	}
	t.recordZonedCall(strings.TrimPrefix(e.Name, function.Prefix), c.arguments...) // For stored definitions.
	if kind := t.auditTimeCall(e, c); kind != types.Any {
		return operand{valueType: newType(kind), sql: e.GetText(t.text)}
	}
	if t.audit != nil && e.Name == "replace" && len(c.arguments) == 3 && c.arguments[1].sql == syntax.QuoteString(midnightSuffix) {
		t.requireFormsOfKey(c.arguments[0]) // prepareComparison has written the call.
	}
	t.restorePaddingInView(c, s)
	if volatileNames[e.Name] {
		t.volatileCount++
		s.volatileCount++
	}
	if lower, found := postgreSQLSignatures[e.Name]; found && t.isPostgreSQL && (!t.isSQLiteClient || !sqliteClientFunctionNames[e.Name]) {
		return lower(t, c)
	}
	if lower, found := signatures[e.Name]; found {
		return lower(t, c)
	}
	if t.isPostgreSQL && !t.isSQLiteClient && !isDynamicFunction(c.name) {
		panic(c.newError("The functions are SQLite's, and those in the documentation of types."))
	}
	for index, argument := range c.arguments {
		// Such a call comes from a dumped definition, and expects the exact form in the column of a view or subquery.
		if strings.HasPrefix(c.name, function.Prefix) && argument.column != nil && argument.Kind == types.Numeric && argument.form == formCanonical {
			c.arguments[index].valueType = valueType{}
		}
	}
	c.name = syntax.QuoteWithBackticks(c.name)
	return newDynamicSignature(valueType{})(t, c)
}

// formatCall returns the call of the named function with the arguments and clauses of c.
func (t *translator) formatCall(c *call, name string, resultType valueType) operand {
	name += "("
	if c.isDistinct && len(c.arguments) > 0 {
		name += "DISTINCT "
		c.arguments[0] = t.prepareKey(c.arguments[0], c.name != "count") // Only count() ignores what the key looks like.
	}
	return operand{valueType: resultType, sql: name + joinOperands(c.arguments) + c.innerClauses + ")" + c.outerClauses}
}

// requireArguments restricts lower to calls with minCount to maxCount arguments.
func requireArguments(minCount, maxCount int, lower signature) signature {
	return func(t *translator, c *call) operand {
		if len(c.arguments) < minCount || len(c.arguments) > maxCount {
			panic(c.newError(""))
		}
		return lower(t, c)
	}
}

func (c *call) newError(hint string) *sqlstate.Error {
	kinds := formatList(c.arguments, func(argument operand) string { return argument.Kind.String() })
	return sqlstate.NewError(sqlstate.UndefinedFunction, "function %s(%.200s) does not exist or is not supported", c.name, kinds).WithHint(hint)
}

// quoteWindowName always quotes, because SQLite compares window names with their quotes.
func quoteWindowName(name syntax.Token) string {
	if name.Kind == syntax.KindEnd {
		return ""
	}
	return syntax.QuoteWithBackticks(name.Unquote())
}

func (t *translator) lowerWindow(window *syntax.Window, s *scope) string {
	if window.IsReference {
		return quoteWindowName(window.Base)
	}
	partition := formatList(window.PartitionBy, func(e *syntax.Expression) string { return t.prepareKey(t.lowerValue(e, s), false).sql })
	frame := textEditor{text: t.text, span: window.Frame}
	for _, offset := range window.FrameOffsets {
		t.checkRangeFrame(window, s)
		frame.replaceSpan(offset.Span, convertToDynamic(t.convertToNumber(t.lowerValue(offset, s), types.Integer)).enclose())
	}
	return "(" + quoteWindowName(window.Base) + formatClause("PARTITION BY ", partition) +
		formatClause("ORDER BY ", t.lowerSortKeys(window.OrderBy, s)) + formatClause("", frame.getResult()) + ")"
}

// checkRangeFrame refuses an offset that SQLite would add to a sort key with its own arithmetic.
func (t *translator) checkRangeFrame(window *syntax.Window, s *scope) {
	if !strings.HasPrefix(strings.ToUpper(window.Frame.GetText(t.text)), "RANGE") {
		return
	}
	if len(window.OrderBy) == 0 || !isNative(t.lowerValue(window.OrderBy[0].Expression, s).Kind) {
		panic(sqlstate.NewError(sqlstate.FeatureNotSupported, "RANGE with an offset needs an integer or floating-point ORDER BY key in the same window").
			WithHint("Use ROWS or GROUPS, or order by a number such as day - DATE '2000-01-01'."))
	}
}
