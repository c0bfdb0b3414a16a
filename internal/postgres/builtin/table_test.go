package builtin

import (
	"slices"
	"testing"
)

func TestHelperOIDsAreUnique(t *testing.T) {
	extensionFunctions := getTable().matchFunctions("uuid-ossp.uuid_nil pgcrypto.fips_mode")
	for _, f := range slices.Concat(helpers, extensionFunctions) {
		if FindFunction(f.OID) != f {
			t.Errorf("another function has replaced %s with OID %d", f.Name, f.OID)
		}
	}
}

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
