package builtin

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"quorate/internal/harness/differential"
	"quorate/internal/harness/require"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

var (
	referenceSeed    = flag.Uint64("seed", 1, "the seed of the arguments")
	mutatesArguments = flag.Bool("mutate", false, "change one character in half of the arguments")
	callCount        = flag.Int("calls", 60, "the number of calls of each function")
)

// reference is a session of PostgreSQL, and a Call with the same settings.
type reference struct {
	connection *pgconn.PgConn
	call       *Call
	random     *rand.Rand
	// refusalCount counts the calls that only Quorate refuses with SQLSTATE 0A000.
	comparisonCount, refusalCount int
}

func newReference(t *testing.T) *reference {
	require.LongRun(t)
	r := &reference{connection: differential.ConnectToNewDatabase(t, differential.GetReferenceURL(t)), call: &Call{Environment: &Environment{}}}
	require.NoError(t, r.connection.Exec(t.Context(), `CREATE EXTENSION "uuid-ossp"; CREATE EXTENSION pgcrypto; CREATE EXTENSION citext; `+
		`CREATE EXTENSION hstore; CREATE EXTENSION pg_trgm; CREATE EXTENSION fuzzystrmatch; CREATE EXTENSION unaccent; CREATE EXTENSION ltree`).Close())
	t.Cleanup(func() { t.Logf("%d comparisons, of which %d were refused", r.comparisonCount, r.refusalCount) })
	return r
}

// startCase makes the inputs depend only on the seed and on id, and chooses the settings.
func (r *reference) startCase(t *testing.T, id uint32) {
	r.random = rand.New(rand.NewPCG(*referenceSeed, uint64(id)))
	zoneName := []string{"UTC", "America/New_York", "Asia/Kolkata", "Australia/Lord_Howe"}[r.random.IntN(4)]
	zone, err := types.LoadZone(zoneName)
	require.NoError(t, err)
	settings := types.Settings{TimeZone: zone, IntervalStyle: types.IntervalStyle(r.random.IntN(4)), DateOrder: types.DateOrder(r.random.IntN(3))}
	results, err := r.connection.Exec(context.Background(), fmt.Sprintf("SET timezone = '%s'; SET intervalstyle = %s; SET datestyle = ISO, %s; SELECT extract(epoch FROM now())::int8",
		zoneName, []string{"postgres", "iso_8601", "sql_standard", "postgres_verbose"}[settings.IntervalStyle], []string{"MDY", "DMY", "YMD"}[settings.DateOrder])).ReadAll()
	require.NoError(t, err)
	seconds, _ := strconv.ParseInt(string(results[3].Rows[0][0]), 10, 64)
	r.call.StartStatement(&Environment{Context: types.Context{Settings: settings, TransactionTime: types.ConvertUnixMicroseconds(seconds * 1e6)}})
}

func formatFailure(err error) string {
	if failure, found := errors.AsType[*pgconn.PgError](err); found {
		return "ERROR " + failure.Code
	}
	if failure, found := errors.AsType[*query.Error](err); found {
		return "ERROR " + string(failure.Code)
	}
	return err.Error()
}

func formatValues(values [][]byte, err error) string {
	if err != nil {
		return formatFailure(err)
	}
	texts := make([]string, len(values))
	for index, value := range values {
		if texts[index] = fmt.Sprintf("%q", value); value == nil {
			texts[index] = "NULL"
		}
	}
	return strings.Join(texts, " ")
}

func (r *reference) query(sql string, parameters [][]byte, format int16) ([][]byte, error) {
	result := r.connection.ExecParams(context.Background(), sql, parameters, nil, nil, []int16{format}).Read()
	return slices.Concat(result.Rows...), result.Err
}

func (r *reference) compare(t *testing.T, description, expected, actual string) {
	t.Helper()
	if r.comparisonCount++; actual == "ERROR 0A000" && expected != actual {
		r.refusalCount++
	} else if actual != expected {
		t.Errorf("%s in %s, styles %d and %d:\n  actual   %.300s\n  expected %.300s", description, r.call.TimeZone.Name(), r.call.IntervalStyle, r.call.DateOrder, actual, expected)
	}
}

