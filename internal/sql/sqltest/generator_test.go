package sqltest

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// In a template, {a|b} stands for one of its alternatives and #9 for a number below 9. $t is the table, $s any
// table, and $g and $body are expressions of the key k. A line is one statement.
//
// Each table has the columns k, which is unique, g, n and body. No result depends on the order in which a
// statement visits rows, or on a generated rowid, because SQLite and Quorate may choose those differently.
var (
	generatedTables = []string{"t0", "t1"}
	// keyTemplates holds the constraint of k, that of the table, and the table's option.
	keyTemplates = [][3]string{
		{"PRIMARY KEY {|AUTOINCREMENT|DESC}", "", ""},
		{"UNIQUE", "{|, PRIMARY KEY (g DESC, k)}", ""},
		{"", ", PRIMARY KEY (k {ASC|DESC})", "WITHOUT ROWID"},
		{"UNIQUE", ", PRIMARY KEY (g {|COLLATE NOCASE} {ASC|DESC}, k {ASC|DESC})", "WITHOUT ROWID"},
		{"UNIQUE", ", PRIMARY KEY (k {ASC|DESC}, g {|COLLATE RTRIM} {ASC|DESC})", "WITHOUT ROWID"},
	}
	optionalColumns = []string{"doubled INT AS (n * 2)", "size INT AS (length(body)) STORED", "ratio REAL DEFAULT 3", "padding BLOB DEFAULT x'00ff'"}
	// dependentTemplates holds a definition, and the actions of the triggers that add and remove a row.
	dependentTemplates = [][3]string{
		{
			"CREATE VIRTUAL TABLE $t_text USING fts5(body {|, prefix = 2|, detail = none|, content = '', contentless_delete = 1})",
			"INSERT INTO $t_text (rowid, body) VALUES (new.k, new.body)", "DELETE FROM $t_text WHERE rowid = old.k",
		},
		{
			"CREATE VIRTUAL TABLE $t_external USING fts5(body, content = $t, content_rowid = k)",
			"INSERT INTO $t_external (rowid, body) VALUES (new.k, new.body)",
			"INSERT INTO $t_external ($t_external, rowid, body) VALUES ('delete', old.k, old.body)",
		},
		{
			"CREATE VIRTUAL TABLE $t_boxes USING {rtree|rtree_i32}(id, low, high)",
			"INSERT INTO $t_boxes VALUES (new.k, new.n, new.n + 5)", "DELETE FROM $t_boxes WHERE id = old.k",
		},
		{
			"CREATE TABLE $t_mirror (body TEXT, k INT PRIMARY KEY) WITHOUT ROWID",
			"INSERT INTO $t_mirror VALUES (new.body, new.k)", "DELETE FROM $t_mirror WHERE k = old.k",
		},
	}
	shortTemplates = []string{
		"INSERT INTO $t (k, g, n, body) SELECT k, $g, #100, $body FROM (SELECT #3000 AS k) WHERE true ON CONFLICT DO UPDATE SET body = excluded.body",
		"UPDATE $t SET n = n + 1, body = $body WHERE k = #50 * 37 RETURNING n",
		"UPDATE $t SET g = {upper(g)|$g}, k = k + {0|3000} WHERE k = #50 * 37",
		"DELETE FROM $t WHERE k IN (#50 * 37, #2000)",
		"REPLACE INTO notes (rowid, body) VALUES (#20, 'w#9 w#9')",
		"REPLACE INTO notes (rowid, body) VALUES (#20, 'w#9 w#9')\nREPLACE INTO areas VALUES (#20, #9, 9)",
		"DELETE FROM {notes|areas} WHERE rowid = #20",
		"INSERT INTO notes (notes) VALUES ('{optimize|rebuild|integrity-check}')",
		"INSERT INTO notes (notes, rank) VALUES ({'automerge', #8|'secure-delete', #2})",
		"UPDATE OR {IGNORE|ABORT} $t SET k = #2000 WHERE k = #50 * 37",
		"DROP {TABLE IF EXISTS temp.$t|INDEX IF EXISTS temp.$t_index#3|TABLE IF EXISTS missing.$t|INDEX IF EXISTS main.$t_INDEX#3}",
		"PRAGMA user_version = #100",
		"INSERT INTO $t (k, g, n) VALUES (-1 - #100, '', 1), (-200, '', -1)",
	}
	batchableTemplates = []string{
		"UPDATE $t SET n = (n * 7 + k) % 1000 {|WHERE k % 3 = #3|WHERE n < #100|WHERE g > 'b'}",
		"UPDATE $t SET body = $body WHERE k % 4 = #4",
		"DELETE FROM $t WHERE {k % 5 = #5|g = 'c'|k > 1000 + #1000}",
	}
	longTemplates = append([]string{
		fillTemplate,
		"DELETE FROM $t\n" + fillTemplate,
		"UPDATE $t SET g = $g WHERE k % 2 = #2",
		"UPDATE $t SET n = iif(k = #2000, -1, n + 1)",
		"SAVEPOINT s\n{DELETE FROM $t WHERE k % 2|REINDEX $t|DROP INDEX IF EXISTS $t_index#3}\nROLLBACK TO s\nRELEASE s",
		indexTemplate, indexTemplate, indexTemplate,
		"DROP INDEX IF EXISTS $t_index#3",
		"REINDEX {|$t}", "ANALYZE {|$t}",
		"ALTER TABLE $t ADD COLUMN added#3 {INT NOT NULL DEFAULT 7|REAL DEFAULT 2|TEXT DEFAULT 5 CHECK (1)|INT DEFAULT 'x'|INT CHECK (k < #4000)|INT AS (n + k)}",
		"ALTER TABLE $t DROP COLUMN {added#3|padding|size}",
		"ALTER TABLE $t RENAME TO renamed\nALTER TABLE renamed RENAME TO $t",
		"DROP TABLE IF EXISTS copy\nCREATE TABLE copy AS SELECT k, n, body FROM $t",
		"CREATE TABLE IF NOT EXISTS $t_pairs (k INT PRIMARY KEY, body TEXT) {|WITHOUT ROWID}\nREPLACE INTO $t_pairs SELECT k, body FROM $t WHERE k % 2 = #2",
		"DELETE FROM $t_pairs\nINSERT INTO $t_pairs SELECT * FROM $s_pairs",
		"DROP TABLE IF EXISTS {$t_child|$t_pairs|'COPY'}",
		"ALTER TABLE $t RENAME n TO renamed\n" + indexTemplate + "\nALTER TABLE $t RENAME renamed TO n",
		"REPLACE INTO notes (rowid, body) SELECT k, body FROM $t WHERE k % 3 = #3",
		"REPLACE INTO areas SELECT k, n, n + k * k FROM $t WHERE k % 3 = #3",
	}, batchableTemplates...)
	fileTemplates = []string{
		"", "", "PRAGMA auto_vacuum = {FULL|INCREMENTAL};",
		"PRAGMA page_size = {1024|4096|8192|65536}; PRAGMA encoding = '{UTF-8|UTF-8|UTF-16le|UTF-16be}';",
	}
	queryTemplates = []string{
		"SELECT count(*), sum(n), sum(length(body)), max(k) FROM $s {|WHERE n > #100|WHERE g = 'b'}",
		"SELECT count(*), sum(rowid) FROM {notes|notes|$s_text|$s_external}('w#9')",
		"SELECT count(*), sum(id) FROM {areas|$s_boxes} WHERE low < #100",
	}
)

