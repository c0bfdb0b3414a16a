package pgwire

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/zeebo/xxh3"

	"quorate/internal/clientsession"
	"quorate/internal/postgres/types"
	"quorate/internal/protocol/pgwire/command"
	"quorate/internal/query"
	"quorate/internal/query/change"
	"quorate/internal/service"
	"quorate/internal/sql/sqlstate"
)

// executeReplicationScript runs a simple query on a connection with the parameter replication=database.
func (c *connection) executeReplicationScript(script string) error {
	parsed, err := command.ParseReplication(script)
	if parsed == nil && err == nil {
		return c.executePostgresScript(script)
	}
	if err := cmp.Or(err, c.session.CheckUsable(), c.authorizeUser(false)); err != nil {
		return err
	}
	switch parsed.Verb {
	case command.IdentifySystem:
		err = c.identifySystem()
	case command.CreateReplicationSlot:
		err = c.createReplicationSlot(parsed)
	case command.DropReplicationSlot:
		if _, err = c.findReplicationSlot(parsed.SlotName); err == nil {
			err = c.server.options.Changes.DropSlot(c.ctx, parsed.SlotName)
		}
	default:
		err = c.startReplication(parsed)
	}
	if err == nil {
		c.output.appendMessage(&pgproto3.CommandComplete{CommandTag: []byte(parsed.Verb)})
	}
	return err
}

// appendTextRow sends a result of one row. It takes pairs of a column's name and its text, which is empty for NULL.
func (c *connection) appendTextRow(pairs ...string) {
	var description pgproto3.RowDescription
	var row pgproto3.DataRow
	for ; len(pairs) > 0; pairs = pairs[2:] {
		description.Fields = append(description.Fields, pgproto3.FieldDescription{Name: []byte(pairs[0]), DataTypeOID: types.Text.OID, DataTypeSize: -1, TypeModifier: -1})
		if row.Values = append(row.Values, nil); pairs[1] != "" {
			row.Values[len(row.Values)-1] = []byte(pairs[1])
		}
	}
	c.output.appendMessage(&description)
	c.output.appendMessage(&row)
}

func (c *connection) getDatabaseName() string {
	return c.settings.Current.GetStatementSettings().Database
}

// identifySystem always reports timeline 1, because a slot checks the history of a position itself.
func (c *connection) identifySystem() error {
	status := c.server.node.GetStatus()
	c.appendTextRow("systemid", strconv.FormatUint(xxh3.HashString(status.ClusterID)>>1, 10), "timeline", "1",
		"xlogpos", types.FormatLSN(change.GetEndLSN(status.CommitIndex)), "dbname", c.getDatabaseName())
	return nil
}

func (c *connection) findReplicationSlot(name string) (change.Slot, error) {
	slot, err := c.server.options.Changes.FindSlot(c.ctx, name)
	if err == nil && (slot.Plugin == "" || slot.Database != c.getDatabaseName()) {
		err = query.NewSQLError(sqlstate.ObjectNotInPrerequisiteState, `replication slot "%s" was not created for logical replication in this database`, name)
	}
	return slot, err
}

// checkReplicationOptions refuses a name that accepted lacks, and a value that it does not list. A nil list accepts any value.
func checkReplicationOptions(options map[string]string, accepted map[string][]string) error {
	for name, value := range options {
		if values, isKnown := accepted[name]; !isKnown || values != nil && !slices.Contains(values, strings.ToLower(value)) {
			return query.NewSQLError(sqlstate.FeatureNotSupported, "the replication option %.64s with the value %.64q is not supported", name, value)
		}
	}
	return nil
}

var falseTexts = []string{"false", "off", "0"}

// createReplicationSlot exports no snapshot, which is PostgreSQL's default, so its result names none.
func (c *connection) createReplicationSlot(parsed *command.Replication) error {
	if parsed.Plugin != change.PluginPostgres {
		return query.NewSQLError(sqlstate.FeatureNotSupported, "the output plugin %.64q is not supported", parsed.Plugin).WithHint("Use pgoutput.")
	}
	if err := checkReplicationOptions(parsed.Options, map[string][]string{"snapshot": {"export", "nothing", "use"}, "two_phase": falseTexts, "failover": nil}); err != nil {
		return err
	}
	usesSnapshot, current := strings.EqualFold(parsed.Options["snapshot"], "use"), c.settings.Current
	if usesSnapshot && (c.session.Status() == clientsession.StatusIdle || c.session.Traits.HasStatements || !current.IsReadOnly || current.Isolation != service.IsolationSerializable) {
		return query.NewSQLError(sqlstate.ObjectNotInPrerequisiteState, "SNAPSHOT 'use' must begin a read-only transaction block at REPEATABLE READ")
	}
	slot, err := c.server.options.Changes.CreateSlot(c.ctx, change.Slot{Name: parsed.SlotName, Database: c.getDatabaseName(), Plugin: parsed.Plugin})
	if err == nil && usesSnapshot {
		if slot.ConfirmedIndex, err = c.takeSnapshot(); err == nil {
			err = c.server.options.Changes.ConfirmSlot(c.ctx, slot.Name, c.server.options.Changes.GetPosition(&slot, slot.ConfirmedIndex))
		}
	}
	if err == nil {
		c.appendTextRow("slot_name", slot.Name, "consistent_point", types.FormatLSN(change.GetEndLSN(slot.ConfirmedIndex)), "snapshot_name", "", "output_plugin", slot.Plugin)
	}
	return err
}

// takeSnapshot runs the first statement of the transaction, and returns the log index of the version that it reads from then on.
func (c *connection) takeSnapshot() (index uint64, _ error) {
	c.session.AddStatement(false, false)
	if err := c.acquireTransaction(true); err != nil {
		return 0, err
	}
	var collector query.Collector
	outcome, err := c.session.Run(c.ctx, &query.Statement{
		SQL: "SELECT pg_catalog.pg_current_wal_lsn()", Analysis: query.Analysis{IsKnown: true, Verb: query.VerbSelect}, Settings: c.settings.Current.GetStatementSettings(),
	}, &collector)
	if err := cmp.Or(err, collector.EndStatement(outcome)); err != nil {
		return 0, err
	}
	return change.FindIndex(types.GetLSN(collector.Results[0].Rows[0][0])), nil
}
