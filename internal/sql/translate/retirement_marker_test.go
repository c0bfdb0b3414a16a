package translate

import (
	"strings"
	"testing"
)

func TestDeleteRetiresKeysAlthoughItsTargetHasNone(t *testing.T) {
	if result, err := translateText("DELETE FROM t", 0); err != nil || !strings.Contains(result.SQL, RetiresKeysMarker) {
		t.Fatalf("SQL %q with error %v, expected the marker %q", result.SQL, err, RetiresKeysMarker)
	}
}