const (
	sharedSchema = `CREATE VIRTUAL TABLE notes USING fts5(body); CREATE VIRTUAL TABLE terms USING fts5vocab(notes, row);
		CREATE VIRTUAL TABLE areas USING rtree(id, low, high);`
	fillTemplate = "INSERT INTO $t (k, g, n, body) SELECT k, $g, k % 100, $body FROM (SELECT value AS k FROM generate_series(1, 1200 + #800)) " +
		"WHERE true ON CONFLICT DO NOTHING"
	indexTemplate = "CREATE {|||UNIQUE} INDEX IF NOT EXISTS $t_index#3 ON $t ({n|body|g COLLATE NOCASE|doubled|ratio|added0|n + k} {ASC|DESC} {|, k|, body, k DESC}){|| WHERE n > #50}"
	// Every 37th row has overflow pages, also in its key.
	groupExpression = "format('%.*c', iif(k % 37, 1, 1 + #3000), char(97 + (k + #3) % 3 - k % 2 * 32))"
	bodyExpression  = "format('w%d w%d %.*c', k % 9, (k + #9) % 7, iif(k % 37, 1 + #150, 1000 + #9000), '.')"
)

var choicePattern, numberPattern = regexp.MustCompile(`\{[^{}]*\}`), regexp.MustCompile(`#[0-9]+`)

// generator draws database files and transactions from a seed.
type generator struct{ *rand.Rand }

func drawElement[T any](g generator, elements ...T) T { return elements[g.IntN(len(elements))] }

func (g generator) expandTemplate(table, template string) []string {
	template = strings.NewReplacer("$t", table, "$s", drawElement(g, generatedTables...), "$g", groupExpression, "$body", bodyExpression).Replace(template)
	template = choicePattern.ReplaceAllStringFunc(template, func(choice string) string {
		return drawElement(g, strings.Split(strings.Trim(choice, "{}"), "|")...)
	})
	return strings.Split(numberPattern.ReplaceAllStringFunc(template, func(number string) string {
		limit, _ := strconv.Atoi(number[1:])
		return strconv.Itoa(g.IntN(limit))
	}), "\n")
}

