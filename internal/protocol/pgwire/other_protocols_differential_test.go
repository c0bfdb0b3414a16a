package pgwire

import (
	"encoding/base64"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"quorate/internal/harness/require"
	"quorate/internal/protocol/pgwire/datatype"
	"quorate/internal/query"
	"quorate/internal/sql/types"
)

var protocolSeedCount = flag.Uint64("differential.protocol-seeds", 8, "the number of seeds of TestGeneratedStatementsMatchThroughOtherProtocols")

// shortCastPattern matches a cast of a literal or parameter, which SQLite cannot parse.
var shortCastPattern = regexp.MustCompile(`('[^']*'|\$\d+)(::\w+(?:\([\d,]+\))?)?`)

// sqliteFunctionPattern matches a call that keeps SQLite's meaning through libSQL and HTTP.
var sqliteFunctionPattern = regexp.MustCompile(`\b(random|format|jsonb?|jsonb?_(array|array_length|object|each))\(`)

func expandShortCasts(sql string) string {
	return shortCastPattern.ReplaceAllStringFunc(sql, func(match string) string {
		if parts := shortCastPattern.FindStringSubmatch(match); parts[2] != "" {
			return "CAST(" + parts[1] + " AS " + parts[2][2:] + ")"
		}
		return match
	})
}

// isSameValue reports whether actual, a value of a sqliteResult, means what a PostgreSQL client received as expected.
func isSameValue(actual any, expected []byte, kind types.Kind) bool {
	text := fmt.Sprint(actual)
	switch _, isNumber := actual.(json.Number); {
	case actual == nil || expected == nil:
		return actual == nil && expected == nil
	case isNumber && (kind == types.Numeric || kind == types.Float):
		actualNumber, _ := strconv.ParseFloat(text, 64)
		expectedNumber, err := strconv.ParseFloat(string(expected), 64)
		return err == nil && actualNumber == expectedNumber
	case kind == types.Bytea:
		blob, err := base64.StdEncoding.DecodeString(text)
		return err == nil && string(types.FormatValue(query.NewBlob(blob))) == string(expected)
	default:
		value, err := kind.ParseText([]byte(text))
		formatted, _ := types.Type{Kind: kind}.AppendText(nil, value)
		return err == nil && string(formatted) == string(expected)
	}
}

// findDifference returns "" if the results are the same.
func findDifference(actual sqliteResult, expected *pgconn.Result) string {
	if len(actual.Values) != len(expected.Rows) || len(expected.FieldDescriptions) == 0 && actual.RowsAffected != expected.CommandTag.RowsAffected() {
		return fmt.Sprintf("%d rows, %d changed, expected %s", len(actual.Values), actual.RowsAffected, expected.CommandTag)
	}
	for rowIndex, row := range expected.Rows {
		for index, value := range row {
			kind := datatype.OID(expected.FieldDescriptions[index].DataTypeOID).GetKind()
			if len(actual.Values[rowIndex]) != len(row) || !isSameValue(actual.Values[rowIndex][index], value, kind) {
				return fmt.Sprintf("row %d is %q, expected %q", rowIndex, actual.Values[rowIndex], row)
			}
		}
	}
	return ""
}

// protocolComparison sends statements to the database of its fixture through the other protocol, and to
// a second database through the PostgreSQL protocol.
type protocolComparison struct {
	protocolFixture
	reference                              *pgx.Conn
	equalCount, refusedCount, invalidCount int
}

func (c *protocolComparison) runOverPostgreSQL(client *pgx.Conn, statement generatedStatement) *pgconn.Result {
	return client.PgConn().ExecParams(c.Context(), statement.sql, statement.parameters, nil, nil, nil).Read()
}

// compareStatement returns a description of the difference, or "".
func (c *protocolComparison) compareStatement(statement generatedStatement) string {
	var arguments []any
	for _, parameter := range statement.parameters {
		arguments = append(arguments, string(parameter))
	}
	expected := c.runOverPostgreSQL(c.reference, statement)
	if strings.HasPrefix(statement.sql, "CREATE TABLE") || strings.HasPrefix(statement.sql, "CREATE VIEW") && expected.Err != nil {
		c.runOverPostgreSQL(c.postgres, statement) // SQLite checks a view only when it is used.
		return ""
	}
	switch actual := c.send(statement.sql, arguments...); {
	case actual.Error != "" && expected.Err != nil:
		c.invalidCount++
	case actual.Error != "":
		c.refusedCount++
		c.Logf("refused: %s", actual.Error)
		c.runOverPostgreSQL(c.postgres, statement)
	case expected.Err != nil:
		return fmt.Sprintf("result %s, expected %v", actual, expected.Err)
	default:
		c.equalCount++
		if difference := findDifference(actual, expected); difference != "" || expected.CommandTag.Select() {
			return difference
		}
	}
	for _, sql := range []string{"SELECT * FROM t ORDER BY id", "SELECT count(*), sum(amount * id), sum(due - '2000-01-01') FROM audit"} {
		if actual, expected := runGenerated(c.T, c.postgres, sql, nil), runGenerated(c.T, c.reference, sql, nil); actual.text != expected.text {
			return sql + ": " + formatDifference(actual, expected)
		}
	}
	return ""
}

// On a typed table, each statement must give its result over the PostgreSQL protocol, or fail and change nothing.
func TestGeneratedStatementsMatchThroughOtherProtocols(t *testing.T) {
	require.LongRun(t)
	runWithEachProtocol(t, func(f protocolFixture) {
		_, url := startServer(f, newTestNode(f), Options{})
		c := protocolComparison{protocolFixture: f, reference: connectClient(f, url)}
		for seed := *firstSeed; seed < *firstSeed+*protocolSeedCount; seed++ {
			if strings.HasSuffix(f.Name(), "HTTP") != (seed%2 == 0) {
				continue
			}
			for _, client := range []*pgx.Conn{c.postgres, c.reference} {
				executeSQL(f, client, "DROP VIEW IF EXISTS v; DROP TABLE IF EXISTS t; DROP TABLE IF EXISTS audit")
			}
			g := generator{Rand: rand.New(rand.NewPCG(seed, 0))}
			statements := g.generateSchema()
			for len(statements) < statementsPerSeed {
				statements = append(statements, g.generateStatement(len(statements)))
			}
			scoped := scopeGenerator{&g}
			schema := scoped.generateSchema()
			executeSQL(f, c.postgres, schema)
			executeSQL(f, c.reference, schema)
			for range scopedStatementsPerSeed / 5 {
				statements = append(statements, generatedStatement{sql: scoped.generateRead()})
			}
			for _, statement := range statements {
				if sqliteFunctionPattern.MatchString(statement.sql) {
					continue
				}
				statement.sql = expandShortCasts(statement.sql)
				if difference := c.compareStatement(statement); difference != "" {
					f.Errorf("seed %d: %s %q\n%s", seed, statement.sql, statement.parameters, difference)
					break
				}
			}
		}
		f.Logf("%d equal, %d refused only through this protocol, %d refused through both", c.equalCount, c.refusedCount, c.invalidCount)
		if c.refusedCount*20 > c.equalCount {
			f.Error("more than a twentieth of the valid statements were refused")
		}
	})
}
