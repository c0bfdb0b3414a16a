package translate

import (
	"strconv"

	"quorate/internal/query"
	"quorate/internal/sql/function"
	"quorate/internal/sql/types"
)

// maxDerivedNumber keeps a statement below SQLite's limit on placeholders.
const maxDerivedNumber = 16000

// DerivedParameter is a placeholder after those of the client, whose value is the result of Call. Calling it
// before the statement runs costs less than a call from SQLite.
type DerivedParameter struct {
	// Call is not used for NULL, which yields NULL.
	Call func(arguments []query.Value) (query.Value, error)
	// Arguments lacks its first element, which is the value of the earlier parameter at SourceIndex.
	Arguments   []query.Value
	SourceIndex int
}

// callEagerly is callScalar for a call that may fail even if no row needs it. Only the first argument may vary.
func (t *translator) callEagerly(name string, resultKind types.Kind, arguments ...operand) operand {
	result := callScalar(name, resultKind, arguments...)
	if !t.isSQLiteClient || !arguments[0].isPlaceholder() {
		return result
	}
	number, found := t.derivedNumbers[result.sql]
	if !found {
		sourceNumber, err := strconv.Atoi(arguments[0].sql[1:])
		if number = len(t.parameters) + len(t.derivedParameters) + 1; err != nil || number > maxDerivedNumber {
			return result
		}
		derived := DerivedParameter{Call: function.Scalars[name].Call, Arguments: make([]query.Value, 1), SourceIndex: sourceNumber - 1}
		for _, argument := range arguments[1:] {
			derived.Arguments = append(derived.Arguments, *argument.constant)
		}
		if t.derivedNumbers == nil {
			t.derivedNumbers = map[string]int{}
		}
		t.derivedParameters, t.derivedNumbers[result.sql] = append(t.derivedParameters, derived), number
	}
	result.sql = "$" + strconv.Itoa(number)
	return result
}
