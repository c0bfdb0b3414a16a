package shell

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

const ratesSchema = `CREATE TABLE rates(id INTEGER UNIQUE, "city, ""zone""" TEXT, code TEXT NOT NULL DEFAULT 'none',
	price REAL, since DATE, active BOOLEAN, scan BLOB)`

func TestImportReadsTheFormsThatSpreadsheetsSave(t *testing.T) {
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("id\tcode\tprice\r\n1\t007\t1234.5\r\n")
	for content, arguments := range map[string]string{
		"id,code,price\n1,007,1234.5":                                 "rates",
		"\uFEFF Price ,ID,code,\r\n 1234.50 ,1.0,\"007\",\r\n,,,\r\n": "rates",
		"Rates \"2027\"\n\nsep=;\nid;code;price\n1;007;1.234,5\n":     "rates --decimal=comma",
		"id,code,price\n1,007,\"1,234.5\"\n":                          "rates --decimal point",
		"id, code, price\n1, \"007\", 1234.5":                         "rates",
		"id,remark,code,price\n1,new,007,1234.5":                      "rates --skip=Remark",
		utf16:                                                         "RATES",
	} {
		newMemoryDatabase(t, ratesSchema).expectOutput(t,
			buildImport(t, content, arguments)+"SELECT id, code, price FROM rates", "id,code,price\n1,007,1234.5\n")
	}
}

func TestImportReadsRawCSVOutput(t *testing.T) {
	const content = `id,"city, ""zone""",code,price,since,active,scan
9223372036854775807,"=a
'); DROP TABLE rates; --","",-0.1,2027-01-08,1,\x00ff
,,x,,,,
,"",x,,,,
` + ",\"a\r\nb\"\"\nc\",\"\r\n\",,,,\n"
	// The unary plus hides the declared types, by which database/sql would convert the values.
	const export = `SELECT id, "city, ""zone""", code, price, +since AS since, +active AS active, scan FROM rates`
	newMemoryDatabase(t, ratesSchema).expectOutput(t, buildImport(t, content, "rates")+export, content)
}

func TestImportRefusesAmbiguousOrMalformedFileBeforeWriting(t *testing.T) {
	database := newMemoryDatabase(t, ratesSchema)
	for content, expected := range map[string]string{
		"id;price\n1;2\n2;12,5":    `line 3, column price: "12,5" is not a number`,
		"id;price\n1;1.234":        "ambiguous",
		"id\n1.000":                "ambiguous",
		"id\n1.23457E+11":          "not a 64-bit integer",
		"id\n9223372036854775808":  "not a 64-bit integer",
		"price\nNaN":               "not a number",
		"since\n01/02/2027":        "YYYY-MM-DD",
		"active\nmaybe":            "not true",
		"scan\ncafe":               "not a BLOB",
		"id,price\n1":              "none for column price",
		"id,price\n1,12,5":         `field 3, "5", has no column`,
		"id,cost\n1,2":             "found no header",
		"id\r1\r":                  "CR alone",
		"id,id\n1,2":               "found no header",
		"":                         "found no header",
		"id,code\n1,\"open\n2,b\n": "line 2",
		"code\nK\xf6ln":            "invalid UTF-8",
		"price\n" + strings.Repeat("1\n", loadBatchBytes/20) + "x": "not a number",
	} {
		database.expectError(t, buildImport(t, content, "rates"), expected)
	}
	database.expectError(t, buildImport(t, "price\n1.5", "rates --decimal=comma"), "not a number")
	database.expectError(t, buildImport(t, "id\n1", "missing"), "no such table")
	database.expectOutput(t, "SELECT id FROM rates", "id\n")
}

