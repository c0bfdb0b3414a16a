package lower_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/sql/session"
	"quorate/internal/sql/writer"
)

const shipmentCount = 20_000

var freightSchema = []string{
	"CREATE TABLE shipments (id INTEGER PRIMARY KEY, customer_id BIGINT NOT NULL, status INTEGER NOT NULL, origin TEXT NOT NULL, updated_at BIGINT NOT NULL)",
	"CREATE INDEX shipments_by_customer ON shipments (customer_id, id)",
	"CREATE INDEX shipments_by_origin ON shipments (origin)",
	"CREATE TABLE events (shipment_id BIGINT NOT NULL, status INTEGER NOT NULL, location TEXT NOT NULL)",
	"INSERT INTO shipments WITH RECURSIVE s (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM s WHERE i < " + strconv.Itoa(shipmentCount) + ") SELECT i, i / 4, 0, 'Hamburg', 0 FROM s",
}

// pointStatements are valid in both dialects.
var pointStatements = []struct{ name, sql string }{
	{"read", "SELECT * FROM shipments WHERE id = $1"},
	{"list", "SELECT id, status, origin FROM shipments WHERE customer_id = $1 / 4 ORDER BY id DESC LIMIT 10"},
	{"probed", "SELECT id, status FROM shipments WHERE customer_id = $1 / 4 AND origin = 'Hamburg'"},
	{"join", "SELECT s.id, o.origin, count(*) FROM shipments s JOIN shipments o ON o.customer_id = s.customer_id WHERE s.id = $1 AND o.status IN (0, 1) GROUP BY 1, 2 ORDER BY 3 DESC"},
	{"update", "UPDATE shipments SET status = status + 1, updated_at = 1700000000000 WHERE id = $1"},
	{"insert", "INSERT INTO events (shipment_id, status, location) VALUES ($1, 3, 'Rotterdam')"},
}

type discardedResults struct{}

func (discardedResults) BeginRows([]query.Column) error   { return nil }
func (discardedResults) WriteRow([]query.Value) error     { return nil }
func (discardedResults) EndStatement(query.Outcome) error { return nil }

// BenchmarkPointStatements times Session.Run in a PostgreSQL database and in the database quorate. The variant
// "literal" has the key in the text, and "first" has a new text that must be compiled.
func BenchmarkPointStatements(b *testing.B) {
	database := createDatabase(b)
	connection := database.Leader.Database.NewConnection(session.ModeSpeculative, func() *query.Error { return nil }, nil)
	defer connection.Close()
	for _, sql := range freightSchema {
		database.MustRun(sql)
		_, err := database.Leader.Jobs.Execute(b.Context(), new(writer.NewCommand(&query.Request{Statements: []query.Statement{{SQL: sql}}}, time.Now())))
		require.NoError(b, err)
	}
	runCount := 0
	for _, statement := range pointStatements {
		for _, variant := range []string{"parameter", "literal", "first"} {
			for _, dialect := range []string{"postgres", "quorate"} {
				b.Run(statement.name+"/"+variant+"/"+dialect, func(b *testing.B) {
					version, err := database.Leader.Database.AcquireLatest()
					require.NoError(b, err)
					require.NoError(b, connection.Attach(version))
					defer connection.Detach()
					source, environment := database.NewStatement(statement.sql, "0"), &session.Environment{}
					if dialect == "quorate" {
						source = &query.Statement{SQL: statement.sql, Parameters: make([]query.Value, 1)}
					}
					var digits []byte
					for b.Loop() {
						runCount++
						key := int64(runCount * 7919 % shipmentCount)
						switch digits = strconv.AppendInt(digits[:0], key, 10); {
						case variant == "literal":
							source.SQL, source.Parameters = strings.Replace(statement.sql, "$1", string(digits), 1), nil
						case dialect == "quorate":
							source.Parameters[0] = query.NewInteger(key)
						default:
							source.Parameters[0] = query.NewTextBytes(digits)
						}
						if variant == "first" {
							source.SQL = strings.Replace(statement.sql, "$1", fmt.Sprintf("($1 + 0x%x * 0)", runCount), 1)
						}
						if outcome, err := connection.Session.Run(source, environment, discardedResults{}); err != nil || outcome.Error != nil {
							b.Fatal(err, outcome.Error)
						}
					}
				})
			}
		}
	}
}
