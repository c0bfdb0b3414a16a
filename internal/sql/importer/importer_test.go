package importer

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding/unicode"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/sql/sqlite"
)

const sampleScript = `PRAGMA foreign_keys=OFF;
BEGIN TRANSACTION;
CREATE TABLE port (name TEXT UNIQUE, size AS (length(name)));
CREATE TABLE visit (id INTEGER PRIMARY KEY AUTOINCREMENT, port REFERENCES port (name));
CREATE TABLE code (value PRIMARY KEY) WITHOUT ROWID;
CREATE VIRTUAL TABLE search USING fts5(body);
INSERT INTO visit VALUES (4, 'Köln; west'), (9, NULL);
INSERT INTO port (rowid, name) VALUES (7, 'Köln; west');
INSERT INTO code VALUES (x'00ff');
INSERT INTO search VALUES ('dry cargo');
DELETE FROM visit WHERE id = 9;
CREATE TRIGGER first_visit AFTER INSERT ON port BEGIN INSERT INTO visit (port) VALUES (new.name); END;
CREATE VIEW summary AS SELECT concat_ws(',', port.rowid, name, size, (SELECT count(*) FROM visit), (SELECT seq FROM sqlite_sequence),
	(SELECT hex(value) FROM code), (SELECT body FROM search('cargo')), (SELECT user_version FROM pragma_user_version)) FROM port;
PRAGMA user_version = 5;
COMMIT;
`

func continueImport() *query.Error { return nil }

// buildSampleFile runs sampleScript in a file whose format is set by pragmas.
func buildSampleFile(t testing.TB, pragmas string) []byte {
	directory := t.TempDir()
	file, journal := sqlite.NewTemporaryFile(directory), sqlite.NewTemporaryFile(directory)
	defer file.Reset()
	defer journal.Reset()
	conn, err := sqlite.Open(sqlite.Config{
		Host: &importJob{isTrusted: true, poll: continueImport}, Database: file, Journal: journal, MaxMemoryBytes: 1 << 26,
	})
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.Execute(pragmas+";"+sampleScript))
	content, err := io.ReadAll(io.NewSectionReader(file, 0, file.Size()))
	require.NoError(t, err)
	return content
}

// queryImported imports source and returns the text that sql selects.
func queryImported(t *testing.T, source io.Reader, sql string) (result string) {
	file, err := Import(source, t.TempDir(), continueImport)
	require.NoError(t, err)
	defer file.Reset()
	conn, err := sqlite.Open(sqlite.Config{Host: &importJob{poll: continueImport}, Database: file, MaxMemoryBytes: 1 << 26})
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.ForEachRow(sql, func(row []query.Value) error {
		result = string(row[0].Bytes())
		return nil
	}))
	return result
}

func TestEveryFormatIsConvertedWithItsContent(t *testing.T) {
	walFile := buildSampleFile(t, "")
	walFile[formatVersionOffset], walFile[formatVersionOffset+1] = formatVersionWAL, formatVersionWAL
	utf16Script, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes([]byte(sampleScript))
	require.NoError(t, err)
	for name, source := range map[string][]byte{
		"script in UTF-16":    utf16Script,
		"native":              buildSampleFile(t, ""),
		"WAL":                 walFile,
		"small pages":         buildSampleFile(t, "PRAGMA page_size = 512"),
		"largest pages":       buildSampleFile(t, "PRAGMA page_size = 65536"),
		"auto_vacuum":         buildSampleFile(t, "PRAGMA auto_vacuum = FULL"),
		"UTF-16":              buildSampleFile(t, "PRAGMA encoding = 'UTF-16be'; PRAGMA page_size = 1024"),
		"script from Windows": []byte("\ufeff" + strings.ReplaceAll(sampleScript, "\n", "\r\n")),
		"script with PRAGMAs": []byte("PRAGMA page_size = 512; PRAGMA encoding = 'UTF-16'; PRAGMA auto_vacuum = 1; PRAGMA journal_mode = WAL;" + sampleScript + "VACUUM"),
	} {
		t.Run(name, func(t *testing.T) {
			const expected = "7,Köln; west,10,1,9,00FF,dry cargo,5 4096 UTF-8 0 delete"
			actual := queryImported(t, bytes.NewReader(source),
				`SELECT concat_ws(' ', (SELECT * FROM summary), page_size, encoding, auto_vacuum, journal_mode)
				FROM pragma_page_size, pragma_encoding, pragma_auto_vacuum, pragma_journal_mode`)
			if actual != expected {
				t.Fatalf("content = %q, expected %q", actual, expected)
			}
		})
	}
}

