package builtin

import (
	"errors"
	"regexp"
	"strings"

	"quorate/internal/postgres/jsonb"
	"quorate/internal/postgres/jsonpath"
	"quorate/internal/postgres/jsonpath/execution"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// The helpers for the syntax of SQL/JSON.
var (
	// TestJSON takes (text of a document, the keywords after IS).
	TestJSON = newHelper(15806, "test_json", Function{IsStrict: true})
	// BuildJSON takes (OID of json_build_array or one of its relatives, omitsNull, needsUniqueKeys, argument, ...).
	BuildJSON = newHelper(15807, "build_json", Function{Volatility: Stable, NeedsTypes: true})
	// QueryJSON takes (jsonb, path, variables, JSONQueryFlags, modifier, result if empty, result after an error). The
	// last two have the type of the result.
	QueryJSON = newHelper(15808, "query_json", Function{Volatility: Stable, NeedsTypes: true})
)

// JSONQueryFlags selects JSON_VALUE, JSON_EXISTS or else JSON_QUERY, and their options.
type JSONQueryFlags int64

// The flags.
const (
	JSONScalar JSONQueryFlags = 1 << iota
	JSONExists
	JSONWrapsAlways
	JSONWrapsSeveral
	JSONOmitsQuotes
	JSONFailsIfEmpty
	JSONFailsOnError
)

func init() { TestJSON.Scalar, BuildJSON.Scalar, QueryJSON.Scalar = testJSON, buildJSON, queryJSON }

func testJSON(_ *Call, a []Value) (Value, error) {
	if jsonb.Validate(a[0].Bytes()) != nil {
		return newBool(false)
	}
	text, keywords := jsonb.NewText(a[0].Bytes()), aliasText(a[1])
	isArray, isObject := text.Kind() == jsonb.KindArray, text.Kind() == jsonb.KindObject
	if strings.Contains(keywords, "ARRAY") && !isArray || strings.Contains(keywords, "OBJECT") && !isObject || strings.Contains(keywords, "SCALAR") && (isArray || isObject) {
		return newBool(false)
	}
	return newBool(!strings.Contains(keywords, "UNIQUE") || hasUniqueKeys(text, true))
}

func hasUniqueKeys(text jsonb.Text, isRecursive bool) bool {
	if text.Kind() < jsonb.KindArray {
		return true
	}
	isKey, isSeen := false, map[string]bool{}
	for child := range text.IterateChildren() {
		if isKey = !isKey && text.Kind() == jsonb.KindObject; isKey {
			key, _ := child.DecodeString()
			if isSeen[string(key)] {
				return false
			}
			isSeen[string(key)] = true
		} else if isRecursive && !hasUniqueKeys(child, true) {
			return false
		}
	}
	return true
}

func buildJSON(c *Call, a []Value) (Value, error) {
	const optionCount = 3
	f, err := findCallee(a[0].Integer())
	if err != nil {
		return Value{}, err
	}
	own := Call{Environment: c.Environment, Types: c.Types[optionCount:]}
	if a[2].Integer() != 0 {
		object, err := FindFunctions("json_build_object")[0].Evaluate(&own, a[optionCount:])
		if err != nil {
			return Value{}, err
		}
		if !hasUniqueKeys(jsonb.NewText(object.Bytes()), false) {
			return Value{}, query.NewSQLError("22030", "duplicate JSON object key value")
		}
	}
	stride := 1
	if strings.HasSuffix(f.Name, "object") {
		stride = 2
	}
	var arguments []Value
	own.Types = nil
	for index := optionCount; index < len(a); index += stride {
		if a[1].Integer() == 0 || !isNull(a[index+stride-1]) || stride == 2 && isNull(a[index]) {
			arguments, own.Types = append(arguments, a[index:index+stride]...), append(own.Types, c.Types[index:index+stride]...)
		}
	}
	return f.Evaluate(&own, arguments)
}

// timeMethodPattern matches a path that may return a date or a time, whose text is not that of its JSON string.
var timeMethodPattern = regexp.MustCompile(`\.\s*(date|time)\w*\s*\(`)

func queryJSON(c *Call, a []Value) (result Value, err error) {
	if isNull(a[0]) || isNull(a[1]) {
		return Value{}, nil
	}
	flags, resultType := JSONQueryFlags(a[3].Integer()), c.Types[5]
	if flags&JSONScalar != 0 && resultType.Category == types.CategoryString && timeMethodPattern.Match(a[1].Bytes()) {
		return Value{}, newRefusal("JSON_VALUE of a date or a time as a string is not supported")
	}
	path := execution.Query{Document: a[0].Bytes(), Variables: a[2].Bytes(), Context: &c.Context, CheckProgress: c.checkProgress, UsesTimeZone: true, IsSilent: flags&JSONFailsOnError == 0}
	if path.Path, err = c.lastPath.load(aliasText(a[1]), jsonpath.Parse); err != nil {
		return Value{}, err
	}
	var item jsonb.Document
	if flags&JSONExists != 0 {
		var exists bool
		exists, err = path.Exists()
		result = types.NewBool(exists)
	} else if item, err = selectJSONItem(c, &path, flags); err == nil && item == nil {
		if flags&JSONFailsIfEmpty != 0 {
			return Value{}, query.NewSQLError("22035", "no SQL/JSON item found for specified path")
		}
		return a[5], nil
	} else if err == nil {
		if result, err = convertJSONItem(c, item, flags, resultType, types.Modifier(a[4].Integer())); isDataException(err) {
			err = execution.DataError{Cause: err}
		}
	}
	if failure, isDataError := errors.AsType[execution.DataError](err); isDataError && path.IsSilent {
		return a[6], nil
	} else if isDataError {
		err = failure.Cause
	}
	return result, err
}

// selectJSONItem returns nil if path has no item.
func selectJSONItem(c *Call, path *execution.Query, flags JSONQueryFlags) (jsonb.Document, error) {
	items, count := jsonb.Begin(nil, jsonb.KindArray), 0
	err := path.Run(func(item jsonb.Document) error {
		items, count = append(items, item...), count+1
		return c.reserveValue(len(items))
	})
	if err != nil || count == 0 {
		return nil, err
	}
	switch array := jsonb.Document(jsonb.Finish(items, 0)); {
	case flags&JSONWrapsAlways != 0 || flags&JSONWrapsSeveral != 0 && count > 1:
		return array, array.CheckDepth()
	case count > 1:
		return nil, execution.DataError{Cause: query.NewSQLError("22034", "JSON path expression must return a single item")}
	case flags&JSONScalar != 0 && !array.FindElement(0).IsScalar():
		return nil, execution.DataError{Cause: query.NewSQLError("2203F", "JSON path expression in JSON_VALUE must return single scalar item")}
	default:
		return array.FindElement(0), nil
	}
}

var errExpectedJSONArray = query.NewSQLError(sqlstate.InvalidTextRepresentation, "expected JSON array")

func convertJSONItem(c *Call, item jsonb.Document, flags JSONQueryFlags, target *types.Type, modifier types.Modifier) (Value, error) {
	text, isScalar := item.AppendText(nil), flags&JSONScalar != 0 && target != types.JSON && target != types.JSONB
	switch kind := item.Kind(); {
	case kind == jsonb.KindNull && (flags&JSONScalar != 0 || target != types.JSON && target != types.JSONB && target.Category != types.CategoryString):
		return Value{}, nil
	case kind == jsonb.KindString && (isScalar || flags&JSONOmitsQuotes != 0):
		text = item.GetContent()
	case isScalar && (kind == jsonb.KindTrue || kind == jsonb.KindFalse):
		text = text[:1]
	case !isScalar && kind == jsonb.KindString && target.Element != nil: // The quotes are kept.
		return Value{}, errExpectedJSONArray
	case !isScalar && kind == jsonb.KindString && target.Kind == types.KindComposite:
		return Value{}, query.NewSQLError(sqlstate.InvalidParameterValue, "cannot call populate_composite on a scalar")
	case !isScalar && (target.Element != nil || target.Kind == types.KindComposite):
		value, err := readJSON(query.NewTextBytes(item), types.JSONB)
		if err != nil {
			return Value{}, err
		}
		return populateValue(c, value, target, modifier)
	}
	return target.ParseTextWithModifier(&c.Context, text, modifier)
}

func isDataException(err error) bool {
	failure, isFailure := errors.AsType[*query.Error](err)
	return isFailure && strings.HasPrefix(string(failure.Code), "22")
}