func (r *reference) formatValue(valueType *types.Type, value Value) ([]byte, error) {
	if isNull(value) {
		return nil, nil
	}
	return valueType.AppendText(&r.call.Context, []byte{}, value)
}

func TestFormatsMatchPostgreSQL(t *testing.T) {
	r := newReference(t)
	for _, valueType := range slices.Concat(types.ListBuiltin(), []*types.Type{types.Citext, types.Hstore, types.Ltree, types.Lquery}) {
		inputs := getSamples(valueType)
		for round := range uint32(min(len(inputs), 3)) {
			r.startCase(t, valueType.OID<<8|round)
			for index := range len(inputs) + *callCount {
				input := inputs[index%len(inputs)]
				if generated := generateSample(r.random, valueType); index >= len(inputs) && index%3 == 0 && generated != "" {
					input = generated
				} else if index >= len(inputs) {
					input = mutateSample(r.random, input)
				}
				r.compareFormats(t, valueType, input)
			}
		}
	}
}

func (r *reference) compareFormats(t *testing.T, valueType *types.Type, input string) {
	c, sql, description := &r.call.Context, "SELECT $1::"+valueType.FormatName(types.NoModifier), fmt.Sprintf("%q::%s", input, valueType.Name)
	value, err := valueType.ParseText(c, []byte(input))
	expectedText, expectedError := r.query(sql, [][]byte{[]byte(input)}, 0)
	// A random change can give the input two faults. PostgreSQL also accepts some malformed addresses and vectors.
	isLax := valueType == types.Inet || valueType == types.CIDR || valueType == types.Int2Vector || valueType == types.OIDVector
	if err != nil && (expectedError != nil || isLax) && !slices.Contains(getSamples(valueType), input) {
		return
	}
	var text []byte
	if err == nil {
		text, err = r.formatValue(valueType, value)
	}
	if r.compare(t, description, formatValues(expectedText, expectedError), formatValues([][]byte{text}, err)); err != nil || expectedError != nil || strings.Contains(strings.ToLower(input), "-nan") {
		return
	}
	if valueType == types.Regconfig { // Its OIDs differ between installations.
		return
	}
	binary, err := valueType.AppendBinary(c, []byte{}, value)
	r.compare(t, description+" in binary", formatValues(r.query(sql, [][]byte{[]byte(input)}, 1)), formatValues([][]byte{binary}, err))
	if valueType == types.JSONPath { // It is stored as it was written, and its format can lack parentheses.
		return
	}
	if parsed, err := valueType.ParseBinary(c, binary); err != nil || !bytes.Equal(types.AppendPacked(nil, parsed), types.AppendPacked(nil, value)) {
		t.Errorf("%s changes on its way through the binary format: %v", description, err)
	}
}

// chooseTypes resolves the pseudo-types of f. It returns no result type if an argument has no samples.
func (r *reference) chooseTypes(f *Function) (argumentTypes []*types.Type, result *types.Type) {
	element := []*types.Type{types.Int4, types.Int4, types.Text, types.Numeric, types.Float8, types.Interval}[r.random.IntN(6)]
	var rangeType *types.Type
	if slices.ContainsFunc(f.ArgumentTypes, isRangeParameter) {
		rangeType = types.FindByName([]string{"int4range", "numrange"}[r.random.IntN(2)])
		element = rangeType.Subtype
	}
	resolve := func(t *types.Type) *types.Type {
		switch t {
		case types.AnyRange:
			return rangeType
		case types.AnyMultirange:
			return rangeType.Multirange
		case types.Any:
			candidates := []*types.Type{types.Text, types.Text, types.Text, types.Int4, types.Bool, types.Numeric, types.Float8, types.Timestamptz, types.Date, types.Int4.Array, types.JSON, types.JSONB}
			return candidates[r.random.IntN(len(candidates))]
		case types.AnyArray, types.AnyCompatibleArray:
			return element.Array
		case types.AnyElement, types.AnyNonArray, types.AnyCompatible, types.AnyCompatibleNonArray:
			return element
		}
		return t
	}
	for _, t := range f.ArgumentTypes {
		argumentTypes = append(argumentTypes, resolve(t))
	}
	for f.Variadic == types.Any && r.random.IntN(3) > 0 {
		argumentTypes = append(argumentTypes, resolve(types.Any))
	}
	if slices.ContainsFunc(argumentTypes, func(t *types.Type) bool { return getSamples(t) == nil }) {
		return nil, nil
	}
	return argumentTypes, resolve(f.Result)
}

