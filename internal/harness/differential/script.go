package differential

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"quorate/internal/harness/require"
	"quorate/internal/postgres/scan"
	"quorate/internal/sql/sqlstate"
)

// Pair holds a connection to a database of each server.
type Pair struct {
	Reference, Quorate *pgconn.PgConn
	Protocol           Protocol
}

// NewPair connects to two new databases.
func NewPair(t testing.TB, quorateURL string, protocol Protocol) *Pair {
	return &Pair{Reference: ConnectToNewDatabase(t, GetReferenceURL(t)), Quorate: ConnectToNewDatabase(t, quorateURL), Protocol: protocol}
}

// Run returns the outcomes of PostgreSQL and of Quorate.
func (p *Pair) Run(t testing.TB, statement *Statement) (expected, actual Outcome) {
	t.Helper()
	expected, err := statement.Run(t.Context(), p.Reference, p.Protocol)
	require.NoError(t, err)
	if actual, err = statement.Run(t.Context(), p.Quorate, p.Protocol); err != nil {
		t.Fatalf("%s: %v", statement.SQL, err)
	}
	return expected, actual
}

// RunScript reports each statement whose outcomes differ. Statements end with semicolons, and the data of COPY FROM STDIN
// with a line "\.". These comment lines apply to the next statement:
//
//	-- unordered                 Rows can be tied in the ORDER BY.
//	-- ignore rows               Only the columns and the command tag must be equal.
//	-- refused                   Quorate must fail with SQLSTATE 0A000. PostgreSQL does not run the statement.
//	-- differs                   The outcomes have a difference that the manual lists.
//	-- parameters: 1 | a | NULL  The values of $1 and so on.
func (p *Pair) RunScript(t testing.TB, name, script string) {
	t.Helper()
	for rest := script; ; {
		sql, next, offset := scan.CutStatement(rest)
		if sql == "" {
			return
		}
		statement := parseDirectives(sql, rest[:offset])
		lineNumber := 1 + strings.Count(script[:len(script)-len(rest)+offset], "\n")
		if rest = next; strings.HasPrefix(strings.ToLower(sql), "copy") && strings.Contains(strings.ToLower(sql), "stdin") {
			statement.CopyData, rest, _ = strings.Cut(strings.TrimPrefix(rest, "\n"), "\\.\n")
		}
		var expected, actual Outcome
		if statement.IsRefused {
			var err error
			expected.Code = string(sqlstate.FeatureNotSupported)
			actual, err = statement.Run(t.Context(), p.Quorate, p.Protocol)
			require.NoError(t, err)
		} else {
			expected, actual = p.Run(t, statement)
		}
		if isEqual := expected.Equals(actual); isEqual && statement.IsKnownDifference {
			t.Errorf("%s:%d: %s\nno longer differs: remove its directive, and its entry in the manual", name, lineNumber, sql)
		} else if !isEqual && !statement.IsKnownDifference {
			t.Errorf("%s:%d: %s\n%s", name, lineNumber, sql, DescribeDifference(expected, actual))
		}
	}
}

func parseDirectives(sql, comments string) *Statement {
	statement := &Statement{SQL: sql}
	for line := range strings.Lines(comments) {
		switch name, values, _ := strings.Cut(strings.TrimSpace(line), ": "); name {
		case "-- unordered":
			statement.IsUnordered = true
		case "-- ignore rows":
			statement.IgnoresRows = true
		case "-- differs":
			statement.IsKnownDifference = true
		case "-- refused":
			statement.IsRefused = true
		case "-- parameters":
			for value := range strings.SplitSeq(values, " | ") {
				if statement.Parameters = append(statement.Parameters, []byte(value)); value == "NULL" {
					statement.Parameters[len(statement.Parameters)-1] = nil
				}
			}
		}
	}
	return statement
}
