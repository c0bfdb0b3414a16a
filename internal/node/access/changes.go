package access

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"time"

	"quorate/api"
	"quorate/internal/node/changefeed"
	"quorate/internal/query"
	"quorate/internal/query/change"
	"quorate/internal/security/audit"
	"quorate/internal/service"
	"quorate/internal/sql/sqlstate"
)

// permissionLifetime is how long a stream continues after its user has lost a role or a privilege.
const permissionLifetime = time.Second

// Changes wraps the change feed. A slot belongs to its consumer and to the administrators. Creating and dropping one needs
// api.RoleWrite, and reading a table needs the privilege to select from it.
type Changes struct {
	service.Changes
	Node *Node
}

func isAdministrator(client service.Client) bool {
	return client.Role == "" || client.Role == api.RoleAdmin
}

func (c Changes) denyAccess(client service.Client, format string, arguments ...any) error {
	err := query.NewSQLError(sqlstate.InsufficientPrivilege, format, arguments...)
	c.Node.Audit.RecordEvent(audit.EventDenied, client, "reason", err.Message)
	return err
}

func (c Changes) checkConsumer(ctx context.Context, slot *change.Slot, requiredRole api.Role) error {
	switch client := service.GetClient(ctx); {
	case isAdministrator(client):
		return nil
	case !client.Role.Includes(requiredRole):
		return c.denyAccess(client, "this use of slot %s needs the role %s, and user %s has %s", slot.Name, requiredRole, client.User, client.Role)
	case client.User != slot.Consumer:
		return c.denyAccess(client, "slot %s belongs to user %s", slot.Name, slot.Consumer)
	}
	return nil
}

// CreateSlot implements service.Changes.
func (c Changes) CreateSlot(ctx context.Context, slot change.Slot) (created change.Slot, err error) {
	slot.Consumer = cmp.Or(slot.Consumer, service.GetClient(ctx).User, api.DefaultUser)
	if err := c.checkConsumer(ctx, &slot, api.RoleWrite); err != nil {
		return slot, err
	}
	if slot.Database != query.DefaultDatabase {
		if err := service.CheckDatabase(ctx, c.Node, slot.Database); err != nil {
			return slot, err
		}
	}
	err = c.Node.runAudited(ctx, audit.EventSlot, func() error {
		created, err = c.Changes.CreateSlot(ctx, slot)
		return err
	}, "operation", "create", "name", slot.Name, "database", slot.Database, "consumer", slot.Consumer)
	return created, err
}

func (c Changes) findOwnSlot(ctx context.Context, name string, requiredRole api.Role) (change.Slot, error) {
	slot, err := c.Changes.FindSlot(ctx, name)
	if err == nil {
		err = c.checkConsumer(ctx, &slot, requiredRole)
	}
	return slot, err
}

// FindSlot implements service.Changes.
func (c Changes) FindSlot(ctx context.Context, name string) (change.Slot, error) {
	return c.findOwnSlot(ctx, name, api.RoleRead)
}

// DropSlot implements service.Changes.
func (c Changes) DropSlot(ctx context.Context, name string) error {
	if _, err := c.findOwnSlot(ctx, name, api.RoleWrite); err != nil {
		return err
	}
	return c.Node.runAudited(ctx, audit.EventSlot, func() error { return c.Changes.DropSlot(ctx, name) }, "operation", "drop", "name", name)
}

// ConfirmSlot implements service.Changes.
func (c Changes) ConfirmSlot(ctx context.Context, name string, position change.Position) error {
	if _, err := c.FindSlot(ctx, name); err != nil {
		return err
	}
	return c.Changes.ConfirmSlot(ctx, name, position)
}

