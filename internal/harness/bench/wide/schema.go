package wide

import (
	"context"
	"fmt"
	"strconv"

	"quorate/internal/harness/workload"
)

// The schema is a ticket tracker. Unlike the freight schema, it has text keys, foreign keys, unique
// and check constraints, a trigger, floats and large values.

const (
	agentCount    = 5000
	teamCount     = 20
	loadBatchSize = 20_000
)

const countComment = "UPDATE tickets SET comment_count = comment_count + 1 WHERE id = NEW.ticket_id;"

// ticket is the part of a row of tickets that never changes.
type ticket struct {
	id           int64
	assignee     string
	minutesSpent int64
	score        float64
	title        string
}

const selectTickets = "SELECT id, assignee, minutes_spent, score, title FROM tickets "

func (t *ticket) getDestinations() []any {
	return []any{&t.id, &t.assignee, &t.minutesSpent, &t.score, &t.title}
}

func formatAgent(number int64) string { return "agent-" + strconv.FormatInt(number, 10) }

func computeAgentNumber(ticketID int64) int64 { return ticketID*7%agentCount + 1 }

func computeMinutesSpent(ticketID int64) int64 { return ticketID * 13 % 480 }

// computeTicket must agree with buildSetupStatements.
func computeTicket(id int64) ticket {
	title := "Cannot open report " + strconv.FormatInt(id*7919%100_000_007, 10) + " after the upgrade"
	return ticket{id, formatAgent(computeAgentNumber(id)), computeMinutesSpent(id), float64(id%1000) / 8, title}
}

func buildSetupStatements(dialect workload.Dialect, ticketCount int64) []string {
	blobType, trigger := "BLOB", []string{"CREATE TRIGGER count_comment AFTER INSERT ON comments BEGIN " + countComment + " END"}
	if dialect == workload.DialectPostgres {
		blobType, trigger = "BYTEA", []string{
			"CREATE FUNCTION count_comment() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN " + countComment + " RETURN NULL; END'",
			"CREATE TRIGGER count_comment AFTER INSERT ON comments FOR EACH ROW EXECUTE FUNCTION count_comment()",
		}
	}
	statements := append([]string{
		"CREATE TABLE agents (handle TEXT PRIMARY KEY, email TEXT NOT NULL UNIQUE, team BIGINT NOT NULL, credits BIGINT NOT NULL CHECK (credits >= 0))",
		"CREATE TABLE tickets (id INTEGER PRIMARY KEY, assignee TEXT NOT NULL REFERENCES agents, minutes_spent BIGINT NOT NULL, " +
			"score DOUBLE PRECISION NOT NULL, title TEXT NOT NULL, comment_count BIGINT NOT NULL)",
		"CREATE TABLE comments (id TEXT PRIMARY KEY, ticket_id INTEGER NOT NULL REFERENCES tickets, " +
			"body TEXT NOT NULL, created_at TIMESTAMP DEFAULT CURRENT_TIMESTAMP)",
		"CREATE TABLE attachments (name TEXT PRIMARY KEY, content " + blobType + " NOT NULL)",
		"CREATE TABLE imports (id INTEGER PRIMARY KEY, assignee TEXT NOT NULL, minutes_spent BIGINT NOT NULL, title TEXT NOT NULL)",
		formatSeriesInsert("agents", 1, agentCount,
			fmt.Sprintf("'agent-' || i, 'agent-' || i || '@example.com', i %% %d, %d", teamCount, initialCredits)),
	}, trigger...)
	columns := fmt.Sprintf("i, 'agent-' || (i * 7 %% %d + 1), i * 13 %% 480, i %% 1000 / 8.0, "+
		"'Cannot open report ' || (i * 7919 %% 100000007) || ' after the upgrade', 0", agentCount)
	for first := int64(1); first <= ticketCount; first += loadBatchSize {
		statements = append(statements, formatSeriesInsert("tickets", first, min(first+loadBatchSize-1, ticketCount), columns))
	}
	if dialect == workload.DialectPostgres {
		statements = append(statements, "VACUUM (FREEZE, ANALYZE)")
	}
	return statements
}

func formatSeriesInsert(table string, first, last int64, columns string) string {
	return fmt.Sprintf("INSERT INTO %s WITH RECURSIVE %s SELECT %s FROM series", table, workload.FormatSeries(first, last), columns)
}

// LoadTables creates and fills the tables.
func (s *Suite) LoadTables(ctx context.Context, database workload.Database) error {
	return workload.ExecuteAll(ctx, database, buildSetupStatements(database.Dialect(), s.TicketCount))
}
