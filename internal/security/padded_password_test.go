package security

import (
	"strings"
	"testing"
)

func TestPaddingThatHMACIgnoresDoesNotMakeAPasswordStrong(t *testing.T) {
	if padded := "Freight2027" + strings.Repeat("\x00", 13); IsStrongPassword(padded) {
		t.Errorf("IsStrongPassword(%q) = true, which exempts the guess from the limit on logins", padded)
	}
}