func TestImportStoresTypedValuesInTheirCanonicalForm(t *testing.T) {
	for _, test := range []struct{ declaredType, field, expected, expectedError string }{
		{"TIMESTAMPTZ", "2027-01-08T10:00:00+02:00", "2027-01-08 08:00:00", ""},
		{"TIMESTAMP", "2027-01-08T10:00:00.50Z", "2027-01-08 10:00:00.5", ""},
		{"DATETIME", "2027-01-08 23:30-01", "2027-01-09 00:30:00", ""},
		{"DATETIME", "2027-01-08", "2027-01-08 00:00:00", ""},
		{"DATETIME", "2027-01-08 at noon", "", "is not a time"},
		{"DATE", "2027-01-08 00:00:00", "2027-01-08", ""},
		{"DATE", "2027-01-08 10:00:00", "", "time of day"},
		{"DATE", "2027-01-08 24:00", "", "time of day"},
		{"DATE", "2016-12-31 23:59:60", "", "time of day"},
		{"DATE", "2016-12-31 23:59:59.9999999", "", "time of day"},
		{"DATE", "2016-12-31 23:00-01", "", "time of day"},
		{"DATE", "2016-12-31T00:00:00Z", "2016-12-31", ""},
		{"DATE", "2016-12-31 01:00+01", "2016-12-31", ""},
		{"TIMESTAMP", "2016-12-31 23:59:60", "2017-01-01 00:00:00", ""},
		{"TIME", "23:59:60", "", "does not fit"},
		{"TIME", "09:05", "09:05:00", ""},
		{"NUMERIC(5,2)", "1.2351", "", "--round"},
		{"NUMERIC(5,2)", "1.2300", "1.23", ""},
		{"NUMERIC(5,2)", "1.00000000000000000001", "", "--round"},
		{"TIMESTAMP(0)", "2027-01-08 10:00:00.5", "", "--round"},
		{"TIMESTAMP", "2027-01-08 10:00:00.1234567", "", "--round"},
		{"TIMESTAMP", "2027-01-08 10:00:00.1234560+00", "2027-01-08 10:00:00.123456", ""},
		{"TIME(1)", "10:00:00.25", "", "--round"},
		{"REAL", "9007199254740993", "", "--round"},
		{"VARCHAR(3)", "abc  ", "", "--round"},
		{"NUMERIC(5,2)", "1234", "", "does not fit"},
		{"SMALLINT", "40000", "", "does not fit"},
		{"VARCHAR(3)", " 07", " 07", ""},
		{"VARCHAR(3)", "Oslo", "", "does not fit"},
		{"UUID", "A0EEBC999C0B4EF8BB6D6BB9BD380A11", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", ""},
		{"JSONB", "[ 1 ]", "[1]", ""},
		{"JSON", "{", "", "does not fit"},
		{"BYTEA", `\xcafe`, `\xcafe`, ""},
		{"BYTEA", "x'cafe'", `\xcafe`, ""},
		{"BOOLEAN", "Yes", "1", ""},
	} {
		database := newMemoryDatabase(t, "CREATE TABLE t(a "+test.declaredType+")")
		script := buildImport(t, "a\n"+test.field, "t") + "SELECT +a AS a FROM t"
		if test.expectedError != "" {
			database.expectError(t, script, test.expectedError)
		} else {
			database.expectOutput(t, script, "a\n"+test.expected+"\n")
		}
	}
}

func TestImportRoundsOnRequest(t *testing.T) {
	newMemoryDatabase(t, "CREATE TABLE t(a NUMERIC(5,2))").expectOutput(t, buildImport(t, "a\n1.2351", "t --round")+"SELECT a FROM t", "a\n1.24\n")
}

// formatLargeRows returns a CSV file with rowCount rows of 1 MiB.
func formatLargeRows(rowCount int) string {
	content := "id,code\n"
	for id := range rowCount {
		content += fmt.Sprintf("%d,%s\n", id, strings.Repeat("x", 1<<20))
	}
	return content
}

func TestImportIsAtomicWithinAndBeyondOneRequest(t *testing.T) {
	const countSQL = "SELECT count(*) AS n, (SELECT count(*) FROM sqlite_schema WHERE type = 'table') AS tables FROM rates"
	for _, rowCount := range []int{3, 11} {
		database, content := newMemoryDatabase(t, ratesSchema), formatLargeRows(rowCount)
		database.expectError(t, buildImport(t, content+"1,duplicate", "rates"), "UNIQUE")
		database.expectOutput(t, countSQL, "n,tables\n0,1\n")
		database.expectOutput(t, buildImport(t, content, "rates")+countSQL, fmt.Sprintf("n,tables\n%d,1\n", rowCount))
	}
}

func TestFailedBatchedImportReportsItsCommittedRows(t *testing.T) {
	database := newMemoryDatabase(t, ratesSchema)
	database.expectError(t, buildImport(t, formatLargeRows(3)+"1,duplicate", "rates --batched"), "(rows committed: 2): line 5: ")
	database.expectOutput(t, "SELECT id FROM rates", "id\n0\n1\n")
}

func FuzzRowsMatchTheHeader(f *testing.F) {
	f.Add("title\na;;b;c\n1.234,5;;x'00';2027-01-08\n")
	f.Fuzz(func(t *testing.T, content string) {
		job := importer{
			converter: fieldConverter{decimalStyle: "comma"},
			columns:   []importColumn{{name: "a", kind: columnNumber}, {name: "b", kind: columnBlob}, {name: "c", kind: columnDate}},
		}
		_ = job.readRows(strings.NewReader(content), func(row []any, _ int) error {
			if len(row) != strings.Count(job.placeholders, "?") {
				t.Fatalf("parameters %v do not match %s", row, job.placeholders)
			}
			return nil
		})
	})
}