func TestStatementsMayStraddleChunks(t *testing.T) {
	const statements = "CREATE TABLE t (a); /* ; */ CREATE TRIGGER g AFTER INSERT ON t BEGIN SELECT 1; END; INSERT INTO t VALUES ('x;'), ('y');"
	for boundary := 0; boundary < len(statements); boundary += 3 {
		script := "--" + strings.Repeat("-", scriptChunkBytes-boundary-3) + "\n" + statements
		if actual := queryImported(t, strings.NewReader(script), "SELECT group_concat(a) FROM t"); actual != "x;,y" {
			t.Fatalf("boundary %d: content = %q, expected \"x;,y\"", boundary, actual)
		}
	}
}

func TestInvalidInputIsRefused(t *testing.T) {
	directory := t.TempDir()
	outsidePath := filepath.Join(directory, "outside.db")
	file := buildSampleFile(t, "")
	for _, test := range []struct {
		source   io.Reader
		expected string
	}{
		{strings.NewReader(" -- no statement"), "empty"},
		{strings.NewReader("PRAGMA foreign_keys=OFF;\nBEGIN TRANSACTION;\nCOMMIT;\n"), "creates no table"},
		{strings.NewReader("\x1f\x8b\x08\x00"), "neither a SQLite file"},
		{strings.NewReader("CREATE TABLE t (a);\nINSERT INTO u VALUES (1);"), `statement 2 ("INSERT INTO u VALUES (1)"): no such table: u`},
		{strings.NewReader(strings.TrimSuffix(sampleScript, "COMMIT;\n")), "truncated"},
		{strings.NewReader("BEGIN; CREATE TABLE t (a); ROLLBACK; -- due to errors"), "ROLLBACK"},
		{strings.NewReader("CREATE TABLE t (a); BEGIN; INSERT INTO t VALUES (1); ROLLBACK TRANSACTION"), "ROLLBACK"},
		{strings.NewReader("CREATE TABLE t(x);\r-- rows\rINSERT INTO t VALUES(1);\r"), "CR alone"},
		{strings.NewReader("-- schema\rCREATE TABLE t(x);\r"), "CR alone"},
		{strings.NewReader("CREATE TABLE t(x);\n-- rows\rINSERT INTO t VALUES(1);\nINSERT INTO t VALUES(2);\n"), "CR alone"},
		{strings.NewReader("CREATE TABLE t(x);\n/* rows\nINSERT INTO t VALUES(1);\n"), "/* comment"},
		{strings.NewReader("ATTACH '" + outsidePath + "' AS outside"), "not authorized"},
		{strings.NewReader("ATTACH '' || '" + outsidePath + "' AS outside"), "unable to open"},
		{strings.NewReader("VACUUM INTO '" + outsidePath + "'"), "authoriz"},
		{io.MultiReader(strings.NewReader(sampleScript), iotest.ErrReader(io.ErrUnexpectedEOF)), "unexpected EOF"},
		{bytes.NewReader(file[:50]), "header"},
		{bytes.NewReader(file[:len(file)-1]), "truncated"},
		{bytes.NewReader(file[:len(file)-4096]), "malformed"},
		{bytes.NewReader(bytes.Replace(file, []byte("west"), []byte("east"), 1)), "integrity check"},
	} {
		if _, err := Import(test.source, directory, continueImport); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error = %v, expected one that contains %q", err, test.expected)
		}
	}
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Fatalf("directory has entries %v (error %v), expected none", entries, err)
	}
}

// The script changes the definitions after the rows are indexed, as a change of SQLite's arithmetic does.
func TestIndexesThatAnotherVersionOfSQLiteComputedAreRebuilt(t *testing.T) {
	const script = `CREATE TABLE t (a, b AS (a + 100)); INSERT INTO t VALUES (1);
		CREATE INDEX by_expression ON t (a + 100); CREATE INDEX by_column ON t (b); CREATE INDEX partial ON t (a) WHERE a + 100 > 150;
		PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, '100', '200')`
	const sql = "SELECT 'found' FROM t INDEXED BY by_expression WHERE a + 200 = 201"
	if actual := queryImported(t, strings.NewReader(script), sql); actual != "found" {
		t.Fatalf("the index returned %q, expected the row", actual)
	}
}

func FuzzImport(f *testing.F) {
	f.Add([]byte(sampleScript))
	f.Add(buildSampleFile(f, "PRAGMA page_size = 512"))
	f.Add(buildSampleFile(f, "PRAGMA page_size = 512; PRAGMA encoding = 'UTF-16'"))
	directory := f.TempDir()
	f.Fuzz(func(t *testing.T, source []byte) {
		pollCount := 0
		file, err := Import(bytes.NewReader(source), directory, func() *query.Error {
			if pollCount++; pollCount > 2000 {
				return query.NewError(query.ClassCanceled, "canceled")
			}
			return nil
		})
		if _, isQueryError := errors.AsType[*query.Error](err); isQueryError {
			return
		}
		defer file.Reset()
		if file.Size()%4096 != 0 {
			t.Fatalf("imported file has %d bytes, expected whole pages", file.Size())
		}
	})
}
