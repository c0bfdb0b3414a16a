package pgwire

import (
	"encoding/json"
	"fmt"
	"math/big"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"quorate/internal/harness/require"
	"quorate/internal/protocol/pgwire/datatype"
	"quorate/internal/sql/types"
)

// referenceComparison sends statements on typed tables through libSQL or HTTP, and to PostgreSQL itself.
type referenceComparison struct {
	protocolFixture
	reference                *pgx.Conn
	seed                     uint64
	equalCount, refusedCount int
}

// runProtocolSeeds calls compareSeed for each seed, the even ones through HTTP and the odd ones through libSQL.
func runProtocolSeeds(t *testing.T, compareSeed func(c *referenceComparison, g *generator)) {
	require.LongRun(t)
	runWithEachProtocol(t, func(f protocolFixture) {
		c := &referenceComparison{protocolFixture: f, reference: connectClient(f, createPostgreSQLSchema(f.T))}
		executeSQL(f, c.reference, "SET jit = off; SET TIME ZONE 'UTC'; SET synchronous_commit = off")
		for c.seed = *firstSeed; c.seed < *firstSeed+*protocolSeedCount; c.seed++ {
			if strings.HasSuffix(f.Name(), "HTTP") == (c.seed%2 == 0) {
				compareSeed(c, &generator{Rand: rand.New(rand.NewPCG(c.seed, 1))})
			}
		}
		f.Logf("%d equal, %d refused only by Quorate", c.equalCount, c.refusedCount)
		if c.refusedCount*20 > c.equalCount {
			f.Error("more than a twentieth of the valid statements were refused")
		}
	})
}

// executeOnBoth gives a REAL column its documented double precision in PostgreSQL too.
func (c *referenceComparison) executeOnBoth(sql string) {
	c.Helper()
	executeSQL(c, c.postgres, sql)
	executeSQL(c, c.reference, strings.ReplaceAll(sql, " REAL)", " DOUBLE PRECISION)"))
}

// convertArguments sends a parameter as a number, as JavaScript does, if that has the same text.
func convertArguments(parameters [][]byte) (arguments []any) {
	for _, parameter := range parameters {
		if number, err := strconv.ParseFloat(string(parameter), 64); err == nil && number < 1e6 && strconv.FormatFloat(number, 'f', -1, 64) == string(parameter) {
			arguments = append(arguments, number)
		} else {
			arguments = append(arguments, string(parameter))
		}
	}
	return arguments
}

// findInexactInteger completes findDifference, which compares the nearest reals.
func findInexactInteger(actual sqliteResult, expected *pgconn.Result) string {
	for rowIndex, row := range expected.Rows {
		for index, value := range row {
			number, _ := actual.Values[rowIndex][index].(json.Number)
			exact, isNumber := new(big.Rat).SetString(string(value))
			isNumeric := datatype.OID(expected.FieldDescriptions[index].DataTypeOID).GetKind() == types.Numeric
			if integer, err := number.Int64(); err == nil && isNumeric && isNumber && exact.IsInt() && exact.Cmp(big.NewRat(integer, 1)) != 0 {
				return fmt.Sprintf("row %d has %d, expected %s", rowIndex, integer, value)
			}
		}
	}
	return ""
}

// runOnReference removes the padding of CHAR(n), which Quorate does not return.
func (c *referenceComparison) runOnReference(statement generatedStatement) *pgconn.Result {
	if statement.referenceSQL != "" {
		_, err := c.reference.Exec(c.Context(), statement.referenceSQL)
		return &pgconn.Result{Err: err}
	}
	result := c.reference.PgConn().ExecParams(c.Context(), statement.sql, statement.parameters, nil, nil, nil).Read()
	for _, row := range result.Rows {
		for index, value := range row {
			if value != nil && datatype.OID(result.FieldDescriptions[index].DataTypeOID) == datatype.Bpchar {
				row[index] = value[:len(strings.TrimRight(string(value), " "))]
			}
		}
	}
	return result
}

// compareStatement returns Quorate's error message, if any, and whether the result is acceptable. PostgreSQL
// commits only what Quorate has accepted.
func (c *referenceComparison) compareStatement(statement generatedStatement) (message string, isEqual bool) {
	c.Helper()
	executeSQL(c, c.reference, "BEGIN")
	expected, difference := c.runOnReference(statement), ""
	if expected.Err != nil { // TestGeneratedStatementsMatchThroughOtherProtocols compares the refusals.
		executeSQL(c, c.reference, "ROLLBACK")
		return "", true
	}
	actual := c.send(expandShortCasts(statement.sql), convertArguments(statement.parameters)...)
	if actual.Error != "" {
		c.refusedCount++
		c.Logf("refused: %s", actual.Error)
		executeSQL(c, c.reference, "ROLLBACK")
		return actual.Error, true
	}
	c.equalCount++
	executeSQL(c, c.reference, "COMMIT")
	if strings.HasPrefix(statement.sql, "CREATE") || strings.HasPrefix(statement.sql, "DROP") {
		return "", true
	}
	if difference = findDifference(actual, expected); difference == "" {
		difference = findInexactInteger(actual, expected)
	}
	if difference != "" {
		c.Errorf("seed %d: %s %q\n%s", c.seed, statement.sql, statement.parameters, difference)
	}
	return "", difference == ""
}

// compareContent reports whether each of queries has PostgreSQL's result over the PostgreSQL protocol.
func (c *referenceComparison) compareContent(cause string, queries ...string) bool {
	c.Helper()
	for _, sql := range queries {
		if actual, expected := runGenerated(c.T, c.postgres, sql, nil), runGenerated(c.T, c.reference, sql, nil); actual.text != expected.text && expected.failure == nil {
			c.Errorf("seed %d: %s after %s\n%s", c.seed, sql, cause, formatDifference(actual, expected))
			return false
		}
	}
	return true
}

// On a typed table, each statement must give PostgreSQL's result, or fail and change nothing.
func TestOtherProtocolsMatchPostgreSQL(t *testing.T) {
	runProtocolSeeds(t, func(c *referenceComparison, g *generator) {
		statements, scoped := g.generateSchema(), scopeGenerator{g}
		c.executeOnBoth("DROP VIEW IF EXISTS v; DROP TABLE IF EXISTS t; DROP TABLE IF EXISTS audit; " + scoped.generateSchema() + scoped.generateKeySchema())
		for len(statements) < statementsPerSeed/2 {
			statements = append(statements, g.generateStatement(len(statements)))
		}
		for range scopedStatementsPerSeed / 10 {
			write, rows, _ := strings.Cut(scoped.generateKeyWrite(), "; ")
			statements = append(statements, generatedStatement{sql: scoped.generateRead()})
			if !strings.Contains(write, "INTO parent") { // Through these protocols, NULL generates its key.
				statements = append(statements, generatedStatement{sql: write}, generatedStatement{sql: rows})
			}
		}
		for _, statement := range statements {
			switch {
			case strings.HasPrefix(statement.sql, "CREATE TABLE"):
				c.executeOnBoth(statement.sql)
			case sqliteFunctionPattern.MatchString(statement.sql): // TestOtherProtocolsMatchSQLite covers these.
			default:
				_, isEqual := c.compareStatement(statement)
				if !isEqual || !strings.HasPrefix(statement.sql, "SELECT") && !c.compareContent(statement.sql, "SELECT * FROM t ORDER BY id", "SELECT * FROM audit ORDER BY 1, 2, 3") {
					return
				}
			}
		}
	})
}
