package pgwire

import (
	"cmp"
	"slices"

	"quorate/internal/clientsession"
	"quorate/internal/postgres/settings"
	"quorate/internal/protocol/pgwire/command"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// This file has the role and the temporary objects of a session in a PostgreSQL database.

// checkRoleChange has the database validate SET ROLE. An error ends the transaction, which undoes the change.
func (c *connection) checkRoleChange(changes []query.SettingChange) error {
	if !c.settings.IsPostgres() || !slices.ContainsFunc(changes, func(change query.SettingChange) bool {
		return !change.IsReset && (change.Name == settings.Role || change.Name == settings.SessionAuthorization)
	}) {
		return nil
	}
	_, err := c.describeSQL(new(c.newPostgresStatement("SELECT 1")))
	return err
}

// holdsSessionObjects reports whether closing the connection would lose temporary objects or notifications.
func (c *connection) holdsSessionObjects() bool {
	return c.settings.Current.TemporarySchema != "" || c.settings.Current.ListenedChannels != ""
}

// discardTemporaryObjects implements DISCARD TEMP.
func (c *connection) discardTemporaryObjects() error {
	if !c.settings.IsPostgres() {
		return nil
	}
	if err := c.runQueueInteractively(); err != nil {
		return err
	}
	if c.settings.Current.TemporarySchema != "" {
		run := &execution{binding: binding{statement: &statement{Template: command.NewDiscardTemplate()}}, settings: c.settings.Current}
		if err := c.admitStatement(run); err != nil {
			return err
		}
		if _, err := c.runForAdapter(run, nil); err != nil {
			return err
		}
		if err := c.session.ApplySettingChanges(); err != nil {
			return err
		}
	}
	return c.setInternalSetting(settings.TemporaryRoutines, "")
}

// discardPostgresState is the part of DISCARD ALL for a PostgreSQL database.
func (c *connection) discardPostgresState() error {
	if !c.settings.IsPostgres() {
		return nil
	}
	resets := []query.SettingChange{{Name: settings.SessionAuthorization, IsReset: true}, {Name: settings.Role, IsReset: true}}
	return cmp.Or(c.changeSettings(resets), c.executeUnlisten(""), c.discardTemporaryObjects())
}

// maintainTemporarySchema follows the end of a transaction. It returns a fatal error.
func (c *connection) maintainTemporarySchema() error {
	schemas, state := c.server.options.TemporarySchemas, c.settings.Current.TemporarySchema
	if schemas == nil || state == "" {
		return nil
	}
	if !c.retainsTemporarySchema {
		c.retainsTemporarySchema = true
		schemas.RetainSchema(c.session.ID)
	}
	if state == settings.CommitPreservesRows {
		return nil
	}
	// Only this session can see that the actions run after the commit.
	actions, err := schemas.RunCommitActions(c.ctx, c.settings.Current.GetStatementSettings().Database, c.session.ID)
	if err == nil {
		err = c.changeSettings(actions)
	}
	if err != nil {
		return sqlstate.NewFatal(sqlstate.AdminShutdown, "terminating connection because the actions of ON COMMIT have failed after the transaction: %v", err)
	}
	c.settings.EndTransaction(true)
	return nil
}

// completeSessionState precedes ReadyForQuery. It returns a fatal error.
func (c *connection) completeSessionState() error {
	if c.session.Status() != clientsession.StatusIdle || !c.holdsSessionObjects() && c.subscription.listener == nil {
		return nil
	}
	return cmp.Or(c.maintainTemporarySchema(), c.deliverEarlierNotifications())
}

// releaseSessionState follows the last transaction of a connection.
func (c *connection) releaseSessionState() {
	c.subscription.keepChannels("")
	if schemas := c.server.options.TemporarySchemas; schemas != nil && (c.retainsTemporarySchema || c.settings.Current.TemporarySchema != "") {
		schemas.ReleaseSchema(c.settings.Current.GetStatementSettings().Database, c.session.ID)
	}
}
