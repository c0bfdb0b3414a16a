package builtin

import (
	"slices"
	"testing"
)

func TestTableNamesOnlyKnownTypes(t *testing.T) {
	for _, f := range ListFunctions() {
		if f.Result == nil || slices.Contains(f.ArgumentTypes, nil) {
			t.Errorf("function %s with OID %d has an unknown type", f.Name, f.OID)
		}
	}
	for _, operator := range ListOperators() {
		if operator.Function == nil {
			t.Errorf("operator %s with OID %d has no function", operator.Name, operator.OID)
		}
	}
}
