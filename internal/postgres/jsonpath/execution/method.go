package execution

import (
	"math"
	"regexp"

	"quorate/internal/postgres/datetime"
	"quorate/internal/postgres/jsonb"
	"quorate/internal/postgres/jsonpath"
	"quorate/internal/postgres/numeric"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

func newRefusal(format string, arguments ...any) error {
	return query.NewSQLError(sqlstate.FeatureNotSupported, format, arguments...)
}

func newIDRefusal() error {
	return newRefusal(`the member "id" of .keyvalue() is not supported for a nested object; select "key" or "value"`)
}

func newString(text []byte) item {
	return item{Document: jsonb.AppendScalar(nil, jsonb.KindString, text)}
}

func (e *evaluator) applyMethod(n *jsonpath.Node, target item, proceed consumer) (err error) {
	var result item
	switch n.Name {
	case "type":
		result = newString([]byte(target.getTypeName()))
	case "size":
		if result = newNumber(numeric.New(1, 0)); target.Kind() == jsonb.KindArray {
			result = newNumber(numeric.New(int64(target.CountChildren()), 0))
		} else if e.Path.IsStrict {
			return e.reportStructure(arrayNotFound, "jsonpath item method .size() can only be applied to an array")
		}
	case "keyvalue":
		return e.expandMembers(target, proceed)
	case "string":
		if result = (item{Document: target.Document}); target.Kind() == jsonb.KindNull || !target.IsScalar() {
			err = newDataError(nonNumericItem, "jsonpath item method .string() can only be applied to a boolean, string, numeric, or datetime value")
		} else if target.Kind() != jsonb.KindString {
			result = newString(target.AppendText(nil))
		}
	case "datetime", "date", "time", "time_tz", "timestamp", "timestamp_tz":
		result, err = e.parseTime(n, target)
	default:
		result, err = e.convertScalar(n, target)
	}
	if err != nil {
		return err
	}
	return proceed(result)
}

func (e *evaluator) expandMembers(target item, proceed consumer) error {
	if target.lacksID {
		return newIDRefusal()
	} else if target.Kind() != jsonb.KindObject {
		return newDataError(objectNotFound, "jsonpath item method .keyvalue() can only be applied to an object")
	}
	isRoot := &target.Document[0] == &e.Document[0]
	for key, value := range target.IterateMembers() {
		pair := append(jsonb.AppendScalar(jsonb.Begin(nil, jsonb.KindObject), jsonb.KindString, []byte("id")), jsonpath.NewNumber(numeric.Number{})...)
		pair = jsonb.AppendScalar(jsonb.AppendScalar(pair, jsonb.KindString, []byte("key")), jsonb.KindString, key)
		pair = append(jsonb.AppendScalar(pair, jsonb.KindString, []byte("value")), value...)
		if err := proceed(item{Document: jsonb.Finish(pair, 0), lacksID: !isRoot}); err != nil {
			return err
		}
	}
	return nil
}

// convertScalar implements the methods that return a number or a boolean.
func (e *evaluator) convertScalar(n *jsonpath.Node, target item) (item, error) {
	isNumber, resultType := target.Kind() == jsonb.KindNumber, types.Numeric
	switch n.Name {
	case "abs", "floor", "ceiling":
		if !isNumber {
			return item{}, newDataError(nonNumericItem, "jsonpath item method .%s() can only be applied to a numeric value", n.Name)
		} else if n.Name == "abs" {
			return newNumber(target.getNumber().Abs()), nil
		}
		number := target.getNumber().Round(0, map[string]numeric.Rounding{"floor": numeric.RoundFloor, "ceiling": numeric.RoundCeiling}[n.Name])
		if err := number.CheckRange(); err != nil {
			return item{}, err
		}
		return newNumber(number), nil
	case "boolean":
		if resultType = types.Bool; isNumber {
			resultType = types.Int4
		} else if target.getTypeName() == "boolean" {
			return target, nil
		}
	case "double", "integer", "bigint":
		resultType = map[string]*types.Type{"double": types.Float8, "integer": types.Int4, "bigint": types.Int8}[n.Name]
	}
	text := target.GetContent()
	switch {
	case isNumber && (n.Name == "integer" || n.Name == "bigint"):
		text = target.getNumber().Round(0, numeric.RoundNearest).AppendText(nil)
	case isNumber:
		text = target.AppendText(nil)
	case !target.isString():
		return item{}, newDataError(nonNumericItem, "jsonpath item method .%s() can only be applied to a string or numeric value", n.Name)
	}
	invalidArgument := newDataError(nonNumericItem, `argument "%.100s" of jsonpath item method .%s() is invalid for type %s`, text, n.Name, resultType)
	value, err := resultType.ParseText(e.Context, text)
	var number numeric.Number
	switch {
	case err != nil || resultType == types.Bool && (text[0] <= ' ' || text[len(text)-1] <= ' '):
		return item{}, invalidArgument
	case n.Name == "boolean":
		return item{Document: map[bool]jsonb.Document{false: jsonb.False, true: jsonb.True}[value.Integer() != 0]}, nil
	case n.Name == "double" && isNumber:
		return target, nil
	case n.Name == "double":
		number = numeric.ConvertFloat(types.GetFloat(value), 15)
	case resultType == types.Numeric:
		number = types.GetNumeric(value)
	default:
		number = numeric.New(value.Integer(), 0)
	}
	if !number.IsFinite() {
		return item{}, newDataError(nonNumericItem, "NaN or Infinity is not allowed for jsonpath item method .%s()", n.Name)
	}
	if len(n.Operands) == 0 {
		return newNumber(number), nil
	}
	return constrainNumber(number, n.Operands, invalidArgument)
}

// constrainNumber applies the precision and scale of .decimal().
func constrainNumber(number numeric.Number, arguments []*jsonpath.Node, invalidArgument error) (item, error) {
	const maxPrecision = 1000
	var modifiers [2]int64
	for index, argument := range arguments {
		var fits bool
		if modifiers[index], fits = numeric.Decode(argument.Literal.GetContent()).ConvertToInt64(); !fits || modifiers[index] < math.MinInt32 || modifiers[index] > math.MaxInt32 {
			return item{}, newDataError(nonNumericItem, "precision or scale of jsonpath item method .decimal() is out of range for type integer")
		}
	}
	if precision, scale := modifiers[0], modifiers[1]; precision < 1 || max(precision, scale, -scale) > maxPrecision {
		return item{}, newRefusal("the precision %d and scale %d of .decimal() are not supported", precision, scale)
	}
	number, err := number.Constrain(int(modifiers[0]), int(modifiers[1]))
	if err != nil {
		return item{}, invalidArgument
	}
	return newNumber(number), nil
}

var (
	timePattern = regexp.MustCompile(`^[1-9]\d{3}-\d\d-\d\d([ T](?:[01]\d|2[0-3]):[0-5]\d:[0-5]\d(?:\.\d{1,6})?(Z|[-+](?:0\d|1[0-5])(?::[0-5]\d)?)?)?$`)
	// PostgreSQL's formats accept some further texts, all of which start like this.
	possibleTimePattern = regexp.MustCompile(`^\s*[-+]?\d+\s*[-:]`)
)

// parseTime accepts dates and timestamps in the exact format of ISO 8601.
func (e *evaluator) parseTime(n *jsonpath.Node, target item) (item, error) {
	if !target.isString() {
		return item{}, newDataError(invalidDatetimeArgument, "jsonpath item method .%s() can only be applied to a string", n.Name)
	}
	text := target.GetContent()
	groups, notRecognized := timePattern.FindSubmatch(text), newDataError(invalidDatetimeArgument, `%s format is not recognized: "%.100s"`, n.Name, text)
	switch {
	case len(n.Operands) > 0 || n.Name == "time" || n.Name == "time_tz":
		return item{}, newRefusal("the jsonpath item method .%s() is not supported with an argument or for times", n.Name)
	case groups == nil && possibleTimePattern.Match(text):
		return item{}, newRefusal(`the jsonpath item method .%s() is not supported for "%.100s"`, n.Name, text)
	case groups == nil:
		return item{}, notRecognized
	}
	parsed, offset := item{timeType: types.Date}, 0
	if groups[2] != nil {
		parsed.timeType = types.Timestamptz
		if groups[2][0] != 'Z' {
			offset, _ = datetime.ParseOffset(string(groups[2]))
		}
	} else if groups[1] != nil {
		parsed.timeType = types.Timestamp
	}
	value, err := parsed.timeType.ParseText(e.Context, text)
	if parsed.time = value.Integer(); err != nil {
		return item{}, notRecognized
	}
	if resultType := map[string]*types.Type{"date": types.Date, "timestamp": types.Timestamp, "timestamp_tz": types.Timestamptz}[n.Name]; resultType != nil && resultType != parsed.timeType {
		if parsed, err = e.convertTime(parsed, resultType); err != nil {
			return item{}, err
		}
		if offset = 0; resultType == types.Timestamptz {
			offset = e.Context.TimeZone.GetOffset(parsed.time)
		}
	}
	if format := (datetime.TimestampFormat{HasZone: parsed.timeType == types.Timestamptz, Zone: datetime.NewFixedZone(offset), IsJSON: true}); parsed.timeType == types.Date {
		parsed.Document = newString(datetime.AppendDate(nil, parsed.time)).Document
	} else {
		parsed.Document = newString(format.AppendTimestamp(nil, parsed.time)).Document
	}
	return parsed, nil
}

// convertTime returns an item without a Document.
func (e *evaluator) convertTime(source item, resultType *types.Type) (result item, err error) {
	if source.timeType == resultType {
		return source, nil
	}
	if !e.UsesTimeZone && (source.timeType == types.Timestamptz || resultType == types.Timestamptz) {
		return item{}, query.NewSQLError(sqlstate.FeatureNotSupported, "cannot convert value from %s to %s without time zone usage", source.timeType.Name, resultType.Name).
			WithHint("Use *_tz() function for time zone support.")
	}
	date, time := source.time, int64(0)
	switch source.timeType {
	case types.Timestamp:
		date, time = datetime.SplitTimestamp(source.time)
	case types.Timestamptz:
		date, time = e.Context.TimeZone.SplitLocal(source.time)
	}
	switch result = (item{timeType: resultType, time: date}); resultType {
	case types.Timestamp:
		result.time, err = datetime.JoinTimestamp(date, time)
	case types.Timestamptz:
		result.time, err = e.Context.TimeZone.JoinLocal(date, time)
	}
	return result, err
}
