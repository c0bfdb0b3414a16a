package translate

import (
	"encoding/hex"
	"math"
	"strconv"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/function"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// form says what is known about the representation of a value.
type form uint8

const (
	// formCanonical is the canonical form of package types. For Numeric it is the exact form.
	formCanonical form = iota
	// formStored comes from a column, to which other interfaces can write any value. For Numeric it
	// is the stored form, with the scale in the type.
	formStored
	// formUntyped is text that takes its type from its use: a string literal, NULL, a parameter, or
	// the result of a function such as strftime().
	formUntyped
)

// valueType is the static type of an expression.
type valueType struct {
	types.Type
	form form
	// likelyKind is the kind that a value of kind Any is combined with, if any.
	likelyKind types.Kind
	// isFromJSON marks a value of kind Any that SQLite extracted from JSON.
	isFromJSON bool
	// hasASCIIIndex marks a column that has an index on SQLite's lower() or upper(), which map only ASCII.
	hasASCIIIndex bool
	// hasSQLiteReaders marks a text column of a table that was not created with the marker of a typed table.
	// Its indexes, views and clients may expect SQLite's text of a timestamp.
	hasSQLiteReaders bool
	// hasStoredSource marks a numeric that is the value of a column unless the expression is translated.
	hasStoredSource bool
	// isDayCount marks a floating-point number that is computed from julianday().
	isDayCount bool
	// isPadded marks text of type CHAR(n).
	isPadded bool
	// isVarchar marks text of type VARCHAR, which differs from text only next to a CHAR(n).
	isVarchar bool
	// isSQLiteReal marks a column that is declared as REAL but has double precision.
	isSQLiteReal bool
	// hasUnknownScale marks a numeric whose trailing zeros a column has dropped, or text that is derived from one.
	hasUnknownScale bool
	// ignoresCase marks text with the collation NOCASE, which only SQLite has.
	ignoresCase bool
	typings     typingSet
	// origins holds the columns of tables from which a stored value can come, if their kind has other forms.
	origins []*formColumn
	// parameters holds the indexes of the placeholders that take the type of an untyped value.
	parameters []int
}

func newType(kind types.Kind) valueType { return valueType{Type: types.Type{Kind: kind}} }

var (
	untypedType = valueType{Type: types.Type{Kind: types.Text}, form: formUntyped}
	// narrowIntegerType is PostgreSQL's integer. It differs from bigint only in the type of its sum.
	narrowIntegerType = valueType{Type: types.ParseDeclared("integer")}
	jsonValueType     = valueType{isFromJSON: true}
)

// binding is how loosely the outermost operator of some SQL binds.
type binding uint8

const (
	bindingAtom binding = iota
	bindingOperator
	bindingAnd
	bindingOr
)

// operand is a lowered expression.
type operand struct {
	valueType
	binding binding
	// isNotNull is set if the value is known not to be NULL.
	isNotNull bool
	// isIntegral is set if the value is known to have been rounded to an integer, whatever its kind.
	isIntegral bool
	// isReusedParameter marks a placeholder whose kind was inferred in another clause.
	isReusedParameter bool
	// isFloat4Parameter marks a placeholder with double precision that has variantFloat4.
	isFloat4Parameter bool
	// isVolatile is set if the expression calls a volatile function outside its subqueries.
	isVolatile bool
	// isUnrepeatable is set, for an unmarkedTable, if the expression or a subquery calls a volatile function.
	isUnrepeatable bool
	// needsIntegerCast marks an integer in a definition whose SQL a second translation, from a dump, would print as a boolean.
	needsIntegerCast bool
	sql              string
	// constant is the value, if it is known.
	constant *query.Value
	// owner is the scope that has column, if sql is only a column reference.
	owner  *scope
	column *field
	// clockKeyword is CURRENT_DATE or its like, if that is the expression. Next to a value without a type it means SQLite's text.
	clockKeyword string
	// asciiSQL is the indexed expression, if this is lower() or upper() of a column with hasASCIIIndex.
	asciiSQL string
	// unroundedSQL is the value with double precision, if this is a parameter of type float4.
	unroundedSQL string
	// paddedSQL is the text with its trailing spaces, if this is a CHAR without a length and they are known.
	paddedSQL string
	// memberCondition is set for a value of json_each. It holds in the rows in which that has type json.
	memberCondition string
	// row is set instead of a type for a row value.
	row *row
}

// row is a row value, or the columns of a subquery.
type row struct {
	elements []operand
	// formatSQL returns the SQL for converted elements.
	formatSQL func(elements []operand) string
}

func newOperation(kind types.Kind, sql string) operand {
	return operand{valueType: newType(kind), sql: sql, binding: bindingOperator}
}

func newConstant(constantType valueType, value query.Value) operand {
	constant := operand{valueType: constantType, constant: &value, sql: formatLiteral(value)}
	if constant.sql[0] == '-' {
		constant.binding = bindingOperator
	}
	return constant
}

func newIntegerConstant(integer int64) operand {
	if integer != int64(int32(integer)) {
		return newConstant(newType(types.Integer), query.NewInteger(integer))
	}
	return newConstant(narrowIntegerType, query.NewInteger(integer))
}

func newTextConstant(text string) operand { return newConstant(untypedType, query.NewText(text)) }

func formatLiteral(value query.Value) string {
	switch value.Kind() {
	case query.KindNull:
		return "NULL"
	case query.KindInteger:
		return strconv.FormatInt(value.Integer(), 10)
	case query.KindText:
		return syntax.QuoteString(string(value.Bytes()))
	case query.KindBlob:
		return "x'" + hex.EncodeToString(value.Bytes()) + "'"
	}
	text := string(types.FormatValue(value))
	switch {
	case math.IsInf(value.Real(), 0):
		return strings.Replace(text, "Infinity", "9e999", 1)
	case strings.ContainsAny(text, ".e"):
		return text
	default:
		return text + ".0"
	}
}

func (o operand) isNull() bool { return o.constant != nil && o.constant.Kind() == query.KindNull }

func (o operand) acceptsGuard() bool { return o.owner != nil && o.owner.acceptsGuards }

func (o operand) isPlaceholder() bool { return o.binding == bindingAtom && o.sql[0] == '$' }

// withKind returns o as a value of another kind that has the same representation.
func (o operand) withKind(kind types.Kind) operand {
	o.Type = types.Type{Kind: kind}
	return o
}

// enclose returns the SQL of o as an operand of any operator.
func (o operand) enclose() string { return o.encloseAbove(bindingAtom) }

func (o operand) encloseAbove(limit binding) string {
	if o.binding > limit {
		return "(" + o.sql + ")"
	}
	return o.sql
}

// formatList joins the SQL of elements with commas.
func formatList[T any](elements []T, formatElement func(T) string) string {
	if len(elements) == 1 {
		return formatElement(elements[0])
	}
	var list strings.Builder
	list.Grow(16 * len(elements))
	for index, element := range elements {
		if index > 0 {
			list.WriteString(", ")
		}
		list.WriteString(formatElement(element))
	}
	return list.String()
}

func joinOperands(operands []operand) string {
	return formatList(operands, func(element operand) string { return element.sql })
}

func formatRow(elements []operand) string { return "(" + joinOperands(elements) + ")" }

// formatClause returns the clause with a leading space, or "" if content is empty.
func formatClause(keywords, content string) string {
	if content == "" {
		return ""
	}
	return " " + keywords + content
}

// quoteToken never uses double quotes, in which SQLite takes an unknown name for a string.
func quoteToken(name syntax.Token) string {
	if name.Kind == syntax.KindWord || name.Kind == syntax.KindEnd {
		return name.Text
	}
	return syntax.QuoteWithBackticks(name.Unquote())
}

// formatNames returns a list in parentheses with a leading space, or "" if names is empty.
func formatNames(names []syntax.Token) string {
	if len(names) == 0 {
		return ""
	}
	return " (" + formatList(names, quoteToken) + ")"
}

// callBuiltin returns a call of one of SQLite's own functions.
func callBuiltin(name string, resultType valueType, arguments ...operand) operand {
	return operand{valueType: resultType, sql: name + formatRow(arguments)}
}

// callScalar returns a call of an element of function.Scalars, or its result if the arguments are
// constants. A failure is left to the time of execution, which the call may never reach.
func callScalar(name string, resultKind types.Kind, arguments ...operand) operand {
	scalar := function.Scalars[name]
	var values []query.Value
	for _, argument := range arguments {
		if argument.constant != nil && !argument.isNull() {
			values = append(values, *argument.constant)
		}
	}
	if len(values) == len(arguments) {
		if result, err := scalar.Call(values); err == nil {
			return newConstant(newType(resultKind), result)
		}
	}
	if arguments[0].isNull() && len(values) == len(arguments)-1 && !scalar.AcceptsNull {
		return newConstant(newType(resultKind), query.Value{})
	}
	return callBuiltin(function.Prefix+name, newType(resultKind), arguments...)
}

// newFailure returns an expression that fails the statement when it is evaluated.
func newFailure(code sqlstate.Code, message string) operand {
	return callBuiltin(function.Prefix+"fit", valueType{}, newTextConstant(message), newTextConstant(function.ErrorPrefix+string(code)))
}

// failWhen returns value, or failure for the rows for which conditionSQL is true.
func failWhen(conditionSQL string, failure, value operand) operand {
	return operand{valueType: value.valueType, sql: "CASE WHEN " + conditionSQL + " THEN " + failure.sql + " ELSE " + value.sql + " END"}
}
