package wide

import (
	"cmp"
	"context"
	"errors"
)

const reportWorkerCount = 4

func (w *worker) readAllTickets(ctx context.Context) (rowCount int64, err error) {
	var actual ticket
	err = w.query(ctx, selectTickets+"WHERE id > $1 ORDER BY id", []any{0}, actual.getDestinations(), func() error {
		rowCount++
		return checkEqual("the ticket", actual, computeTicket(rowCount))
	})
	return rowCount, cmp.Or(err, checkEqual("the row count", rowCount, w.TicketCount))
}

// runReport joins and aggregates all tickets.
func (w *worker) runReport(ctx context.Context) (int64, error) {
	const sql = "SELECT team, CAST(sum(minutes_spent) AS BIGINT) FROM tickets JOIN agents ON handle = assignee GROUP BY team ORDER BY team"
	var expected [teamCount]int64
	for id := int64(1); id <= w.TicketCount; id++ {
		expected[computeAgentNumber(id)%teamCount] += computeMinutesSpent(id)
	}
	var team, minutes, rowCount int64
	err := w.query(ctx, sql, nil, []any{&team, &minutes}, func() error {
		rowCount++
		return checkEqual("the team and its minutes", [2]int64{team, minutes}, [2]int64{rowCount - 1, expected[(rowCount-1)%teamCount]})
	})
	return w.TicketCount, cmp.Or(err, checkEqual("the team count", rowCount, teamCount))
}

func (w *worker) runReportOrRequest(ctx context.Context) (int64, error) {
	if w.number >= reportWorkerCount {
		return w.runMixedRequest(ctx)
	}
	_, err := w.runReport(ctx)
	return 0, err
}

func (w *worker) createIndex(ctx context.Context) (int64, error) {
	return w.TicketCount, w.execute(ctx, "CREATE UNIQUE INDEX tickets_by_title ON tickets (title)")
}

func (w *worker) checkAndDropIndex(ctx context.Context) error {
	id := w.drawTicketID()
	return errors.Join(w.checkTicket(ctx, id, "WHERE title = $1", computeTicket(id).title), w.execute(ctx, "DROP INDEX tickets_by_title"))
}