func (g generator) drawStatements(table string, templates []string) []string {
	return g.expandTemplate(table, drawElement(g, templates...))
}

// drawTable returns the statements that replace table and the objects that depend on it.
func (g generator) drawTable(table string) []string {
	var lines []string
	for _, suffix := range []string{"_child", "", "_text", "_external", "_boxes", "_mirror"} {
		lines = append(lines, "DROP TABLE IF EXISTS $t"+suffix)
	}
	key := drawElement(g, keyTemplates...)
	columns := []string{"k INTEGER " + key[0], "g TEXT {|COLLATE NOCASE}", "n INT NOT NULL CHECK (n >= 0)", "body TEXT"}
	for _, column := range optionalColumns {
		if g.IntN(2) == 0 {
			columns = append(columns, column)
		}
	}
	g.Shuffle(len(columns), func(left, right int) { columns[left], columns[right] = columns[right], columns[left] })
	options := strings.Trim(key[2]+drawElement(g, "", ", STRICT"), ", ")
	lines = append(lines, fmt.Sprintf("CREATE TABLE $t (%s%s) %s", strings.Join(columns, ", "), key[1], options))
	for index, dependent := range dependentTemplates {
		if g.IntN(4) == 0 {
			lines = append(lines, dependent[0],
				fmt.Sprintf("CREATE TRIGGER $t_insert%d AFTER INSERT ON $t BEGIN %s; END", index, dependent[1]),
				fmt.Sprintf("CREATE TRIGGER $t_delete%d AFTER DELETE ON $t BEGIN %s; END", index, dependent[2]),
				fmt.Sprintf("CREATE TRIGGER $t_update%d AFTER UPDATE ON $t BEGIN %s; %s; END", index, dependent[2], dependent[1]))
		}
	}
	lines = append(lines, fillTemplate, "CREATE INDEX $t_index#3 ON $t ({n|body|g DESC, n})")
	if g.IntN(4) == 0 {
		lines = append(lines, "CREATE TABLE $t_child (k INT PRIMARY KEY REFERENCES $t (k) ON DELETE CASCADE ON UPDATE CASCADE, body) {|WITHOUT ROWID}",
			"INSERT INTO $t_child SELECT k, body FROM $t WHERE k % 2")
	}
	return g.expandTemplate(table, strings.Join(lines, "\n"))
}

// drawFile returns a database that plain SQLite has written.
func (g generator) drawFile(t testing.TB) []byte {
	setup := g.drawStatements("", fileTemplates)[0] +
		"CREATE TABLE freed AS SELECT zeroblob(4096 * " + strconv.Itoa(drawElement(g, 0, 30, 1100)) + ");" + sharedSchema
	for _, table := range generatedTables {
		setup += strings.Join(g.drawTable(table), ";") + ";"
	}
	file := openPlainDatabase(t, drawElement(g, 0, 0, 12, 33, 255), setup+"DROP TABLE freed;"+drawElement(g, "", "ANALYZE", "PRAGMA journal_mode = WAL")).readFile()
	return drawElement(g, file, appendUnusedPages(file, 1+g.IntN(100)), invalidatePageCount(file))
}

// generatedStep is one transaction.
type generatedStep struct {
	statements  []string
	isBatchable bool
	// concurrentStatements commit if the transaction becomes a job that enters one of concurrentPhases.
	concurrentStatements []string
	concurrentPhases     []string
	// query follows the transaction.
	query string
}

func (g generator) drawStep() generatedStep {
	table := drawElement(g, generatedTables...)
	step := generatedStep{
		concurrentStatements: slices.Concat(g.drawStatements(table, shortTemplates), g.drawStatements(table, drawElement(g, shortTemplates, longTemplates))),
		concurrentPhases:     drawElement(g, nil, []string{"executing", "building", "analyzing", "moving pages"}, []string{"staging", "storing"}),
		query:                g.drawStatements(table, queryTemplates)[0],
	}
	switch kind := g.IntN(16); {
	case kind == 0:
		step.statements = []string{"VACUUM"}
	case kind == 1:
		step.statements = g.drawTable(table)
	case kind < 5:
		step.statements, step.isBatchable = g.drawStatements(table, batchableTemplates), true
	default:
		step.statements = g.drawStatements(table, longTemplates)
		for range g.IntN(5) {
			other := g.drawStatements(drawElement(g, generatedTables...), drawElement(g, shortTemplates, shortTemplates, shortTemplates, queryTemplates, longTemplates))
			step.statements = drawElement(g, slices.Concat(other, step.statements), slices.Concat(step.statements, other))
		}
	}
	return step
}
