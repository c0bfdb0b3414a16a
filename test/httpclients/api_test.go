package httpclients

import (
	"bytes"
	"io"
	"net/http"
	"net/url"
	"reflect"
	"strings"
	"testing"

	"quorate/client"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

// fetchBody sends GET if body is empty, and POST otherwise. It requires status 200.
func fetchBody(t *testing.T, address, body, idempotencyKey string) string {
	t.Helper()
	request, err := http.NewRequestWithContext(clustertest.NewContext(t), http.MethodPost, address, strings.NewReader(body))
	require.NoError(t, err)
	if body == "" {
		request.Method = http.MethodGet
	}
	request.Header = http.Header{"Content-Type": {"text/plain"}, "Idempotency-Key": {idempotencyKey}}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatalf("%s: status %s, body %.500s, error %v", address, response.Status, content, err)
	}
	return string(content)
}

func testDataAPI(t *testing.T, cluster *localcluster.Cluster) {
	_, follower := findLeaderAndFollower(t, cluster)
	const countPath = "/db/query?q=SELECT+count(*)+FROM+bills"
	const duplicate = `{"error":"UNIQUE constraint failed: bills.id"}`
	for _, step := range []struct{ path, body, idempotencyKey, expected string }{
		{
			"/db/execute",
			"\uFEFF-- Schema\r\nCREATE TABLE bills (id INTEGER PRIMARY KEY, total BIGINT, scan BLOB, due DATETIME, paid BOOLEAN);\r\nCREATE TABLE lines (bill REFERENCES bills);\r\n",
			"",
			`{"results":[{}]}`,
		},
		{
			"/db/request", `["DELETE FROM lines", ["INSERT INTO bills VALUES (41, ?, ?, ?, ?)", 9007199254740993, [202,254], "2027-03-09 08:30:00.250", true], ["SELECT * FROM bills WHERE id = :id", {"id": 41}]]`, "",
			`{"results":[{},{"last_insert_id":41,"rows_affected":1},{"columns":["id","total","scan","due","paid"],"types":["integer","bigint","blob","datetime","boolean"],"values":[[41,9007199254740993,"yv4=","2027-03-09T08:30:00.25Z",true]]}]}`,
		},
		{
			"/db/execute?transaction&errors=v1",
			`["INSERT INTO bills (id) VALUES (42)", "INSERT INTO bills (id) VALUES (41)", "DELETE FROM bills"]`,
			"",
			`[{"last_insert_id":42,"rows_affected":1},` + duplicate + `]`,
		},
		{countPath, "", "", `"values":[[1]]`},
		{
			"/db/execute?errors=v1",
			`["INSERT INTO bills (id) VALUES (41)", "INSERT INTO bills (id) VALUES (42)"]`,
			"",
			`[` + duplicate + `,{"last_insert_id":42,"rows_affected":1}]`,
		},
		{
			"/db/execute",
			"INSERT INTO bills DEFAULT VALUES RETURNING id",
			"bill-7",
			`[{"columns":["id"],"types":["integer"],"values":[[43]]}]`,
		},
		{
			"/db/execute",
			"INSERT INTO bills DEFAULT VALUES RETURNING id",
			"bill-7",
			`[{"columns":["id"],"types":["integer"],"values":[[43]]}]`,
		},
		{"/db/query?q=DELETE+FROM+bills", "", "", `[{"error":`},
		{countPath, "", "", `"values":[[3]]`},
		{"/db/execute", "INSERT INTO lines VALUES (7)", "", `"sqlite":{"code":19,"extended_code":787}`},
		{"/db/execute?queue&errors=v1", "DELETE FROM rates", "", `],"error":"no such table: rates","sequence_number":`},
		{
			"/db/query?associative",
			`[["SELECT typeof(?) AS a, typeof(?) AS b, typeof(?) AS c, (VALUES (\"text\")) AS d", "x'cafe'", [], ""]]`,
			"",
			`"rows":[{"a":"text","b":"blob","c":"text","d":"text"}]`,
		},
		{"/db/query", `SELECT "totl" FROM bills`, "", `"error":"no such column: totl (double quotes`},
		{"/db/query?q=PRAGMA+table_info(lines)", "", "", `"values":[[0,"bill","",0,null,0]]`},
		{"/db/query?qualify_columns&q=SELECT+*+FROM+lines", "", "", `[{"columns":["lines.bill"],"types":[""]}]`},
		{"/db/query", `[["SELECT ?, ?", 1]]`, "", `[{"error":`},
	} {
		if actual := fetchBody(t, follower.URL()+step.path, step.body, step.idempotencyKey); !strings.Contains(actual, step.expected) {
			t.Errorf("%s %s:\nactual   %s\nexpected %s", step.path, step.body, actual, step.expected)
		}
	}
}

