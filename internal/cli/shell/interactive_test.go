package shell

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quorate/internal/harness/require"
)

func TestCommitAfterSkippedInputRunsNothing(t *testing.T) {
	writeScript := func(script string) string {
		path := filepath.Join(t.TempDir(), "script.sql")
		require.NoError(t, os.WriteFile(path, []byte(script), 0o600))
		return ".read " + path
	}
	const failingPart = "DELETE FROM t;\n.unknown\nINSERT INTO t VALUES (2);\n"
	for _, entries := range [][]string{
		{writeScript("BEGIN;\n" + failingPart + "COMMIT;")},
		{"BEGIN;", writeScript(failingPart)},
		{"BEGIN; DELETE FROM t;", ".read missing.sql"},
		{"BEGIN; DELETE FROM t; BEGIN; INSERT INTO t VALUES (2);"},
		{"BEGIN; DELETE FROM t;", "-- comment\rINSERT INTO t VALUES (2);\nSELECT 1;"},
	} {
		database := newMemoryDatabase(t, "CREATE TABLE t(a); INSERT INTO t VALUES (1)")
		session, err := New(database, Options{Format: "csv", Output: io.Discard, Messages: io.Discard})
		require.NoError(t, err)
		session.isInteractive = true
		for _, entry := range append(entries, "COMMIT;") {
			err = session.runItems(t.Context(), new(inputBuffer).addText(entry, true))
		}
		if err == nil || session.transaction != nil {
			t.Errorf("%q: COMMIT = %v, expected an error that ends the transaction", entries, err)
		}
		database.expectOutput(t, "SELECT a FROM t", "a\n1\n")
	}
}

func TestOnlyATabWithoutFurtherInputCompletes(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	outputReader, outputWriter := io.Pipe()
	go copyKeepingPastedTabs(outputWriter, reader)
	defer writer.Close()
	_, err = writer.WriteString("id\tINTEGER, 'a\t\tb' fr\t")
	require.NoError(t, err)
	expected := strings.ReplaceAll("id\tINTEGER, 'a\t\tb' fr", "\t", tabPlaceholder) + "\t"
	actual := make([]byte, 64)
	byteCount, err := outputReader.Read(actual)
	if err != nil || string(actual[:byteCount]) != expected {
		t.Errorf("output %q, %v; expected %q", actual[:byteCount], err, expected)
	}
}

func TestTabInAStringIsText(t *testing.T) {
	for unfinishedText, line := range map[string]string{"": "SELECT 'it''s fr", "SELECT 'a\n": "fr"} {
		session := &Shell{database: newMemoryDatabase(t, ""), unfinishedText: unfinishedText}
		if head, completions, _ := session.completeWord(line, len(line)); head+strings.Join(completions, "") != line+tabPlaceholder {
			t.Errorf("%q: completions %q after %q, expected a tab", line, completions, head)
		}
	}
}

func TestDeferredForeignKeysEndAtCommit(t *testing.T) {
	newMemoryDatabase(t, `CREATE TABLE p(id INTEGER PRIMARY KEY); CREATE TABLE c(id REFERENCES p ON DELETE RESTRICT);
		INSERT INTO p VALUES (1); INSERT INTO c VALUES (1)`).expectError(t,
		"PRAGMA defer_foreign_keys = ON; BEGIN; SELECT 1; COMMIT;\nDELETE FROM p; INSERT INTO p VALUES (1)", "line 2: ")
}
