package pgwire

import (
	"cmp"
	"encoding/binary"
	"strings"

	"quorate/internal/clientsession"
	"quorate/internal/postgres/scan"
	"quorate/internal/postgres/types"
	"quorate/internal/protocol/pgwire/command"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// executePrepare runs PREPARE.
func (c *connection) executePrepare(run *execution) error {
	var declaredTypes []uint32
	if typeNames := run.Postgres.Operands; len(typeNames) > 0 {
		description, err := c.describeSQL(new(c.newPostgresStatement("SELECT CAST(NULL AS " + strings.Join(typeNames, "\n), CAST(NULL AS ") + "\n)")))
		if err != nil {
			return removePosition(err)
		}
		for _, column := range description.Columns {
			declaredTypes = append(declaredTypes, column.TypeOID)
		}
	}
	template, err := command.NewPostgresTemplate(strings.Clone(run.SQL), declaredTypes)
	if err == nil {
		err = c.statements.checkInsertion(run.Name, template)
	}
	if err != nil {
		return err
	}
	prepared := &statement{Template: template, scriptOffset: run.scriptOffset + run.Postgres.PositionOffset}
	if err := c.planStatement(prepared); err != nil {
		return err
	}
	c.replaceStatement(run.Name, prepared)
	return nil
}

// removePosition applies to the error of a text that the adapter has composed.
func removePosition(err error) error {
	if failure := query.ConvertError(err); failure.Position > 0 {
		return addPositionOffset(failure, -failure.Position)
	}
	return err
}

// executePrepared runs EXECUTE.
func (c *connection) executePrepared(run *execution) error {
	prepared, err := c.statements.getStatement(run.Name)
	if err != nil {
		return err
	}
	arguments := run.Postgres.Operands
	if prepared.Kind == command.KindExecute {
		return query.NewSQLError(sqlstate.FeatureNotSupported, "prepared statement %.64q is an EXECUTE itself", run.Name)
	}
	if len(arguments) != len(prepared.DeclaredTypes) && len(prepared.DeclaredTypes) > 0 {
		return query.NewSQLError(sqlstate.SyntaxError, "wrong number of parameters for prepared statement %.64q", run.Name).
			WithDetail("Expected %d parameters but got %d.", len(prepared.DeclaredTypes), len(arguments))
	}
	data, isLiteral := encodeLiterals(arguments)
	if !isLiteral && len(prepared.DeclaredTypes) > 0 {
		if data, err = c.evaluateArguments(arguments, prepared.described.ParameterTypes); err != nil {
			return removePosition(err)
		}
	}
	return c.executeCommand(&execution{
		binding: binding{statement: prepared, parameterData: data, resultFormats: run.resultFormats}, description: run.description,
	})
}

func appendParameter(data []byte, text string) []byte {
	return append(binary.BigEndian.AppendUint32(data, uint32(len(text))), text...)
}

// encodeLiterals returns the values of a Bind message in the text format, if each argument is a string or an unsigned integer.
func encodeLiterals(arguments []string) (data []byte, isLiteral bool) {
	for _, argument := range arguments {
		scanner := scan.NewScanner(argument)
		token := scanner.Next()
		text, isDecoded := token.Text, token.Kind == scan.Number && strings.Trim(token.Text, "0123456789") == ""
		if token.Kind == scan.String {
			text, isDecoded = scan.DecodeString(token.Text)
		}
		if !isDecoded || scanner.Next().Kind != scan.End {
			return nil, false
		}
		data = appendParameter(data, text)
	}
	return data, true
}

// evaluateArguments is encodeLiterals for any expressions, which it runs in a statement of the current transaction.
func (c *connection) evaluateArguments(arguments []string, parameterTypes []uint32) ([]byte, error) {
	expressions := make([]string, len(arguments))
	for index, argument := range arguments {
		expressions[index] = "(" + argument + "\n)"
		if builtin := types.FindByOID(parameterTypes[index]); builtin != nil {
			expressions[index] += `::pg_catalog."` + builtin.Name + `"`
		}
	}
	template, err := command.NewPostgresTemplate("SELECT "+strings.Join(expressions, ", "), nil)
	if err != nil {
		return nil, err
	}
	run := execution{binding: binding{statement: &statement{Template: template}}, settings: c.settings.Current}
	if err := cmp.Or(c.runQueueInteractively(), c.admitStatement(&run)); err != nil {
		return nil, err
	}
	var data []byte
	_, err = c.runForAdapter(&run, &argumentEncoder{encoder: resultEncoder{run: run}, data: &data})
	if err == nil && data == nil {
		err = query.NewSQLError(sqlstate.FeatureNotSupported, "set-returning functions are not allowed in EXECUTE parameters")
	}
	return data, err
}

// runForAdapter is runInteractively for a statement whose result the client does not receive.
func (c *connection) runForAdapter(run *execution, rows clientsession.RowWriter) (query.Outcome, error) {
	defer c.startStatementTimer()()
	if run.IsWrite || run.LocksRows || !c.session.CanReadLocally() {
		if err := c.acquireTransaction(true); err != nil {
			return query.Outcome{}, err
		}
	}
	sql, _ := c.buildPostgresStatement(run, nil)
	outcome, err := c.session.Run(c.ctx, &sql, rows)
	c.encoder.startStatement(&c.output, run)
	c.encoder.appendNotices(outcome)
	return outcome, err
}

// argumentEncoder stores the fields of a DataRow, which have the layout of a Bind message's values.
type argumentEncoder struct {
	encoder resultEncoder
	data    *[]byte
}

func (a *argumentEncoder) BeginRows(columns []query.Column) error {
	return a.encoder.selectFormats(columns)
}

func (a *argumentEncoder) WriteRow(row []query.Value) error {
	const headerBytes = 7 // The type, length and field count.
	if *a.data != nil {
		return query.NewSQLError(sqlstate.FeatureNotSupported, "set-returning functions are not allowed in EXECUTE parameters")
	}
	message, err := a.encoder.appendTypedRow(nil, row)
	if err == nil {
		*a.data = message[headerBytes:]
	}
	return err
}
