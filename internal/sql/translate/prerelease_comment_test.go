package translate

import (
	"regexp"
	"strings"
	"testing"

	"quorate/internal/harness/require"
)

func TestClusterVersion4IgnoresAnInferredComment(t *testing.T) {
	version4Pattern := regexp.MustCompile(`/\* quorate columns 1:((?: \d+:#?\d+:[a-z]+:[a-z0-9(),]*)*) \*/`)
	index, err := indexDefinition("CREATE VIEW w AS /* quorate column types 1: stored integer */ SELECT i AS `i` FROM t", catalog)
	require.NoError(t, err)
	comment := inferColumnComment(index, true)
	if !strings.Contains(comment, string(propertyRepresentation)) || findDependencyComment(" "+comment) == nil || version4Pattern.MatchString(comment) {
		t.Fatalf("comment = %q, expected one with property %q that only this release parses", comment, propertyRepresentation)
	}
}
