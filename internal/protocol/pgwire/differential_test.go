package pgwire

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"quorate/internal/harness/require"
	"quorate/internal/protocol/pgwire/datatype"
)

var (
	firstSeed = flag.Uint64("differential.first", 0, "the first seed of TestGeneratedStatementsMatchPostgreSQL")
	seedCount = flag.Uint64("differential.seeds", 30, "the number of its seeds, each with its own schema")
)

const statementsPerSeed, scopedStatementsPerSeed = 300, 120

// outcome is the names, kinds and values of a result as text, or the error.
type outcome struct {
	text    string
	failure *pgconn.PgError
}

func runGenerated(t *testing.T, client *pgx.Conn, sql string, parameters [][]byte) outcome {
	var results []*pgconn.Result
	var err error
	if parameters == nil {
		results, err = client.PgConn().Exec(t.Context(), sql).ReadAll()
	} else {
		result := client.PgConn().ExecParams(t.Context(), sql, parameters, nil, nil, nil).Read()
		results, err = []*pgconn.Result{result}, result.Err
	}
	if failure, found := errors.AsType[*pgconn.PgError](err); found {
		return outcome{text: err.Error(), failure: failure}
	}
	require.NoError(t, err)
	result := results[len(results)-1]
	var text strings.Builder
	text.WriteString(result.CommandTag.String())
	for _, column := range result.FieldDescriptions {
		fmt.Fprintf(&text, " %s:%s", column.Name, datatype.OID(column.DataTypeOID).GetKind())
	}
	for _, row := range result.Rows {
		text.WriteString("\n")
		for index, value := range row {
			text.WriteString(formatComparable(result.FieldDescriptions[index], value) + " | ")
		}
	}
	return outcome{text: text.String()}
}

const timestamptzLayout = "2006-01-02 15:04:05.999999-07"

func formatComparable(column pgconn.FieldDescription, value []byte) string {
	switch {
	case value == nil:
		return "NULL"
	case datatype.OID(column.DataTypeOID) == datatype.Bpchar: // Quorate returns it as text without the padding.
		return strings.TrimRight(string(value), " ")
	case datatype.OID(column.DataTypeOID) == datatype.Timestamptz && !strings.HasSuffix(string(value), "+00"): // Drivers read the same instant from any offset.
		if instant, err := time.Parse(timestamptzLayout, string(value)); err == nil {
			return instant.UTC().Format(timestamptzLayout)
		}
		return string(value)
	default:
		return string(value)
	}
}

// extensionPattern matches PostgreSQL's errors for the well-typed statements that only SQLite's dialect has.
var extensionPattern = regexp.MustCompile(`^non-integer constant in (ORDER|GROUP) BY$`)

// comparison runs statements on both servers and counts the outcomes.
type comparison struct {
	quorate, reference                                    *pgx.Conn
	equalCount, refusedCount, invalidCount, extendedCount int
}

// tryOnReference runs sql on PostgreSQL and rolls it back.
func (c *comparison) tryOnReference(t *testing.T, sql string, parameters [][]byte) outcome {
	executeSQL(t, c.reference, "BEGIN")
	defer executeSQL(t, c.reference, "ROLLBACK")
	return runGenerated(t, c.reference, sql, parameters)
}

// compareStatement reports whether the two databases still have the same content.
func (c *comparison) compareStatement(t *testing.T, seed uint64, statement generatedStatement) bool {
	if statement.isIllTyped && !statement.isRolledBack { // A write that only Quorate accepts must not end the seed.
		statement.isRolledBack = c.tryOnReference(t, statement.sql, statement.parameters).failure != nil
	}
	if statement.isRolledBack {
		for _, client := range []*pgx.Conn{c.quorate, c.reference} {
			executeSQL(t, client, "BEGIN")
			defer executeSQL(t, client, "ROLLBACK")
		}
	}
	actual := runGenerated(t, c.quorate, statement.sql, statement.parameters)
	referenceSQL, isRead := statement.sql, statement.isRolledBack || strings.HasPrefix(statement.sql, "SELECT") || strings.HasPrefix(statement.sql, "WITH")
	if statement.referenceSQL != "" {
		referenceSQL = statement.referenceSQL
	}
	var expected outcome
	if actual.failure != nil {
		expected = c.tryOnReference(t, referenceSQL, statement.parameters)
	} else {
		expected = runGenerated(t, c.reference, referenceSQL, statement.parameters)
	}
	switch {
	case actual.failure != nil && expected.failure != nil:
		c.invalidCount++
		// Either system may find another of several invalid values first, but no error may be internal.
		if strings.HasPrefix(actual.failure.Code, "XX") {
			t.Errorf("seed %d: %s %q\n%s", seed, statement.sql, statement.parameters, formatDifference(actual, expected))
		}
	case actual.failure != nil:
		c.refusedCount++
		if actual.failure.Hint == "" && !statement.isIllTyped {
			t.Errorf("seed %d: %s %q\nwas refused without a hint: %s", seed, statement.sql, statement.parameters, actual.text)
		}
		t.Logf("refused: %s", actual.text)
	case expected.failure != nil && (strings.HasPrefix(expected.failure.Code, "42") && (statement.isIllTyped || extensionPattern.MatchString(expected.failure.Message)) ||
		statement.isIllTyped && strings.HasPrefix(actual.text, "SELECT 0") || // The plan decides whether an invalid cast runs for no result.
		expected.failure.Code == "22023" && strings.Contains(statement.sql, "_each(")): // SQLite's json_each also reads arrays.
		c.extendedCount++ // SQLite's dialect has a form that PostgreSQL lacks, such as a boolean used as a number.
		t.Logf("accepted: %s %q: %s", statement.sql, statement.parameters, expected.text)
		return isRead
	case actual.text == expected.text:
		c.equalCount++
	default:
		t.Errorf("seed %d: %s %q\n%s", seed, statement.sql, statement.parameters, formatDifference(actual, expected))
	}
	return isRead || strings.HasPrefix(statement.sql, "CREATE") || c.compareTables(t, seed, statement)
}

