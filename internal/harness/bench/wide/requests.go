package wide

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"
)

const (
	writeFraction  = 0.1
	commentBody    = "The problem still occurs after a restart. The log of the last attempt is attached."
	initialCredits = 1_000_000_000
	hotAgentCount  = 10
)

func (w *worker) drawTicketID() int64 { return 1 + w.random.Int64N(w.TicketCount) }

func (w *worker) checkTicket(ctx context.Context, id int64, condition string, arguments ...any) error {
	var actual ticket
	if err := queryRow(ctx, w, selectTickets+condition, arguments, actual.getDestinations()...); err != nil {
		return err
	}
	return checkEqual("the ticket", actual, computeTicket(id))
}

func (w *worker) readTicket(ctx context.Context) (int64, error) {
	id := w.drawTicketID()
	return 1, w.checkTicket(ctx, id, "WHERE id = $1", id)
}

func (w *worker) readTicketByLiteral(ctx context.Context) (int64, error) {
	id := w.drawTicketID()
	return 1, w.checkTicket(ctx, id, fmt.Sprint("WHERE id = ", id))
}

// allocateCommentID returns unique keys in random order, like UUIDs.
func (w *worker) allocateCommentID() string {
	return fmt.Sprintf("%016x-%016x", w.random.Uint64(), w.commentCount.Add(1))
}

func (w *worker) addComment(ctx context.Context) (int64, error) {
	return 1, w.execute(ctx, "INSERT INTO comments (id, ticket_id, body) VALUES ($1, $2, $3)",
		w.allocateCommentID(), w.drawTicketID(), commentBody)
}

func (w *worker) addCommentByLiteral(ctx context.Context) (int64, error) {
	return 1, w.execute(ctx, fmt.Sprintf("INSERT INTO comments (id, ticket_id, body) VALUES ('%s', %d, '%s')",
		w.allocateCommentID(), w.drawTicketID(), commentBody))
}

func (w *worker) runMixedRequest(ctx context.Context) (int64, error) {
	if w.random.Float64() < writeFraction {
		return w.addComment(ctx)
	}
	return w.readTicket(ctx)
}

func (w *worker) checkComments(ctx context.Context) error {
	return errors.Join(
		w.checkInteger(ctx, "SELECT count(*) FROM comments", w.commentCount.Load()),
		w.checkInteger(ctx, "SELECT CAST(sum(comment_count) AS BIGINT) FROM tickets", w.commentCount.Load()))
}

// transferAmong returns an operation that moves credits between two of the first candidateCount
// agents in a serializable transaction, which it retries after a conflict.
func transferAmong(candidateCount int64) func(*worker, context.Context) (int64, error) {
	return func(w *worker, ctx context.Context) (int64, error) {
		first := w.random.Int64N(candidateCount)
		second := (first + 1 + w.random.Int64N(candidateCount-1)) % candidateCount
		for {
			// Ascending order prevents deadlocks in PostgreSQL.
			err := w.transferCredits(ctx, formatAgent(1+min(first, second)), formatAgent(1+max(first, second)))
			if failure, found := errors.AsType[*pgconn.PgError](err); !found || failure.Code != "40001" {
				return 1, err
			}
			w.conflictCount.Add(1)
		}
	}
}

// transferCredits computes the new values in the client, so a lost update changes the total.
func (w *worker) transferCredits(ctx context.Context, payer, payee string) error {
	err := w.execute(ctx, "BEGIN ISOLATION LEVEL SERIALIZABLE")
	addCredits := func(handle string, amount int64) {
		var credits int64
		if err == nil {
			err = queryRow(ctx, w, "SELECT credits FROM agents WHERE handle = $1", []any{handle}, &credits)
		}
		if err == nil {
			err = w.execute(ctx, "UPDATE agents SET credits = $1 WHERE handle = $2", credits+amount, handle)
		}
	}
	amount := 1 + w.random.Int64N(9)
	addCredits(payer, -amount)
	addCredits(payee, amount)
	if err != nil {
		return errors.Join(err, w.execute(ctx, "ROLLBACK"))
	}
	return w.execute(ctx, "COMMIT")
}

func (w *worker) checkCredits(ctx context.Context) error {
	return w.checkInteger(ctx, "SELECT CAST(sum(credits) AS BIGINT) FROM agents", agentCount*initialCredits)
}
