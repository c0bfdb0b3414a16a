package builtin

import (
	"bytes"
	"slices"
	"testing"

	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// fuzzMemory refuses large values, which would only slow the search.
type fuzzMemory struct{}

func (fuzzMemory) ReserveHeap(int) error { return query.NewSQLError("54000", "the value is too large") }
func (fuzzMemory) ReleaseHeap(int)       {}

// listFuzzedFunctions returns the scalar functions with an argument of a variable length.
func listFuzzedFunctions() (functions []*Function) {
	for _, f := range getTable().functionsByOID {
		if f != nil && f.Scalar != nil && f.Volatility != Volatile && !f.NeedsTypes && f.Name != "crypt" && len(f.ArgumentTypes) <= 4 &&
			!slices.ContainsFunc(f.ArgumentTypes, func(t *types.Type) bool { return getSamples(t) == nil }) &&
			slices.ContainsFunc(f.ArgumentTypes, func(t *types.Type) bool { return t.Length < 0 && t != types.Numeric }) {
			functions = append(functions, f)
		}
	}
	return functions
}

// FuzzFunctions covers the parsers of regular expressions, templates, paths and the types. A call must fail with a SQLSTATE,
// or return a value that has a text format.
func FuzzFunctions(f *testing.F) {
	functions := listFuzzedFunctions()
	for index, function := range functions {
		for variant := range 3 {
			var texts [][]byte
			for position, argumentType := range function.ArgumentTypes {
				candidates := getArgumentSamples(function, position, argumentType)
				texts = append(texts, []byte(candidates[(index+7*variant+position)%len(candidates)]))
			}
			f.Add(uint16(index), bytes.Join(texts, []byte{0}))
		}
	}
	f.Fuzz(func(t *testing.T, index uint16, input []byte) {
		const maxPollCount = 20
		function, texts, pollCount := functions[int(index)%len(functions)], bytes.Split(input, []byte{0}), 0
		call := &Call{Environment: &Environment{Memory: fuzzMemory{}}, Poll: func() error {
			if pollCount++; pollCount > maxPollCount {
				return query.NewSQLError("57014", "the call is canceled")
			}
			return nil
		}}
		arguments := make([]Value, len(function.ArgumentTypes))
		for position, argumentType := range function.ArgumentTypes {
			var err error
			if arguments[position], err = argumentType.ParseText(&call.Context, texts[position%len(texts)]); err != nil {
				return
			}
		}
		result, err := function.Evaluate(call, arguments)
		if err == nil && !isNull(result) && function.Result.IsSupported() {
			var text []byte
			if text, err = function.Result.AppendText(&call.Context, nil, result); err == nil && types.CheckEncoding(text) != nil {
				t.Fatalf("%s of %q returns the invalid text %q", function, texts, text)
			}
		}
		if err != nil && query.GetClass(err) != query.ClassSQL {
			t.Fatalf("%s of %q: error %v has no SQLSTATE", function, texts, err)
		}
	})
}
