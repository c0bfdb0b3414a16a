package pgwire

import (
	"strings"

	"quorate/internal/clientsession"
	"quorate/internal/platform/codec"
	"quorate/internal/postgres/settings"
	"quorate/internal/protocol/pgwire/command"
	"quorate/internal/protocol/pgwire/datatype"
	"quorate/internal/protocol/pgwire/wire"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/types"
)

// appendSessionRows appends the result of a session command. Unlike the result of a SQL statement
// it never flushes the output, because statements before it may still be queued.
func (c *connection) appendSessionRows(run *execution, rows ...[]query.Value) error {
	c.encoder.startStatement(&c.output, run)
	err := c.encoder.BeginRows(run.Description.Columns)
	for index := 0; index < len(rows) && err == nil; index++ {
		err = c.encoder.appendRow(rows[index])
	}
	if err == nil {
		c.output.buffer = wire.AppendCommandComplete(c.output.buffer, run.Tag, run.HasRowCount, int64(len(rows)))
	}
	return err
}

func (c *connection) executeShowAll(run *execution) error {
	var rows [][]query.Value
	for _, name := range c.settings.ListNames() {
		value, err := c.session.GetSetting(name)
		if err != nil {
			return err
		}
		rows = append(rows, []query.Value{query.NewText(name), query.NewText(value)})
	}
	return c.appendSessionRows(run, rows...)
}

func (c *connection) executeCalls(run *execution) (err error) {
	defer func() { c.values = resetSlice(c.values, maxRetainedCount) }()
	fields := wire.NewFields(run.parameterData)
	for index := range run.ParameterCount {
		var value query.Value
		if data, isNull := fields.ReadParameter(); !isNull {
			if value, err = datatype.DecodeValue(data, datatype.OID(run.DeclaredTypes[index]), run.parameterFormats.IsBinary(index)); err != nil {
				return sqlstate.AddContext(err, "parameter $%d", index+1)
			}
		}
		c.values = append(c.values, value)
	}
	for callIndex := range run.Calls {
		var arguments [3]query.Value
		for index, argument := range run.Calls[callIndex].Arguments {
			if arguments[index] = argument.Constant; argument.ParameterNumber > 0 {
				arguments[index] = c.values[argument.ParameterNumber-1]
			}
			if err := argument.CheckValue(arguments[index]); err != nil {
				return err
			}
		}
		result, err := c.callFunction(run.Calls[callIndex].Function, &arguments)
		if err != nil {
			return err
		}
		c.values = append(c.values, result)
	}
	return c.appendSessionRows(run, c.values[run.ParameterCount:])
}

func (c *connection) callFunction(function command.Function, arguments *[3]query.Value) (query.Value, error) {
	settingName := strings.ToLower(codec.AliasString(arguments[0].Bytes()))
	switch function {
	case command.FunctionSetConfig:
		return c.callSetConfig(settingName, arguments[1], arguments[2].Integer() != 0)
	case command.FunctionCurrentSetting:
		value, err := c.session.GetSetting(settingName)
		if isMissingAllowed := arguments[1].Integer() != 0; err != nil && isMissingAllowed {
			return query.Value{}, nil
		}
		return query.NewText(value), err
	case command.FunctionIsInRecovery:
		return types.NewBoolean(!c.server.node.IsLeader()), nil
	case command.FunctionBackendPID:
		return query.NewInteger(int64(c.processID)), nil
	case command.FunctionVersion:
		return query.NewText("PostgreSQL " + settings.ServerVersion + ", SQLite dialect"), nil
	case command.FunctionCurrentDatabase:
		return query.NewText(query.DefaultDatabase), nil
	case command.FunctionUnlockAll:
		return query.NewText(""), nil
	case command.FunctionCurrentSchema:
		return query.NewText("public"), nil
	default:
		return query.NewText(c.user), nil
	}
}

func (c *connection) callSetConfig(name string, value query.Value, isLocal bool) (query.Value, error) {
	change := query.SettingChange{Name: name, Value: codec.AliasString(value.Bytes()), IsLocal: isLocal, IsReset: value.Kind() == query.KindNull && name != ""}
	if err := c.session.ChangeSetting(change); err != nil || name == clientsession.IdempotencyKeySetting {
		return value, err
	}
	stored, err := c.session.GetSetting(name)
	return query.NewText(stored), err
}
