package pgwire

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"quorate/internal/harness/require"
)

// sqliteValues holds the alternatives for each [name] in a template. The table u is untyped, m is typed only
// by inference, and one is a typed table with one row. The operations whose documented result is not
// SQLite's are absent: arithmetic on m whose exact result differs in the last digit, and its dates beside timestamps.
var sqliteValues = map[string]string{
	"number":  "0 ; 2 ; 5 ; 50 ; 2.75 ; 10.005 ; -19.99",
	"divisor": "0 ; 2 ; -4 ; 0.5 ; 8.0",
	"text":    "'TMP-1' ; 'tmp-é' ; 'Keep' ; '42' ; NULL",
	"day":     "'2026-03-01' ; '2026-03-31' ; '2026-03-01T10:00:00Z' ; NULL",
	"json":    `'{"n": 4}' ; '{"n": 10}' ; '{"n": 300}' ; '{"n":"7"}'`,
	"cmp":     "= ; <> ; < ; >=",
	"table":   "u ; m ; v",
	"target":  "u ; m",
	"integer": "k ; id ; length(name) ; CAST(net AS INTEGER) ; CAST(julianday(due) - julianday('2026-02-27 06:00') AS INTEGER)",
	"value": "net ; name ; due ; [integer] ; net / [divisor] ; [integer] / 2 ; [integer] % 3 ; round(net, 1) ; upper(name) ; name || net ; coalesce(net, 0) / 4 ; " +
		"doc ->> 'n' ; json_extract(doc, '$.n') ; json_array(k, name) ; json_object('k', k) ; format('%05d', k) ; printf('%.2f', net) / 4 ; substr(name, -2) ; " +
		"strftime('%m', due) ; typeof(random()) ; CAST(id AS TEXT)",
	"condition": "net [cmp] [number] ; name LIKE 'tmp%' ; name [cmp] [text] ; due [cmp] [day] ; doc ->> 'n' [cmp] 5 ; [integer] [cmp] 2 ; " +
		"k NOT IN ((SELECT k FROM u WHERE k > [number])) ; net / 2 [cmp] 2 ; name IS NULL",
}

const sqliteColumns = " (id INTEGER PRIMARY KEY, net NUMERIC(12,2), k INTEGER, name TEXT, due DATE, doc JSONB)"

const sqliteViews = "SELECT * FROM u ; SELECT * FROM m ; SELECT * FROM m JOIN (SELECT 2 AS k UNION SELECT 5) USING (k) ; SELECT id, net, k + 1 AS k, name, due, doc FROM u"

const sqliteStatements = "SELECT id, [value] FROM [table] ORDER BY id ; SELECT id FROM [table] WHERE [condition] ORDER BY id ; SELECT * FROM v ORDER BY id ; " +
	"SELECT CAST(id AS TEXT) FROM [table] ORDER BY id DESC LIMIT 2 ; SELECT id FROM [table] ORDER BY [value], id ; SELECT max([value]), count(*) FROM [table] ; " +
	"SELECT id, name LIKE 'tmp%', CAST(net AS INTEGER), net / 2 FROM u, one ORDER BY name, id ; SELECT * FROM m JOIN (SELECT k, name AS other FROM u) USING (k) ORDER BY id, other ; " +
	"INSERT INTO [target] VALUES (@id, [number], 2, [text], [day], [json]) ; INSERT INTO [target] (id, net, k, name) VALUES (@id, ?1, 5, ?1) ; " +
	"INSERT INTO [target] (id, net, k, name, due, doc) VALUES (@id, 5, 5, 'TMP-2', '2026-03-01', '{\"n\": 10}') ; INSERT INTO m (id, net) SELECT @id, max(net) FROM u ; " +
	"UPDATE [target] SET net = net / 2 WHERE [condition] ; UPDATE [target] SET name = [text] WHERE net [cmp] ?1 ; DELETE FROM [target] WHERE id % 3 = 0 AND [condition] ; " +
	"DROP VIEW v; CREATE VIEW v AS @view ; DROP TRIGGER IF EXISTS r; CREATE TRIGGER r AFTER INSERT ON [target] BEGIN INSERT INTO log SELECT max(k) FROM v; END ; " +
	"ALTER TABLE u ADD COLUMN extra DATE; ALTER TABLE u ADD COLUMN fee NUMERIC(5,2); ALTER TABLE u DROP COLUMN extra; ALTER TABLE u DROP COLUMN fee"

// formatNumber makes the integer 10 equal to the real 10.0, as JSON does.
func formatNumber(number float64) string { return strconv.FormatFloat(number+0, 'g', -1, 64) }

