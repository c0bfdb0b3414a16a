package engine

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/settings"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// A notification is a row, so it is replicated and undone with its transaction. Only the writer appends to the queue,
// whose consecutive keys therefore have the order of the commits. Any other session inserts into the table of pending
// notifications, which the writer empties as soon as it has applied the rows of that transaction.

const (
	maxPayloadBytes = 7999
	// maxStatementNotificationBytes bounds what a statement holds in memory.
	maxStatementNotificationBytes = 64 << 20
	// notificationRetention is how far a node may fall behind without failing its listeners.
	notificationRetention = time.Minute

	lastNotificationSQL   = "(SELECT coalesce(max(id), 0) FROM " + catalog.NotificationTableName + ")"
	appendNotificationSQL = "INSERT INTO " + catalog.NotificationTableName + " VALUES (" + lastNotificationSQL + " + 1, ?2, ?3, ?4, ?5, ?6, ?7)"
	deferNotificationSQL  = "INSERT INTO " + catalog.PendingNotificationTableName + " VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7)"
	// trimNotificationsSQL keeps the newest expired row, by which a reader recognizes its position.
	trimNotificationsSQL = "DELETE FROM " + catalog.NotificationTableName + " WHERE id < (SELECT max(id) FROM (SELECT id, time FROM " +
		catalog.NotificationTableName + " ORDER BY id LIMIT ?2) WHERE time < ?1)"
	movePendingSQL = "INSERT INTO " + catalog.NotificationTableName + " SELECT " + lastNotificationSQL + " + row_number() OVER (ORDER BY id), ?1, " +
		"transaction_id, database, channel, payload, process_id FROM " + catalog.PendingNotificationTableName
)

// lastPendingID orders the notifications of a transaction. The clock keeps it apart from those of earlier leaders.
var lastPendingID atomic.Int64

func allocatePendingID() int64 {
	if last, now := lastPendingID.Load(), time.Now().UnixNano(); last < now {
		lastPendingID.CompareAndSwap(last, now)
	}
	return lastPendingID.Add(1)
}

type notification struct{ channel, payload string }

// notificationList holds the notifications of the running statement.
type notificationList struct {
	items     []notification
	byteCount int
}

func init() {
	implement("pg_notify", func(e *Executor, arguments []query.Value) (query.Value, error) {
		return query.NewText(""), e.addNotification(string(arguments[0].Bytes()), string(arguments[1].Bytes()))
	})
	implement("pg_notification_queue_usage", func(*Executor, []query.Value) (query.Value, error) { return query.NewReal(0), nil })
	builtin.ImplementRows("pg_listening_channels", func(c *builtin.Call, _ []query.Value) (builtin.RowSource, error) {
		var packed []byte
		if e, isRunning := c.Session.(*Executor); isRunning {
			for channel := range strings.FieldsFuncSeq(e.findSetting(settings.ListenedChannels), func(character rune) bool { return character == 0 }) {
				packed = types.AppendRow(packed, []query.Value{query.NewText(channel)})
			}
		}
		return builtin.OpenPackedRows(packed), nil
	})
}

func (e *Executor) addNotification(channel, payload string) error {
	const overheadBytes = 64
	list := &e.notifications
	switch list.byteCount += overheadBytes + len(channel) + len(payload); {
	case channel == "":
		return query.NewSQLError(sqlstate.InvalidParameterValue, "channel name cannot be empty")
	case len(channel) > types.MaxNameBytes:
		return query.NewSQLError(sqlstate.InvalidParameterValue, "channel name too long")
	case len(payload) > maxPayloadBytes:
		return query.NewSQLError(sqlstate.InvalidParameterValue, "payload string too long")
	case list.byteCount > maxStatementNotificationBytes:
		return query.NewSQLError(sqlstate.ProgramLimitExceeded, "the notifications of one statement exceed %d bytes", maxStatementNotificationBytes)
	case e.sequences.inputs.Sequences == nil && e.sequences.inputs.Role != RolePreview:
		return query.NewSQLError(sqlstate.ReadOnlyTransaction, "cannot execute NOTIFY in a read-only transaction")
	}
	list.items = append(list.items, notification{channel, payload})
	return nil
}

// SaveEffects precedes a block of a routine. If that fails, restore discards its notifications and changes of settings.
func (e *Executor) SaveEffects() (restore func()) {
	notifications, changes := e.notifications, slices.Clone(cmp.Or(e.effects, &query.Effects{}).SettingChanges)
	return func() {
		if e.notifications = notifications; e.effects != nil {
			e.effects.SettingChanges = changes
		}
	}
}

// storeNotifications ends a statement that has succeeded.
func (e *Executor) storeNotifications() error {
	inputs := &e.sequences.inputs
	if len(e.notifications.items) == 0 || inputs.Role == RolePreview {
		return nil
	}
	if e.catalog.Version == 0 { // The first change of the catalog creates its tables.
		if _, err := e.runDefinition(&ast.Node{Node: &ast.Node_NotifyStmt{}}); err != nil {
			return err
		}
	}
	if err := e.requestAccess(AccessRows, "NOTIFY"); err != nil {
		return err
	}
	sql := deferNotificationSQL
	if inputs.Role == RoleWriter {
		sql = appendNotificationSQL
		if err := e.movePendingNotifications(); err != nil { // A long write may have left some.
			return err
		}
	}
	isStored := map[notification]bool{}
	for _, item := range e.notifications.items {
		if isStored[item] {
			continue
		}
		isStored[item] = true
		if err := e.connection.RunUnrepeatableStep(sql, []query.Value{
			query.NewInteger(allocatePendingID()), query.NewInteger(time.Now().UnixMicro()), query.NewInteger(int64(binary.LittleEndian.Uint64(inputs.ID.Seed[:]))),
			query.NewText(e.names.database), query.NewText(item.channel), query.NewText(item.payload), query.NewInteger(e.GetProcessID()),
		}); err != nil {
			return err
		}
	}
	if inputs.Role == RoleWriter {
		return e.trimNotifications(len(isStored))
	}
	return nil
}

// trimNotifications follows the addition of addedCount rows to the queue, and on average removes up to twice as many.
func (e *Executor) trimNotifications(addedCount int) error {
	const interval = 16
	if e.untrimmedCount += addedCount; e.untrimmedCount < interval {
		return nil
	}
	limit := query.NewInteger(2 * int64(e.untrimmedCount))
	e.untrimmedCount = 0
	_, err := e.QueryRow(trimNotificationsSQL, query.NewInteger(time.Now().Add(-notificationRetention).UnixMicro()), limit)
	return err
}

func (e *Executor) countPendingNotifications() (int, error) {
	row, err := e.QueryRow("SELECT count(*) FROM " + catalog.PendingNotificationTableName)
	if err != nil {
		return 0, err
	}
	return int(row[0].Integer()), nil
}

// movePendingNotifications runs on the writer.
func (e *Executor) movePendingNotifications() error {
	count, err := e.countPendingNotifications()
	if count == 0 {
		return err
	}
	if _, err = e.QueryRow(movePendingSQL, query.NewInteger(time.Now().UnixMicro())); err == nil {
		_, err = e.QueryRow("DELETE FROM " + catalog.PendingNotificationTableName)
	}
	if err != nil {
		return err
	}
	return e.trimNotifications(count)
}
