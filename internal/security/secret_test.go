package security

import (
	"os"
	"path/filepath"
	"testing"

	"quorate/internal/harness/require"
)

func TestPasswordDoesNotDependOnTheEditorThatSavedIt(t *testing.T) {
	const refused = ""
	for content, expected := range map[string]string{
		"pass word": "pass word", "\ufeffpass word\r\n": "pass word", "\n pass word \t\n  \n": "pass word",
		"\xff\xfep\x00\xe4\x00\r\x00\n\x00": "pä", "\xfe\xff\x00p\x00\xe4": "pä", "first \r\n\r\nsecond\r\n": "first\nsecond",
		" binary\x80\r\n \n": " binary\x80\r\n ",
		" \n":                refused, "p\x00w\x00": refused,
	} {
		path := filepath.Join(t.TempDir(), "password")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		if actual, err := ReadPasswordFile(path); actual != expected || (err != nil) != (expected == refused) {
			t.Errorf("content %q: password %q and error %v, expected %q", content, actual, err, expected)
		}
	}
}