// chooseArgument returns a valid value and its text.
func (r *reference) chooseArgument(f *Function, index int, t *types.Type) (Value, []byte) {
	for candidates := getArgumentSamples(f, index, t); r.random.IntN(25) > 0 || f.IsStrict && f.Kind == KindScalar; {
		text := generateSample(r.random, t)
		if text == "" || r.random.IntN(3) > 0 {
			text = candidates[r.random.IntN(len(candidates))]
		}
		if f.Name == "to_tsquery" && t == types.Text {
			text = generateSearchQuery(r.random, "the;a;ships;Port:*;'bill of lading':A;north-east;1.5;','", 3)
		} else if f.Name == "ts_headline" && index > 0 {
			text = generateHeadlineArgument(r.random, index)
		} else if f.Extension == "pg_trgm" {
			text = generateText(r.random, "a;b;ab;Ba; ; ;c1;é")
		} else if slices.Contains(ConfiguredFunctions[:], f.Name) && t == types.Text {
			text = generateText(r.random, documentParts)
		} else if t == types.JSONPath || (t == types.SearchQuery || t == types.SearchVector) && r.random.IntN(4) > 0 {
			text = generateSample(r.random, t)
		} else if strings.HasPrefix(f.Name, "jsonb_path") && index == 2 && r.random.IntN(10) > 0 {
			text = `{"a": "a"}`
		}
		if *mutatesArguments && r.random.IntN(2) == 0 {
			text = mutateSample(r.random, text)
		}
		if strings.Contains(f.Name, "regex") && t == types.Text && index < 2 && r.random.IntN(3) > 0 {
			text = []string{mutateSample(r.random, []string{"abcabc", "aab bca", "aaa", "abab c"}[r.random.IntN(4)]), generatePattern(r.random, 2)}[index]
		}
		if value, err := t.ParseText(&r.call.Context, []byte(text)); err == nil && !isOversized(f, value, t) && text != "-nan" {
			return value, []byte(text)
		}
	}
	return Value{}, nil
}

// isOversized excludes the counts that would make PostgreSQL build a value beyond Quorate's limit.
func isOversized(f *Function, value Value, t *types.Type) bool {
	return isIntegerType(t) && value.Integer() > 3000 && slices.Contains([]string{"repeat", "lpad", "rpad", "format", "factorial", "bit"}, f.Name)
}

// maxRowCount bounds a series.
const maxRowCount = 20

// evaluate returns the text of each value that f returns. Only an aggregate takes several rows.
func (r *reference) evaluate(f *Function, rows [][]Value, argumentTypes []*types.Type, resultType *types.Type) (texts [][]byte, err error) {
	for index, row := range rows {
		rows[index] = append([]Value{query.NewInteger(int64(f.OID))}, row...)
		for _, t := range argumentTypes {
			if f.NeedsTypes {
				rows[index] = append(rows[index], query.NewInteger(int64(t.OID)))
			}
		}
	}
	var result Value
	switch f.Kind {
	case KindScalar:
		result, err = r.call.DispatchScalar(rows[0])
	case KindSetReturning:
		source, err := r.call.DispatchRows(types.AppendRow(nil, rows[0]), nil)
		for range maxRowCount {
			var row []Value
			if err == nil {
				row, err = source()
			}
			for index, value := range row {
				if len(f.Columns) > 1 {
					resultType = f.Columns[index].Type
				}
				text, _ := r.formatValue(resultType, value)
				texts = append(texts, text)
			}
		}
		return texts, err
	default:
		aggregation := NewAggregation(AggregateDispatcher)
		for _, row := range rows {
			if err := aggregation.AddRow(r.call, row); err != nil {
				return nil, err
			}
		}
		result, err = aggregation.GetResult(r.call)
	}
	if err != nil {
		return nil, err
	}
	text, err := r.formatValue(resultType, result)
	return [][]byte{text}, err
}

