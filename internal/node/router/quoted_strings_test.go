package router

import (
	"strings"
	"testing"

	"quorate/internal/query"
)

func TestTransactionHasNoDoubleQuotedStrings(t *testing.T) {
	for _, sql := range []string{`DELETE FROM t WHERE a <> "b"`, `INSERT INTO t VALUES ("b")`, `UPDATE t SET a = "%b"`} {
		actual, _ := requoteStatement(&query.Statement{SQL: sql, EnforcesTypes: true}, nil)
		if expected := strings.ReplaceAll(sql, `"`, "`"); actual.SQL != expected {
			t.Errorf("SQL %s, expected %s", actual.SQL, expected)
		}
	}
}

func TestDoubleQuotedLeftOperandIsAName(t *testing.T) {
	for _, suffix := range []string{"> 1", "IS NULL", "NOT IN (1)", "LIKE 'a'", "& 1", "->> 'a'"} {
		sql := `UPDATE t SET a = "b" ` + suffix
		actual, _ := requoteNames(&query.Request{Statements: []query.Statement{{SQL: sql}}}, nil)
		if strings.Contains(actual.Statements[0].SQL, `"`) {
			t.Errorf("%s keeps its double quotes", sql)
		}
	}
}
