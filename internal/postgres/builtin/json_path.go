package builtin

import (
	"errors"
	"strings"

	"quorate/internal/postgres/jsonb"
	"quorate/internal/postgres/jsonpath"
	"quorate/internal/postgres/jsonpath/execution"
	"quorate/internal/query"
)

// pathCall holds the arguments of a function such as jsonb_path_query.
type pathCall struct{ execution.Query }

// readPathCall makes an operator, which has only two arguments, silent.
func readPathCall(c *Call, f *Function, a []Value) (call pathCall, err error) {
	call.Document, call.Context, call.CheckProgress = a[0].Bytes(), &c.Context, c.checkProgress
	call.UsesTimeZone, call.IsSilent = strings.HasSuffix(f.Name, "_tz"), len(a) == 2 || a[3].Integer() != 0
	if len(a) > 2 {
		if call.Variables = a[2].Bytes(); call.Variables.Kind() != jsonb.KindObject {
			return call, newParameterError(`"vars" argument is not an object`)
		}
	}
	call.Path, err = c.lastPath.load(aliasText(a[1]), jsonpath.Parse)
	return call, err
}

func (call *pathCall) filterError(err error) error {
	dataError, isDataError := errors.AsType[execution.DataError](err)
	switch {
	case !isDataError:
		return err
	case call.IsSilent:
		return nil
	}
	return dataError.Cause
}

// collectArray returns the items as an array. If the call is silent, those are the items before an error.
func (call *pathCall) collectArray(c *Call, output []byte) (jsonb.Document, error) {
	output = jsonb.Begin(output, jsonb.KindArray)
	err := call.Run(func(item jsonb.Document) error {
		output = append(output, item...)
		return c.reserveValue(len(output))
	})
	return jsonb.Finish(output, 0), call.filterError(err)
}

// findFirst evaluates the whole path, since a later item can fail.
func (call *pathCall) findFirst() (first jsonb.Document, count int, _ error) {
	err := call.Run(func(item jsonb.Document) error {
		if count++; count == 1 {
			first = item
		}
		return nil
	})
	return first, count, call.filterError(err)
}

func (t *table) addJSONPaths() {
	for patterns, compute := range map[string]func(*Call, *pathCall) (Value, error){
		"jsonb_path_exists jsonb_path_exists_tz jsonb_path_exists_opr": func(_ *Call, call *pathCall) (Value, error) {
			exists, err := call.Exists()
			if err != nil {
				return Value{}, call.filterError(err)
			}
			return newBool(exists)
		},
		"jsonb_path_match jsonb_path_match_tz jsonb_path_match_opr": func(_ *Call, call *pathCall) (Value, error) {
			switch first, count, err := call.findFirst(); {
			case err != nil || count == 1 && first.Kind() == jsonb.KindNull:
				return Value{}, err
			case count == 1 && (first.Kind() == jsonb.KindTrue || first.Kind() == jsonb.KindFalse):
				return newBool(first.Kind() == jsonb.KindTrue)
			}
			return Value{}, call.filterError(execution.DataError{Cause: query.NewSQLError(execution.SingletonRequired, "single boolean result is expected")})
		},
		"jsonb_path_query_first jsonb_path_query_first_tz": func(_ *Call, call *pathCall) (Value, error) {
			first, count, err := call.findFirst()
			if count == 0 {
				return Value{}, err
			}
			return query.NewTextBytes(first), err
		},
		"jsonb_path_query_array jsonb_path_query_array_tz": func(c *Call, call *pathCall) (Value, error) {
			array, err := call.collectArray(c, c.getBuffer())
			if err == nil {
				err = array.CheckDepth()
			}
			return c.returnFormatted(array, err)
		},
	} {
		for _, f := range t.matchFunctions(patterns) {
			f.Scalar = func(c *Call, a []Value) (Value, error) {
				call, err := readPathCall(c, f, a)
				if err != nil {
					return Value{}, err
				}
				return compute(c, &call)
			}
		}
	}
	listElements := t.matchFunctions("jsonb_array_elements")[0].OpenRows
	for _, f := range t.matchFunctions("jsonb_path_query jsonb_path_query_tz") {
		f.OpenRows = func(c *Call, a []Value) (RowSource, error) {
			call, err := readPathCall(c, f, a)
			if err != nil {
				return nil, err
			}
			array, err := call.collectArray(c, nil)
			if err != nil {
				return nil, err
			}
			return listElements(c, []Value{query.NewTextBytes(array)})
		}
	}
}
