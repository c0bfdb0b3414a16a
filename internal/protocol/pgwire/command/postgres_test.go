package command

import (
	"fmt"
	"strings"
	"testing"

	"quorate/internal/postgres/scan"
	"quorate/internal/query"
)

// describeCommand lists the fields of a parsed command that are set.
func describeCommand(statement string) string {
	parsed, err := ParsePostgres(statement)
	if err != nil {
		return "ERROR " + string(query.ConvertError(err).Code)
	}
	parts := []string{parsed.Tag, parsed.Name}
	for _, change := range parsed.Changes {
		parts = append(parts, change.Name+"="+change.Value)
	}
	flags := map[string]bool{"rows": parsed.ReturnsRows, "writes": parsed.IsWrite, "chains": parsed.Chains}
	if details := parsed.Postgres; details != nil {
		flags["settings"], flags["holds"], flags["absolute"] = details.MayChangeSettings, details.IsHoldable, details.IsAbsolute
		if parts = append(parts, strings.Join(details.Operands, "|")); parsed.Kind == KindFetch {
			parts = append(parts, fmt.Sprint(details.SkippedCount, "+", min(details.RowCount, 999)))
		} else if parsed.Kind != KindSQL {
			parts = append(parts, parsed.SQL)
		}
	}
	for name := range strings.FieldsSeq("rows writes chains settings holds absolute") {
		if flags[name] {
			parts = append(parts, name)
		}
	}
	if parsed.ParameterCount > 0 {
		parts = append(parts, fmt.Sprint("$", parsed.ParameterCount))
	}
	return strings.Join(strings.Fields(strings.Join(parts, " ")), " ")
}

var postgresCommands = map[string]string{
	`SELECT a[1], $$ $9 $$, $2`:                                      "rows $2",
	`insert into t values ($1) returning id`:                         "rows writes $1",
	`SELECT set_config('a.b', x, true) FROM t`:                       "rows settings",
	`CREATE FUNCTION f(integer) RETURNS integer RETURN $1`:           "writes",
	`SET ROLE 'clerk'`:                                               "SET role=clerk",
	`SET SESSION AUTHORIZATION clerk`:                                "SET session_authorization=clerk",
	`LOCK TABLE a, b IN ACCESS SHARE MODE`:                           "",
	`LOCK TABLE a IN ACCESS EXCLUSIVE MODE`:                          "writes",
	`SELECT pg_advisory_lock(id) FROM t`:                             "rows",
	`SET CONSTRAINTS ALL DEFERRED`:                                   "writes",
	`START TRANSACTION READ ONLY, ISOLATION LEVEL REPEATABLE READ`:   "START TRANSACTION transaction_read_only=on transaction_isolation=repeatable read",
	`SET SESSION CHARACTERISTICS AS TRANSACTION READ WRITE`:          "SET default_transaction_read_only=off",
	`SET SCHEMA 'Two Words'`:                                         `SET search_path="Two Words"`,
	`SET LOCAL request.jwt.claim TO Admin`:                           "SET request.jwt.claim=admin",
	`ROLLBACK WORK AND CHAIN`:                                        "ROLLBACK chains",
	`PREPARE p (numeric(10, 2), text[]) AS DELETE FROM t WHERE a=$1`: "PREPARE p numeric(10, 2)| text[] DELETE FROM t WHERE a=$1 writes",
	`EXECUTE "P" (ARRAY[1, 2], ')', $x$,$x$)`:                        "P ARRAY[1, 2]| ')'| $x$,$x$",
	`DECLARE c NO SCROLL CURSOR WITH HOLD FOR SELECT $1`:             "DECLARE CURSOR c SELECT $1 holds $1",
	`FETCH FORWARD 100 FROM c`:                                       "FETCH c 0+100",
	`move all in c`:                                                  "MOVE c 0+999",
	`FETCH ABSOLUTE 3 c`:                                             "FETCH c 2+1 absolute",
	`FETCH BACKWARD 2 FROM c`:                                        "FETCH c -1+2",

	`BEGIN IMMEDIATE`:                          "ERROR 42601",
	`EXECUTE p (1`:                             "ERROR 42601",
	`PREPARE p AS DROP TABLE t`:                "ERROR 42601",
	`DECLARE c SCROLL CURSOR FOR SELECT 1`:     "ERROR 0A000",
	`SET TRANSACTION SNAPSHOT '00000003-1B-1'`: "ERROR 0A000",
	`COMMIT PREPARED 'id'`:                     "ERROR 0A000",
}

func TestParsePostgresClassifiesCommands(t *testing.T) {
	for statement, expected := range postgresCommands {
		if actual := describeCommand(statement); actual != expected {
			t.Errorf("%s:\n  actual   %s\n  expected %s", statement, actual, expected)
		}
	}
}

func FuzzParsePostgres(f *testing.F) {
	for statement := range postgresCommands {
		f.Add(statement)
	}
	f.Fuzz(func(t *testing.T, script string) {
		statement, _, _ := scan.CutStatement(script)
		template, err := NewPostgresTemplate(statement, nil)
		if err == nil && template.Kind == KindSQL && (template.Postgres == nil || template.SQL != statement) {
			t.Fatalf("statement %q would travel as %q", statement, template.SQL)
		}
	})
}
