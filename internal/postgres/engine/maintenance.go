package engine

import (
	"quorate/internal/postgres/catalog"
	"quorate/internal/query"
)

// The statements with which a node maintains the state of sessions. They have no user, which no client can omit.
const (
	listTemporarySchemasSQL = "list temporary schemas"
	readNotificationsSQL    = "read notifications"
	movePendingRequestSQL   = "move pending notifications"
)

// MaxReadNotificationCount limits the result of NewNotificationQuery.
const MaxReadNotificationCount = 1024

func newMaintenanceStatement(database, sql string, mayWrite bool, parameters ...query.Value) query.Statement {
	return query.Statement{
		SQL: sql, Parameters: parameters, Settings: query.NewSettings(database, "", nil),
		Analysis: query.Analysis{IsKnown: true, Verb: query.VerbOther, MayWrite: mayWrite},
	}
}

// NewTemporarySchemaQuery returns a query for the database and the session ID of each temporary schema.
func NewTemporarySchemaQuery() query.Statement {
	return newMaintenanceStatement(query.DefaultDatabase, listTemporarySchemasSQL, false)
}

// NewTemporaryDiscard returns the write that drops the temporary schema of a session. With endsTransaction it only
// runs the actions of ON COMMIT.
func NewTemporaryDiscard(database string, sessionID uint64, endsTransaction bool) query.Statement {
	statement := newMaintenanceStatement(database, "DISCARD TEMP", true)
	if statement.SessionID, statement.Analysis.ChangesSchema = sessionID, true; endsTransaction {
		statement.Parameters = []query.Value{query.NewInteger(1)}
	}
	return statement
}

// NewNotificationQuery returns a query for the notifications from firstID on, or for the last one if that is negative.
// The columns are the ID, the transaction, the database, the channel, the payload and the process ID. If some are
// still pending, the RowsAffected of the outcome is not 0, and NewNotificationMove gives them their IDs.
func NewNotificationQuery(firstID int64) query.Statement {
	return newMaintenanceStatement(query.DefaultDatabase, readNotificationsSQL, false, query.NewInteger(firstID))
}

// NewNotificationMove returns the write that queues the notifications of long writes.
func NewNotificationMove() query.Statement {
	return newMaintenanceStatement(query.DefaultDatabase, movePendingRequestSQL, true)
}

// runMaintenance runs a statement without a user in query.DefaultDatabase.
func (e *Executor) runMaintenance(results query.ResultWriter) (query.Outcome, error) {
	deliver := func(err error) error {
		if err != nil {
			return DeliveryError{err}
		}
		return nil
	}
	switch {
	case e.catalog.Version == 0:
		return query.Outcome{}, nil
	case e.statement.SQL == movePendingRequestSQL:
		if err := e.requestAccess(AccessRows, "NOTIFY"); err != nil || e.sequences.inputs.Role != RoleWriter {
			return query.Outcome{}, err
		}
		return query.Outcome{}, e.movePendingNotifications()
	case e.statement.SQL == listTemporarySchemasSQL:
		err := results.BeginRows(make([]query.Column, 2))
		for _, database := range e.catalog.ListDatabases() {
			for _, schema := range database.ListSchemas() {
				if schema.SessionID != 0 && err == nil {
					err = results.WriteRow([]query.Value{query.NewText(database.Name), query.NewInteger(int64(schema.SessionID))})
				}
			}
		}
		return query.Outcome{}, deliver(err)
	}
	pendingCount, err := e.countPendingNotifications()
	if err == nil {
		err = deliver(results.BeginRows(make([]query.Column, 6)))
	}
	if err == nil {
		sql := "SELECT id, transaction_id, database, channel, payload, process_id FROM " + catalog.NotificationTableName +
			" WHERE id >= iif(?1 < 0, " + lastNotificationSQL + ", ?1) ORDER BY id LIMIT ?2"
		parameters := []query.Value{e.statement.Parameters[0], query.NewInteger(MaxReadNotificationCount)}
		err = e.connection.ForEachRow(sql, parameters, func(row []query.Value) error { return deliver(results.WriteRow(row)) })
	}
	return query.Outcome{RowsAffected: int64(pendingCount)}, err
}