// runOnPlainSQLite uses a binding that shares no code with Quorate.
func runOnPlainSQLite(conn *sqlite3.Conn, sql string, argument float64) (values []string, err error) {
	statement, _, err := conn.Prepare(sql)
	if err != nil {
		return nil, err
	}
	if statement.BindCount() > 0 {
		err = statement.BindFloat(1, argument)
	}
	for err == nil && statement.Step() {
		for index := range statement.ColumnCount() {
			switch statement.ColumnType(index) {
			case sqlite3.NULL:
				values = append(values, "NULL")
			case sqlite3.TEXT:
				values = append(values, strconv.Quote(statement.ColumnText(index)))
			default:
				values = append(values, formatNumber(statement.ColumnFloat(index)))
			}
		}
	}
	return values, errors.Join(err, statement.Close())
}

func formatClientValues(result sqliteResult) (values []string) {
	for _, row := range result.Values {
		for _, value := range row {
			switch value := value.(type) {
			case nil:
				values = append(values, "NULL")
			case json.Number:
				number, _ := value.Float64()
				values = append(values, formatNumber(number))
			default:
				values = append(values, strconv.Quote(fmt.Sprint(value)))
			}
		}
	}
	return values
}

// sqliteComparison sends statements through libSQL or HTTP, and to plain SQLite.
type sqliteComparison struct {
	protocolFixture
	reference                *sqlite3.Conn
	seed                     uint64
	equalCount, refusedCount int
}

// compareStatement reports whether sql has SQLite's result, or is refused because of the table m.
func (c *sqliteComparison) compareStatement(sql string) bool {
	const argument = 2.5
	var arguments []any
	if strings.Contains(sql, "?1") {
		arguments = append(arguments, argument)
	}
	actual := c.send(sql, arguments...)
	if strings.Contains(actual.Error, `Table "m" has no typing marker`) || strings.Contains(actual.Error, `ALTER TABLE "m"`) || strings.Contains(actual.Error, "create it again") {
		c.refusedCount++
		return true
	}
	expected, err := runOnPlainSQLite(c.reference, sql, argument)
	formatValues := func(values []string) string {
		if strings.HasSuffix(c.Name(), "HTTP") { // It returns the day in a DATE column in RFC 3339.
			return strings.ReplaceAll(fmt.Sprint(values), `T00:00:00Z"`, `"`)
		}
		return fmt.Sprint(values)
	}
	if values := formatClientValues(actual); (err != nil) != (actual.Error != "") || err == nil && formatValues(values) != formatValues(expected) {
		c.Errorf("seed %d: %s\nresult   %s %s\nexpected %s %v", c.seed, sql, values, actual.Error, expected, err)
		return false
	}
	c.equalCount++
	return true
}

func (c *sqliteComparison) compareSeed() {
	const stepCount = 150
	var err error
	c.reference, err = sqlite3.Open(":memory:")
	require.NoError(c, err)
	defer c.reference.Close()
	c.executeUntranslated("DROP VIEW IF EXISTS v; DROP TABLE IF EXISTS u; DROP TABLE IF EXISTS m; DROP TABLE IF EXISTS log; CREATE TABLE m" + sqliteColumns)
	require.NoError(c, c.reference.Exec("CREATE TABLE m"+sqliteColumns+"; CREATE TABLE one (n); INSERT INTO one VALUES (1)"))
	g := generator{Rand: rand.New(rand.NewPCG(c.seed, 2))}
	script := "CREATE TABLE u" + sqliteColumns + "; CREATE TABLE log (k); CREATE VIEW v AS SELECT * FROM u"
	for step := range stepCount {
		script = strings.ReplaceAll(strings.ReplaceAll(script, "@id", strconv.Itoa(step)), "@view", g.chooseElement(sqliteViews))
		for sql := range strings.SplitSeq(strings.ReplaceAll(script, "; END", ";END"), "; ") {
			isEqual := c.compareStatement(sql)
			for _, table := range [...]string{"u", "m", "log"} {
				isEqual = isEqual && (step == 0 || strings.HasPrefix(sql, "SELECT") || c.compareStatement("SELECT * FROM "+table+" ORDER BY rowid"))
			}
			if !isEqual {
				c.Logf("seed %d: the last statement was %s", c.seed, sql)
				return
			}
		}
		script = g.fillValues(g.chooseElement(sqliteStatements), sqliteValues)
	}
}

// A statement on untyped tables must give SQLite's result. One on a table without a marker may also fail and change nothing.
func TestOtherProtocolsMatchSQLite(t *testing.T) {
	require.LongRun(t)
	runWithEachProtocol(t, func(f protocolFixture) {
		executeSQL(f, f.postgres, "CREATE TABLE one (n INTEGER); INSERT INTO one VALUES (1)")
		c := sqliteComparison{protocolFixture: f}
		for c.seed = *firstSeed; c.seed < *firstSeed+*protocolSeedCount; c.seed++ {
			if strings.HasSuffix(f.Name(), "HTTP") == (c.seed%2 == 0) {
				c.compareSeed()
			}
		}
		f.Logf("%d equal, %d refused", c.equalCount, c.refusedCount)
		if c.refusedCount*4 > c.equalCount {
			f.Error("more than a fifth of the statements were refused")
		}
	})
}