func (c *comparison) compareTables(t *testing.T, seed uint64, statement generatedStatement) bool {
	for _, sql := range []string{"SELECT * FROM t ORDER BY id", "SELECT count(*), sum(amount * id), sum(due - '2000-01-01') FROM audit"} {
		actual, expected := runGenerated(t, c.quorate, sql, nil), runGenerated(t, c.reference, sql, nil)
		if actual.text != expected.text && expected.failure == nil {
			t.Errorf("seed %d: %s after %s %q\n%s", seed, sql, statement.sql, statement.parameters, formatDifference(actual, expected))
			return false
		}
	}
	return true
}

func formatDifference(actual, expected outcome) string {
	actualLines, expectedLines, index := strings.Split(actual.text+"\n(end)", "\n"), strings.Split(expected.text+"\n(end)", "\n"), 0
	for actualLines[index] == expectedLines[index] {
		index++
	}
	return fmt.Sprintf("line %d:  %s\nexpected %s", index, actualLines[index], expectedLines[index])
}

// compareSeeds creates each schema in UTC, and runs its statements as JDBC would in a JVM with the given time zone.
func compareSeeds(t *testing.T, count uint64, zone string) comparison {
	require.LongRun(t)
	_, url := startServer(t, newTestNode(t), Options{})
	c := comparison{quorate: connectClient(t, url+"?DateStyle=ISO&TimeZone="+zone), reference: connectClient(t, createPostgreSQLSchema(t))}
	executeSQL(t, c.reference, "SET jit = off")
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		g := generator{Rand: rand.New(rand.NewPCG(seed, 0))}
		statements := g.generateSchema()
		scoped, firstIndex := scopeGenerator{&g}, len(statements)
		schema := "SET TIME ZONE 'UTC'; DROP VIEW IF EXISTS v; DROP TABLE IF EXISTS t; DROP TABLE IF EXISTS audit; " + scoped.generateSchema() + scoped.generateKeySchema()
		executeSQL(t, c.quorate, schema)
		executeSQL(t, c.reference, schema)
		for range scopedStatementsPerSeed {
			statements = append(statements, scoped.generateStatement())
		}
		for index := firstIndex; index < statementsPerSeed; index++ {
			statements = append(statements, g.generateStatement(index))
		}
		for index, statement := range statements {
			if index == firstIndex {
				executeSQL(t, c.quorate, "RESET timezone")
				executeSQL(t, c.reference, "SET TIME ZONE '"+zone+"'")
			}
			if !c.compareStatement(t, seed, statement) {
				break
			}
		}
	}
	t.Logf("%s: %d equal, %d refused only by Quorate, %d refused by both, %d refused only by PostgreSQL",
		zone, c.equalCount, c.refusedCount, c.invalidCount, c.extendedCount)
	return c
}

// Each statement must give PostgreSQL's result, or fail with a hint and change nothing.
func TestGeneratedStatementsMatchPostgreSQL(t *testing.T) {
	if c := compareSeeds(t, *seedCount, "UTC"); c.refusedCount*30 > c.equalCount {
		t.Error("more than a thirtieth of the valid statements were refused")
	}
}

func TestGeneratedStatementsMatchPostgreSQLInClientTimeZone(t *testing.T) {
	if c := compareSeeds(t, (*seedCount+9)/10, "America/New_York"); c.refusedCount*3 > c.equalCount {
		t.Error("more than a quarter of the valid statements were refused")
	}
}
