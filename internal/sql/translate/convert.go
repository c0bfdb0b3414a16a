package translate

import (
	"quorate/internal/query"
	"quorate/internal/sql/function"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// requireSuccess aborts the translation with an error of package types.
func requireSuccess[T any](result T, err error) T {
	if err != nil {
		panic(sqlstate.ConvertError(err))
	}
	return result
}

// parseTypeName also refuses the types of PostgreSQL whose names only contain that of a supported type.
func (t *translator) parseTypeName(name string) types.Type {
	if !t.isSQLiteClient && !t.isForeign && (name != "" && name[0] == '_' || containsName([]string{"citext", `"char"`, "jsonpath", "int2vector"}, name)) {
		panic(sqlstate.NewError(sqlstate.FeatureNotSupported, "type %.64s is not supported", name).WithHint("Use TEXT. To ignore case, compare and index lower(column)."))
	}
	return requireSuccess(types.ParseName(name))
}

// isNative reports whether kind is one of SQLite's own storage classes, or its dynamic typing.
func isNative(kind types.Kind) bool {
	return kind == types.Any || kind == types.Integer || kind == types.Float || kind == types.Text || kind == types.Bytea
}

// canonicalize converts a stored value whose kind has more than one representation.
func canonicalize(value operand) operand {
	switch {
	case value.form != formStored || isNative(value.Kind):
		return value
	case value.Kind == types.Numeric:
		return callScalar("numeric_pad", types.Numeric, value, newIntegerConstant(int64(value.Scale)))
	case value.Kind == types.Timestamp: // A stored offset counts, as it does when the column is read.
		return callScalar("to_timestamptz", value.Kind, value)
	case value.Kind == types.Date, value.Kind == types.Time: // A conversion would drop a time of day or an offset.
		return callScalar("format_"+value.Kind.String(), value.Kind, value)
	default:
		return callConversion(value, value.Kind)
	}
}

// canonicalizeArgument is canonicalize for an argument. It gives the text that indexes on expressions contain.
func canonicalizeArgument(value operand) operand {
	if value.Kind == types.Date && value.form == formStored {
		return callConversion(value, value.Kind)
	}
	return canonicalize(value)
}

func callConversion(value operand, kind types.Kind) operand {
	return callScalar("to_"+kind.String(), kind, value)
}

func castWithSQLite(value operand, typeName string, kind types.Kind) operand {
	return operand{valueType: newType(kind), sql: "CAST(" + value.sql + " AS " + typeName + ")"}
}

// convertKind converts value as a cast does. It fails if there is no such cast.
func (t *translator) convertKind(value operand, kind types.Kind) operand {
	if value.isReusedParameter {
		checkTimeConversion(value.sql, value.Kind, kind)
	}
	t.recordZonedConversion(value, kind)
	t.scale.isText = t.scale.isText || value.hasUnknownScale && kind == types.Text
	t.recordConversion(value, kind)
	switch source := value.Kind; {
	case kind == types.Any:
		return convertToDynamic(value)
	case value.form == formUntyped:
		return t.resolveUntyped(value, kind)
	case isFloat4(value) && kind == types.Text:
		return applyConversion(function.Float4ToText, kind, value)
	case isFloat4(value) && kind == types.Numeric:
		return applyConversion(function.Float4ToNumeric, kind, value)
	case isFloat4(value):
		return t.convertKind(widenFloat4(value), kind)
	case source == kind:
		return value
	case kind == types.Text && value.clockKeyword != "" && t.hasPostgreSQLClock():
		return formatClock(value)
	case kind == types.Text:
		return convertToText(value)
	case source == types.Integer && kind == types.Numeric && value.constant == nil:
		value.form = formStored
		return value.withKind(kind)
	case source == types.Float && kind == types.Numeric:
		return callScalar("numeric_from_float8", kind, value)
	case source == types.Numeric && kind == types.Integer:
		return callConversion(callScalar("numeric_round", source, value, newIntegerConstant(0)), kind)
	case source == types.Boolean && kind == types.Integer:
		value = t.prepareKey(value, true)
		value.valueType = narrowIntegerType
		return value
	case source == types.Boolean && kind.IsNumber():
		return t.convertKind(t.convertKind(value, types.Integer), kind)
	case isTimestamp(source) && isTimestamp(kind):
		return value.withKind(kind)
	case source == types.Any, source == types.Text, source.IsNumber() && kind.IsNumber(), source.HasDate() && kind.HasDate(),
		source.IsJSON() && kind.IsJSON(), isTimestamp(source) && kind == types.Time, source == types.Integer && kind == types.Boolean:
		return callConversion(canonicalizeArgument(value), kind)
	default:
		panic(sqlstate.NewError(sqlstate.CannotCoerce, "cannot convert type %s to %s", source, kind).WithHint(getUsageHint(source, kind)))
	}
}

func isTimestamp(kind types.Kind) bool { return kind == types.Timestamp || kind == types.Timestamptz }

func (t *translator) resolveUntyped(value operand, kind types.Kind) operand {
	switch {
	case value.isNull():
		return newConstant(newType(kind), query.Value{})
	case value.constant != nil:
		return newConstant(newType(kind), requireSuccess(kind.ParseText(value.constant.Bytes())))
	}
	isCanonical := kind == types.Text || value.isPlaceholder()
	for _, index := range value.parameters {
		if t.parameters[index].Kind == types.Any {
			t.parameters[index] = Parameter{Kind: kind, isInferred: true, clauseNumber: t.clauseNumber}
		}
		checkTimeConversion(value.sql, t.parameters[index].Kind, kind)
		isCanonical = isCanonical && t.parameters[index].Kind == kind
	}
	if !isCanonical {
		return callConversion(value, kind)
	}
	value.valueType = newType(kind)
	return value
}

// convertToDynamic returns value as SQLite's own operators and functions expect it.
func convertToDynamic(value operand) operand {
	switch {
	case value.clockKeyword != "":
		return operand{sql: value.clockKeyword}
	case value.Kind != types.Numeric || value.form == formStored || value.isNull():
		return value
	case value.constant != nil:
		return newOperation(types.Any, string(value.constant.Bytes()))
	default:
		return castWithSQLite(value, "NUMERIC", types.Any)
	}
}

// convertToSQLiteNumber is convertToDynamic for a value that SQLite may divide, or keeps without an affinity.
// A numeric with fractional digits becomes a real even if they are zeros.
func convertToSQLiteNumber(value operand) operand {
	if value.Kind != types.Numeric || value.form == formStored || value.constant != nil {
		return convertToDynamic(value)
	}
	return newOperation(types.Any, value.enclose()+" + 0")
}

func convertToText(value operand) operand {
	value = markCastBoolean(value)
	switch {
	case value.clockKeyword != "":
		return convertToDynamic(value).withKind(types.Text)
	case value.Kind == types.Any, value.Kind == types.Integer && value.constant == nil:
		return castWithSQLite(value, "TEXT", types.Text)
	case value.Kind == types.Boolean:
		return operand{valueType: newType(types.Text), sql: "CASE " + canonicalize(value).sql + " WHEN 1 THEN 'true' WHEN 0 THEN 'false' END"}
	case value.Kind == types.Numeric:
		value = canonicalize(value)
	}
	return callScalar("format_"+value.Kind.String(), types.Text, value)
}

// integerCastPrefix starts a boolean that a second translation must read as an integer. Unlike a CAST, it does not
// keep SQLite from matching the expression with an index. Schemas contain it, so it cannot change.
const integerCastPrefix = "(/* quorate_integer */ "

func markCastBoolean(value operand) operand {
	if value.needsIntegerCast && value.Kind == types.Integer {
		return operand{valueType: newType(types.Integer), sql: integerCastPrefix + value.sql + ")"}
	}
	return value
}

// newTypeArgument returns the second argument of "fit" and "store".
func newTypeArgument(target types.Type) operand {
	if target.IsLimited && target.Kind == types.Time {
		return newTextConstant(function.CheckedPrefix + target.String())
	}
	return newTextConstant(target.String())
}

// castValue implements CAST and ::. Unlike convertKind it also converts a stored value of the same kind.
func (t *translator) castValue(value operand, target types.Type) operand {
	if target.Kind != types.Text || !t.hasPostgreSQLClock() {
		value.clockKeyword = ""
	}
	if value.form == formStored && value.Kind == target.Kind && !isFloat4(value) && (isNative(target.Kind) || target.Kind == types.Date || target.Kind == types.Time) {
		value.valueType = valueType{}
	}
	if value.Kind == types.Integer && target.Kind == types.Boolean {
		return t.compareValues("<>", value, newIntegerConstant(0))
	}
	result := canonicalize(t.convertKind(value, target.Kind))
	switch {
	case target.IsLimited && target.Kind == types.Text:
		result = callBuiltin("substr", newType(types.Text), result, newIntegerConstant(1), newIntegerConstant(int64(target.Precision)))
	case target.IsLimited:
		result = callScalar("fit", target.Kind, result, newTypeArgument(target))
	case value.Kind == types.Boolean && target.Kind == types.Integer && result.constant == nil && t.isDefinition:
		result.needsIntegerCast = true
	}
	result.Type, result.isReusedParameter, result.isFloat4Parameter = target, false, false
	return result
}

// assignValue returns the value that column stores for value.
func (t *translator) assignValue(value operand, column *field) operand {
	t.audit.inspectAssignment(value, column)
	if column.Kind == types.Integer && isPlainRandom(value) {
		panic(errRandomInteger)
	}
	if column.hasSQLiteReaders {
		value = convertToSQLiteClock(value)
	}
	if value.hasUnknownScale && (column.Kind == types.Text || value.Kind == types.Text) && t.isPostgreSQL {
		panic(errUnknownScale)
	}
	if expectsSQLiteReal(operand{valueType: column.valueType}) {
		value = convertToSQLiteReal(value)
	}
	result := value
	switch {
	case column.isExactViewColumn: // Its INSTEAD OF trigger expects the canonical form.
		result = t.castValue(value, column.Type)
	case column.Kind == types.Any && value.Kind == types.Numeric && !column.hasAffinity():
		if result = convertToSQLiteNumber(value); t.isSQLiteClient && value.isPlaceholder() && !t.parameters[t.getParameterIndex(syntax.Token{Text: value.sql})].isInferred {
			result = castWithSQLite(value, "REAL", types.Any) // The client sent a real.
		}
	case column.isInPlainUniqueKey && column.Kind == types.JSONB:
		result = t.storeValue(applyConversion(function.UniqueJSONB, types.JSONB, t.convertKind(value, types.JSONB)), column.Type)
	case t.isDefinition && value.form == formStored && value.Type == column.Type: // The copy then needs no function.
	case t.isSQLiteClient && !t.isPostgreSQL && !t.comparesWithSQLite() && column.Kind == types.Date && value.form == formUntyped && !value.isNull():
		// The table may belong to a client that keeps a time of day in the column.
		result = t.storeLosslessly(t.convertKind(value, types.Text), column.Type)
	case column.Type == types.Float4:
		result = t.assignFloat4(value)
	case t.mustBePreserved(value, column.Type):
		result = t.storeLosslessly(value, column.Type)
	default:
		result = t.storeValue(t.convertKind(value, column.Kind), column.Type)
	}
	if column.isPadded {
		result = removePadding(result)
	}
	// SQLite would generate a rowid for NULL. Its clients expect that, but not in a foreign key.
	if column.isNullableKey || column.isRowID && t.isPostgreSQL && !value.isNotNull && !requestsGeneratedKey(value, column) && (!t.isSQLiteClient || column.definition.IsInForeignKey) {
		return requireKey(result, column)
	}
	return result
}

// requireKey makes value fail if it is NULL. Any other value passes without a call.
func requireKey(value operand, column *field) operand {
	if value.constant != nil && !value.isNull() {
		return value
	}
	return callBuiltin("coalesce", value.valueType, value, callScalar("not_null", column.Kind, newConstant(untypedType, query.Value{}), newTextConstant(column.name)))
}

// mustBePreserved reports whether value is stored, and its declared type gives no reason to round it to target.
func (t *translator) mustBePreserved(value operand, target types.Type) bool {
	switch source := value.Type; {
	case value.form != formStored, isFloat4(value), target.Kind == types.Any, target.Kind == types.Text && !target.IsLimited:
		return false
	case source.Kind == types.Integer:
		return target.Kind == types.Integer || target.Kind == types.Numeric
	case source.Kind == types.Date:
		return target.Kind.HasDate()
	case source.Kind != target.Kind:
		return (source.Kind == types.Any && t.isPostgreSQL || source.Kind == types.Text) && target.Kind != types.Text
	case source.Kind == types.Numeric:
		return source.IsLimited && source.Scale <= target.Scale
	default:
		return !target.IsLimited || source.IsLimited && source.Precision <= target.Precision
	}
}

func (t *translator) startAssignment() (finish func()) {
	t.isAssigning = !t.isDefinition
	return func() { t.isAssigning, t.clauseNumber = false, t.clauseNumber+1 }
}

// checkAlternative examines a value that an expression of the given kind, such as CASE, can yield. A stored
// value must fit its own type there, because the assignment rounds the expression as a computed value.
func (t *translator) checkAlternative(value operand, kind types.Kind) operand {
	if !t.isAssigning || value.form != formStored || kind == types.Integer || kind == types.Text || kind == types.Any ||
		!value.IsLimited && value.Kind != types.Integer {
		return value
	}
	return operand{valueType: value.valueType, sql: t.storeLosslessly(value, value.Type).sql}
}

func (t *translator) storeLosslessly(value operand, target types.Type) operand {
	t.recordZonedConversion(value, target.Kind)
	checked := target
	if value.Kind == types.Timestamp { // A stored offset counts, as it does when the column is read.
		checked.Kind = types.Timestamptz
	}
	if target.Kind == types.Integer { // Release 0.3.0 would not find the width after the prefix.
		checked = types.Type{Kind: types.Integer}
	}
	result := callScalar("store", target.Kind, value, newTextConstant(function.LosslessPrefix+checked.String()))
	if target.Kind == types.Integer {
		return t.storeValue(result, target)
	}
	return result
}

func (t *translator) storeValue(value operand, target types.Type) operand {
	if target.Kind == types.Any {
		return value
	}
	if value.constant != nil && !value.isNull() { // As in PostgreSQL, this fails even if no row is written.
		return newConstant(newType(target.Kind), requireSuccess(target.StoreValue(*value.constant)))
	}
	value = canonicalize(value)
	if target.IsLimited || target.Kind == types.Numeric || target.Kind.IsJSON() || value.form == formStored && target.Kind != types.Text && !t.isDefinition {
		return t.callEagerly("store", target.Kind, value, newTypeArgument(target))
	}
	return value
}

// getUsageHint shows the working forms for an operation that is refused on the given kinds.
func getUsageHint(left, right types.Kind) string {
	switch kind := max(left, right); {
	case kind.IsJSON():
		return "Use value -> 'key' and value ->> 'key'. The operators =, - and || need CAST(value AS JSONB)."
	case left == types.Text || right == types.Text:
		return "Convert the text first, as in CAST(value AS NUMERIC) or CAST(value AS DATE)."
	case kind.HasDate(), kind == types.Time, kind == types.Interval:
		return "Use date + 30, date - date, timestamp + INTERVAL '1 day' * 30, timestamp - timestamp, or extract(epoch FROM value)."
	default:
		return "Convert the value with CAST(value AS type)."
	}
}
