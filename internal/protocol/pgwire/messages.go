package pgwire

import (
	"cmp"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"quorate/internal/platform/codec"
	"quorate/internal/protocol/pgwire/command"
	"quorate/internal/protocol/pgwire/wire"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// syncTimeout is how long a Flush waits for a Sync that was sent right behind it.
const syncTimeout = 2 * time.Millisecond

func (c *connection) handleSimpleQuery(body []byte) error {
	fields := wire.NewFields(body)
	script := fields.ReadString()
	if err := fields.Finish("Query"); err != nil {
		return err
	}
	c.replaceStatement("", nil)
	c.closePortal("")
	executeScript := c.executeTranslatedScript
	if c.isReplication {
		executeScript = c.executeReplicationScript
	} else if c.settings.IsPostgres() {
		executeScript = c.executePostgresScript
	}
	err := executeScript(script)
	if err == nil {
		err = c.completeStatements()
	}
	if err != nil && !c.settings.IsPostgres() {
		c.splitTrigger.recordFailedScript(script)
	}
	return err
}

func (c *connection) executeSimpleStatement(bound binding) error {
	if bound.ParameterCount > 0 && bound.literalText == "" {
		return sqlstate.NewError(sqlstate.UndefinedParameter, "there is no parameter $%d in a simple query", bound.ParameterCount)
	}
	if err := c.executeCommand(&execution{binding: bound, description: describeRowsOnly}); err != nil {
		return err
	}
	return c.checkQueueSize()
}

// parseStatement takes the fields that follow the statement name in a Parse message.
func (c *connection) parseStatement(definition []byte) (*statement, error) {
	if c.settings.IsPostgres() {
		template, err := c.server.templates.GetTemplate(definition)
		return &statement{Template: template}, err
	}
	template, err := c.getTemplate(definition)
	if err != nil {
		return nil, err
	}
	return newStatement(template), nil
}

func (c *connection) handleParse(body []byte) error {
	fields := wire.NewFields(body)
	name := fields.ReadString()
	if name == "" {
		c.replaceStatement("", nil)
	}
	prepared, err := c.parseStatement(fields.Rest())
	if err == nil {
		err = c.checkCommand(prepared.Kind)
	}
	if err == nil && name != "" {
		err = c.statements.checkInsertion(name, prepared.Template)
	}
	if err != nil {
		return err
	}
	// An unnamed statement that is bound at once is planned when it runs, mostly without Describe.
	if name != "" || !c.isNextMessage('B') {
		if err := c.planStatement(prepared); err != nil {
			return err
		}
	}
	c.replaceStatement(name, prepared)
	c.output.appendEncoded(wire.ParseComplete)
	return nil
}

func (c *connection) handleBind(body []byte) error {
	header := wire.NewFields(body)
	portalName, statementName := header.ReadString(), header.ReadString()
	fields := wire.NewFields(c.retainBindData(portalName, header.Rest()))
	bound := binding{parameterFormats: fields.ReadFormats()}
	valueCount := fields.ReadCount()
	bound.parameterData = fields.Rest()
	for index := 0; index < valueCount && len(fields.Rest()) > 0; index++ {
		fields.ReadParameter()
	}
	bound.resultFormats = fields.ReadFormats()
	err := fields.Finish("Bind")
	if err != nil {
		return err
	}
	if bound.statement, err = c.statements.getStatement(statementName); err != nil {
		return err
	}
	if valueCount != len(bound.DeclaredTypes) || !bound.parameterFormats.CanDescribe(valueCount) {
		return sqlstate.NewError(sqlstate.ProtocolViolation,
			"Bind message supplies %d parameters in %d formats, but prepared statement %.64q requires %d",
			valueCount, len(bound.parameterFormats)/2, statementName, len(bound.DeclaredTypes))
	}
	if err := c.checkCommand(bound.Kind); err != nil {
		return err
	}
	if err := c.portals.addPortal(portalName, &bound, len(body)+bound.EstimateBytes()); err != nil {
		return err
	}
	c.output.appendEncoded(wire.BindComplete)
	return nil
}

// parseTarget parses the body of a Describe or Close message.
func parseTarget(body []byte, messageName string) (isPortal bool, name string, err error) {
	fields := wire.NewFields(body)
	kind, name := codec.AliasString(fields.ReadBytes(1)), fields.ReadString()
	if kind != "P" && kind != "S" {
		return false, "", sqlstate.NewError(sqlstate.ProtocolViolation, "invalid %s message subtype %q", messageName, kind)
	}
	return kind == "P", name, fields.Finish(messageName)
}

func (c *connection) handleDescribe(body []byte) error {
	isPortal, name, err := parseTarget(body, "Describe")
	if err != nil {
		return err
	}
	if !isPortal {
		return c.describeStatement(name)
	}
	described, err := c.portals.getPortal(name)
	if err == nil {
		err = c.checkCommand(described.Kind)
	}
	if err != nil {
		return err
	}
	if described.state == portalReady && described.ReturnsRows && c.isNextMessage('E') {
		c.portals.undescribed = described
		return nil
	}
	return c.describePortal(described)
}

func (c *connection) describeStatement(name string) error {
	described, err := c.statements.getStatement(name)
	if err == nil {
		err = c.checkCommand(described.Kind)
	}
	if err == nil {
		err = c.planStatement(described)
	}
	if err != nil {
		return err
	}
	c.output.appendMessage(&pgproto3.ParameterDescription{ParameterOIDs: described.getParameterTypes()})
	return c.appendDescription(binding{statement: described})
}

func (c *connection) describePortal(described *portal) error {
	if described.Kind == command.KindSQL && !described.ReturnsRows {
		c.output.appendEncoded(wire.NoData)
		return nil
	}
	return c.appendDescription(described.binding)
}

func (c *connection) handleExecute(body []byte) error {
	fields := wire.NewFields(body)
	name, rowLimit := fields.ReadString(), int64(max(0, fields.ReadInt32()))
	description := describeNothing
	if undescribed := c.portals.undescribed; undescribed != nil {
		if c.portals.undescribed = nil; undescribed == c.portals.findPortal(name) {
			description = describeAlways
		} else if err := c.describePortal(undescribed); err != nil {
			return err
		}
	}
	if err := fields.Finish("Execute"); err != nil {
		return err
	}
	executed, err := c.portals.getPortal(name)
	if err != nil {
		return err
	}
	if executed.state != portalReady {
		return c.resumePortal(executed, name, rowLimit)
	}
	run := execution{binding: executed.binding, description: description}
	if executed.state = portalDone; rowLimit > 0 && executed.ReturnsRows {
		executed.state, run.portal, run.rowLimit = portalQueued, executed, rowLimit
	}
	return c.executeCommand(&run)
}

// resumePortal handles every Execute message for a portal but the first.
func (c *connection) resumePortal(resumed *portal, name string, rowLimit int64) error {
	if err := c.checkCommand(resumed.Kind); err != nil {
		return err
	}
	if resumed.state == portalQueued {
		if err := c.runQueueInteractively(); err != nil {
			return err
		}
	}
	switch {
	case resumed.state == portalSuspended:
		if err := c.authorizeStatement(false); err != nil {
			return err
		}
		defer c.startStatementTimer()()
		return c.fetchRows(resumed, rowLimit)
	case resumed.state == portalDone && (resumed.ReturnsRows || resumed.Description != nil && resumed.Description.ReturnsRows):
		c.encoder.startStatement(&c.output, &execution{binding: resumed.binding})
		c.encoder.hasColumns = true
		c.encoder.appendCompletion(query.Outcome{Tag: cmp.Or(resumed.tag, "SELECT")})
		return nil
	default:
		return sqlstate.NewError(sqlstate.ObjectNotInPrerequisiteState, "portal %.64q cannot be run again", name)
	}
}

func (c *connection) handleClose(body []byte) error {
	isPortal, name, err := parseTarget(body, "Close")
	if err != nil {
		return err
	}
	if isPortal {
		c.closePortal(name)
	} else {
		c.replaceStatement(name, nil)
	}
	c.output.appendEncoded(wire.CloseComplete)
	return nil
}

func (c *connection) handleFlush() error {
	if !c.queue.isEmpty() {
		// Some drivers send Flush right before Sync. That needs no interactive transaction.
		if !c.reader.HasBufferedInput() {
			c.setReadTimeout(syncTimeout)
		}
		if c.isNextMessage('S') {
			return nil
		}
		if err := c.runQueueInteractively(); err != nil {
			return err
		}
	}
	c.flushOutput()
	return nil
}