// buildQuery returns the call of f on rowCount rows of parameters.
func buildQuery(f *Function, argumentTypes []*types.Type, rowCount int) string {
	var rows, names []string
	for rowIndex := range rowCount {
		var parameters []string
		for index, t := range argumentTypes {
			parameters = append(parameters, fmt.Sprintf("$%d::%s", rowIndex*len(argumentTypes)+index+1, t.FormatName(types.NoModifier)))
		}
		if f.Variadic != nil && f.Variadic != types.Any {
			parameters[len(parameters)-1] = "VARIADIC " + parameters[len(parameters)-1]
		}
		rows = append(rows, "("+strings.Join(parameters, ", ")+")")
	}
	for index := range argumentTypes {
		names = append(names, fmt.Sprintf("column%d", index+1))
	}
	switch name := map[bool]string{true: "pg_catalog", false: "public"}[f.Extension == ""] + `."` + f.Name + `"`; {
	case f.Kind == KindAggregate:
		return fmt.Sprintf("SELECT %s(%s) FROM (VALUES %s) v", name, strings.Join(names, ", "), strings.Join(rows, ", "))
	case len(f.Columns) > 1:
		return fmt.Sprintf("SELECT * FROM %s%s LIMIT %d", name, rows[0], maxRowCount)
	default:
		return fmt.Sprintf("SELECT %s%s LIMIT %d", name, rows[0], maxRowCount)
	}
}

// libraryFunctions depend on the C library in PostgreSQL, so their last bits can differ.
const libraryFunctions = " sin cos tan cot asin acos atan atan2 sinh cosh tanh asinh acosh atanh exp ln log log10 pow power dpow cbrt dcbrt sind cosd tand cotd asind acosd atand atan2d "

func isClose(expected, actual [][]byte) bool {
	if len(expected) != 1 || len(actual) != 1 {
		return false
	}
	left, _ := strconv.ParseFloat(string(expected[0]), 64)
	right, _ := strconv.ParseFloat(string(actual[0]), 64)
	return math.Abs(left-right) <= 1e-15*math.Abs(left)
}

func TestFunctionsMatchPostgreSQL(t *testing.T) {
	r := newReference(t)
	for _, f := range getTable().functionsByOID {
		if f == nil || f.Extension == "" && !slices.Contains(FindFunctions(f.Name), f) { // It is a helper.
			continue
		}
		isImplemented := f.Scalar != nil || f.OpenRows != nil || f.NewAccumulator != nil && f.Kind == KindAggregate
		if !isImplemented || f.Volatility == Volatile || len(f.ArgumentTypes) == 0 && f.Volatility != Immutable || f.Result.IsObjectReference() {
			continue
		}
		t.Run(f.Name, func(t *testing.T) {
			r.startCase(t, f.OID)
			for range *callCount {
				r.compareCall(t, f)
			}
		})
	}
}

func (r *reference) compareCall(t *testing.T, f *Function) {
	argumentTypes, resultType := r.chooseTypes(f)
	if resultType == nil {
		return
	}
	rows := make([][]Value, 1)
	if f.Kind == KindAggregate {
		rows = make([][]Value, 1+r.random.IntN(4))
	}
	var parameters [][]byte
	for rowIndex := range rows {
		for index, argumentType := range argumentTypes {
			value, text := r.chooseArgument(f, index, argumentType)
			rows[rowIndex], parameters = append(rows[rowIndex], value), append(parameters, text)
		}
	}
	expected, expectedError := r.query(buildQuery(f, argumentTypes, len(rows)), parameters, 0)
	actual, err := r.evaluate(f, rows, argumentTypes, resultType)
	if resultType == types.Float8 && strings.Contains(libraryFunctions, " "+f.Name+" ") && isClose(expected, actual) {
		actual = expected
	}
	r.compare(t, fmt.Sprintf("%s%v of %s", f.Name, argumentTypes, formatValues(parameters, nil)), formatValues(expected, expectedError), formatValues(actual, err))
}
