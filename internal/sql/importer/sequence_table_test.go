package importer

import (
	"strings"
	"testing"
)

func TestScriptCanUseTheSequenceTableWithoutAutoincrement(t *testing.T) {
	const script = "BEGIN; CREATE TABLE t (id INTEGER PRIMARY KEY); DELETE FROM sqlite_sequence; INSERT INTO sqlite_sequence VALUES('t',9); COMMIT;"
	if actual := queryImported(t, strings.NewReader(script), "SELECT name || seq FROM sqlite_sequence"); actual != "t9" {
		t.Errorf("sqlite_sequence holds %q, expected t9", actual)
	}
}