// db_timeout includes the waits for a quorum and for a forwarded result, which end with status 503.
// Only a timeout during local execution is a statement's error with status 200.
func testStatementTimeout(t *testing.T, cluster *localcluster.Cluster) {
	const expected = `"class":"canceled"`
	leader, follower := findLeaderAndFollower(t, cluster)
	path := "/db/query?q=" + url.QueryEscape("WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i FROM n) SELECT max(i) FROM n")
	if actual := fetchBody(t, leader.URL()+path+"&db_timeout=1s", "", ""); !strings.Contains(actual, expected) {
		t.Errorf("the leader returned %s, expected %s", actual, expected)
	}
	response, err := (&http.Client{Timeout: clustertest.Timeout}).Get(follower.URL() + path + "&db_timeout=50ms")
	require.NoError(t, err)
	defer response.Body.Close()
	hasExpectedStatus := response.StatusCode == http.StatusOK || response.StatusCode == http.StatusServiceUnavailable
	if actual, err := io.ReadAll(response.Body); err != nil || !hasExpectedStatus || !strings.Contains(string(actual), expected) {
		t.Errorf("the follower returned %s and %s with error %v, expected 200 or 503 and %s", response.Status, actual, err, expected)
	}
}

const archiveScript = `
CREATE TABLE "arch""ive" (id INTEGER PRIMARY KEY AUTOINCREMENT, value, parent REFERENCES tariffs, size AS (length(value)));
CREATE TABLE tariffs (code TEXT PRIMARY KEY, uses INTEGER) WITHOUT ROWID;
CREATE INDEX archive_by_value ON "arch""ive" (value) -- for lookups
;
CREATE VIEW archive_sizes AS SELECT size FROM "arch""ive";
CREATE TRIGGER count_uses AFTER INSERT ON "arch""ive" BEGIN UPDATE tariffs SET uses = uses + 1; END;
INSERT INTO tariffs VALUES ('a', 0);
INSERT INTO "arch""ive" (value, parent) SELECT column1, 'a' FROM (VALUES (NULL), (0.1), (2.0), (-9e999), (5e-324), (1.7976931348623157e308),
  (-9223372036854775808), (x''), ('it''s;' || char(13, 10, 0, 65)), (CAST(x'ff' AS TEXT)), ('deleted'));
DELETE FROM "arch""ive" WHERE value = 'deleted';`

func testBackupAndLoad(t *testing.T, cluster *localcluster.Cluster) {
	ctx, database := clustertest.NewContext(t), clustertest.NewClient(t, cluster)
	_, follower := findLeaderAndFollower(t, cluster)
	readContent := func() []client.Result {
		response, err := database.Run(ctx, client.Request{Statements: []client.Statement{
			{SQL: `SELECT * FROM "arch""ive"`}, {SQL: "SELECT * FROM tariffs"}, {SQL: "SELECT * FROM sqlite_sequence"},
			{SQL: "SELECT type, name FROM sqlite_schema ORDER BY name"},
		}})
		require.NoError(t, err)
		return response.Results
	}
	if body := fetchBody(t, follower.URL()+"/db/load", archiveScript, ""); !strings.Contains(body, `"rows_affected":1}]`) {
		t.Fatalf("loading the script returned %s", body)
	}
	expected, dump := readContent(), fetchBody(t, follower.URL()+"/db/backup?fmt=sql", "", "")
	const expectedTableDump = `PRAGMA foreign_keys=OFF;
BEGIN TRANSACTION;
CREATE TABLE tariffs (code TEXT PRIMARY KEY, uses INTEGER) WITHOUT ROWID;
INSERT INTO "tariffs" VALUES('a',11);
CREATE TABLE quorate_create_sequence (id INTEGER PRIMARY KEY AUTOINCREMENT);
DROP TABLE quorate_create_sequence;
DELETE FROM "sqlite_sequence" WHERE name IN ('tariffs');
COMMIT;
`
	if actual := fetchBody(t, follower.URL()+"/db/backup?fmt=sql&tables=Tariffs", "", ""); actual != expectedTableDump {
		t.Errorf("the dump of one table is %q, expected %q", actual, expectedTableDump)
	}
	var image bytes.Buffer
	_, err := database.Backup(ctx, &image, nil)
	require.NoError(t, err)
	expectClass(t, database.Restore(ctx, bytes.NewReader(image.Bytes()), false), client.ClassInvalid)
	for format, restore := range map[string]func(){
		"SQLite file": func() { require.NoError(t, database.Restore(ctx, &image, true)) },
		"SQL script":  func() { fetchBody(t, follower.URL()+"/db/load?overwrite", dump, "") },
	} {
		_, err := database.Execute(ctx, `DROP TABLE "arch""ive"`)
		require.NoError(t, err)
		restore()
		if actual := readContent(); !reflect.DeepEqual(actual, expected) {
			t.Errorf("restored %v from the %s, expected %v", actual, format, expected)
		}
	}
}