// OpenChanges implements service.Changes.
func (c Changes) OpenChanges(ctx context.Context, request service.ChangeRequest) (service.ChangeStream, error) {
	if _, err := c.FindSlot(ctx, request.SlotName); err != nil {
		if request.After != (change.Position{}) && query.ConvertError(err).Code == sqlstate.UndefinedObject {
			err = changefeed.NewPositionError("position %s belongs to slot %.100q, which does not exist any more", request.After, request.SlotName)
		}
		return nil, err
	}
	stream, err := c.Changes.OpenChanges(ctx, request)
	if err != nil {
		return nil, err
	}
	client := service.GetClient(ctx)
	c.Node.Audit.RecordEvent(audit.EventSlot, client, "operation", "read", "name", request.SlotName, "has_snapshot", request.HasSnapshot)
	client.Cancel = nil
	return &guardedStream{ChangeStream: stream, changes: c, client: client, publications: request.Publications}, nil
}

// tablePermission is the result of the last check of a table.
type tablePermission struct {
	checkTime  time.Time
	isReadable bool
}

// guardedStream checks the permissions of its client while it runs, and selects the tables of its publications.
type guardedStream struct {
	service.ChangeStream
	changes      Changes
	client       service.Client
	publications []string
	loginTime    time.Time
	permissions  map[uint32]tablePermission
}

// Run implements service.ChangeStream.
func (s *guardedStream) Run(ctx context.Context, handle change.Handler) error {
	ctx, s.permissions = service.WithClient(ctx, &s.client), map[uint32]tablePermission{}
	return s.ChangeStream.Run(ctx, func(event *change.Event) error {
		if err := s.checkLogin(); err != nil {
			return err
		}
		if event.Table != nil && s.publications != nil && !event.Table.IsPublished(s.publications, event.Kind) {
			return nil
		}
		if event.Table != nil && event.Table.OID != 0 && event.Kind != change.KindDrop && !isAdministrator(s.client) {
			if isReadable, err := s.checkTable(ctx, event.Table); !isReadable {
				return err
			}
		}
		return handle(event)
	})
}

func (s *guardedStream) checkLogin() error {
	if time.Since(s.loginTime) < permissionLifetime {
		return nil
	}
	s.loginTime = time.Now()
	if !s.changes.Node.RequiresAuthentication() {
		return nil
	}
	credential, found := s.changes.Node.GetCredential(s.client.User)
	if !found || !credential.Role.Includes(s.client.Role) || service.ComputeVerifierDigest(credential.Verifier) != s.client.VerifierDigest {
		return query.NewError(query.ClassUnavailable, "the role or the password of user %s has changed: log in again", s.client.User)
	}
	return nil
}

// checkTable ends the stream at a table that the user may not read, because omitting its changes would corrupt the consumer's copy.
// Nothing says who could read a table that has been dropped since, so its rows are omitted unless an earlier check has passed.
func (s *guardedStream) checkTable(ctx context.Context, table *change.Table) (isReadable bool, _ error) {
	known := s.permissions[table.OID]
	if time.Since(known.checkTime) < permissionLifetime {
		return known.isReadable, nil
	}
	request := query.Request{Statements: []query.Statement{{
		SQL: `SELECT has_table_privilege(c.oid, 'SELECT') AND has_schema_privilege(c.relnamespace, 'USAGE')
			AND (NOT c.relrowsecurity OR pg_has_role(c.relowner, 'USAGE')) FROM pg_catalog.pg_class AS c WHERE c.oid = $1`,
		Parameters: []query.Value{query.NewText(strconv.FormatUint(uint64(table.OID), 10))},
		Analysis:   query.Analysis{IsKnown: true, Verb: query.VerbSelect}, Settings: query.NewSettings(table.Database, s.client.User, nil),
	}}}
	var collector query.Collector
	if err := s.changes.Node.Query(ctx, &request, &collector); err != nil {
		return false, err
	} else if failure := collector.Results[0].Error; failure != nil {
		return false, failure
	}
	if rows := collector.Results[0].Rows; slices.ContainsFunc(rows, func(row []query.Value) bool { return row[0].Integer() == 0 }) {
		return false, s.changes.denyAccess(s.client, "permission denied for table %s", table.GetQualifiedName())
	} else if len(rows) > 0 {
		known.isReadable = true
	}
	s.permissions[table.OID] = tablePermission{time.Now(), known.isReadable}
	return known.isReadable, nil
}
