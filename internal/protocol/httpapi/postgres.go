package httpapi

import (
	"cmp"
	"math"
	"slices"
	"strconv"

	"quorate/api"
	"quorate/internal/postgres/scan"
	"quorate/internal/postgres/settings"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// postgresRequest is the state of a request for a PostgreSQL database. As a query.ResultWriter it turns stored values
// into those of JSON: numbers, booleans and bytes keep their kind, and any other value becomes its text format.
type postgresRequest struct {
	query.ResultWriter
	// isReported has one element for each statement that has not ended. Of a script, only the last result is reported.
	isReported []bool
	formats    types.Context
	// valueTypes has nil for a column of query.FormattedValueOID.
	valueTypes []*types.Type
	row        []query.Value
	text       []byte
}

func (p *urlParameters) isPostgres() bool {
	return p.database != "" && p.database != query.DefaultDatabase
}

// isDatabaseCommand reports whether the request is CREATE DATABASE or DROP DATABASE for query.DefaultDatabase, which is the only
// database of an upgraded cluster. It follows the analysis.
func (e *exchange) isDatabaseCommand() bool {
	statements := e.request.Statements
	if e.parameters.isPostgres() || len(statements) != 1 || !statements[0].Analysis.ChangesSchema {
		return false
	}
	scanner := scan.NewScanner(statements[0].SQL)
	verb := scanner.Next()
	return (verb.IsWord("create") || verb.IsWord("drop")) && scanner.Next().IsWord("database")
}

func (e *exchange) buildSettings() (*query.Settings, error) {
	values := map[string]string{}
	for name, value := range map[string]string{"search_path": e.parameters.searchPath, "timezone": e.parameters.timeZone} {
		if value == "" {
			continue
		}
		normalized, err := settings.Normalize(name, value)
		if err != nil {
			return nil, query.NewError(query.ClassInvalid, "%v", err)
		}
		values[name] = normalized
	}
	return query.NewSettings(cmp.Or(e.parameters.database, query.DefaultDatabase), cmp.Or(e.roundTrip.client.User, api.DefaultUser), values), nil
}

// preparePostgresRequest gives each statement of the decoded strings its own element of e.request.Statements.
func (e *exchange) preparePostgresRequest() error {
	statementSettings, err := e.buildSettings()
	if err != nil {
		return err
	}
	var statements []query.Statement
	e.postgres = postgresRequest{formats: types.Context{Settings: settings.GetFormats(statementSettings)}}
	for index, decoded := range e.request.Statements {
		text, rest, _ := scan.CutStatement(decoded.SQL)
		for isFirst := true; text != "" || isFirst; isFirst = false {
			next, remaining, _ := scan.CutStatement(rest)
			summary := scan.Classify(text)
			if refusal := findRefusal(&decoded, text, summary, next != ""); refusal != "" {
				return query.NewError(query.ClassInvalid, "statement %d %s", index+1, refusal)
			}
			if len(statements) == maxStatementCount {
				return query.NewError(query.ClassLimit, "the request has more than %d statements", maxStatementCount)
			}
			statements = append(statements, query.Statement{SQL: text, Parameters: decoded.Parameters, Analysis: summary.Analysis, Settings: statementSettings})
			e.postgres.isReported = append(e.postgres.isReported, next == "" || e.parameters.split)
			text, rest = next, remaining
		}
	}
	if len(statements) > len(e.request.Statements) && !e.request.Atomic && len(e.request.Statements) > 1 {
		return query.NewError(query.ClassInvalid, "a string with several statements must be the only one, unless the request has the flag transaction")
	}
	e.request.Atomic = e.request.Atomic || len(statements) > len(e.request.Statements)
	e.request.Statements = statements
	return e.reserveBytes(len(statements) * bytesPerElement)
}

// findRefusal returns why text, a statement of decoded, cannot run without a session, or "".
func findRefusal(decoded *query.Statement, text string, summary scan.Summary, hasNext bool) string {
	scanner := scan.NewScanner(text)
	switch {
	case text == "":
		return "is empty"
	case len(decoded.Names) > 0:
		return "has named parameters: write $1, $2 in a PostgreSQL database"
	case hasNext && len(decoded.Parameters) > 0:
		return "has parameters and holds several statements"
	case summary.IsSessionCommand, summary.ReadsSequenceState, scanner.Next().IsWord("copy"), callsSetConfig(text):
		return "needs a session: use the PostgreSQL protocol, or the URL parameters transaction, search_path and timezone"
	}
	return ""
}

// callsSetConfig finds a call that would have no effect on the later statements of the request.
func callsSetConfig(text string) bool {
	scanner := scan.NewScanner(text)
	for token := scanner.Next(); token.Kind != scan.End; token = scanner.Next() {
		if token.IsWord("set_config") {
			return true
		}
	}
	return false
}

// BeginRows implements query.ResultWriter.
func (p *postgresRequest) BeginRows(columns []query.Column) error {
	if !p.isReported[0] {
		return nil
	}
	columns, p.valueTypes = slices.Clone(columns), p.valueTypes[:0]
	for index := range columns {
		column := &columns[index]
		valueType := types.FindByOID(cmp.Or(column.ValueTypeOID, column.TypeOID))
		if valueType == nil {
			return query.NewError(query.ClassInvalid, "column %q of the type with OID %d has no text format", column.Name, column.TypeOID)
		}
		if column.DeclaredType = valueType.SQLName; column.ValueTypeOID == query.FormattedValueOID {
			valueType, column.DeclaredType = nil, types.Text.SQLName
		}
		p.valueTypes = append(p.valueTypes, valueType)
	}
	return p.ResultWriter.BeginRows(columns)
}

// WriteRow implements query.ResultWriter.
func (p *postgresRequest) WriteRow(row []query.Value) (err error) {
	if !p.isReported[0] {
		return nil
	}
	p.row, p.text = append(p.row[:0], row[:len(p.valueTypes)]...), p.text[:0]
	for index, valueType := range p.valueTypes {
		if p.row[index], p.text, err = convertPostgresValue(&p.formats, p.text, valueType, row[index]); err != nil {
			return err
		}
	}
	return p.ResultWriter.WriteRow(p.row)
}

// convertPostgresValue returns the value for JSON, whose text it may append to buffer. valueType is nil for a result of query.AppendFormatted.
func convertPostgresValue(formats *types.Context, buffer []byte, valueType *types.Type, value query.Value) (_ query.Value, _ []byte, err error) {
	start, isFinite := len(buffer), value.Kind() == query.KindReal && !math.IsInf(value.Real(), 0)
	switch valueType {
	case types.Bool, types.Int2, types.Int4, types.Int8, types.Bytea, types.Text, types.Varchar:
		return value, buffer, nil
	}
	if value.Kind() == query.KindNull || valueType == types.Float8 && isFinite {
		return value, buffer, nil
	}
	if valueType == nil {
		text, _, _ := query.SplitFormatted(value)
		return query.NewTextBytes(text), buffer, nil
	}
	if buffer, err = valueType.AppendText(formats, buffer, value); err != nil {
		return value, nil, err
	}
	if valueType == types.Float4 && isFinite {
		shortest, _ := strconv.ParseFloat(string(buffer[start:]), 64)
		return query.NewReal(shortest), buffer, nil
	}
	return query.NewTextBytes(buffer[start:]), buffer, nil
}

// EndStatement implements query.ResultWriter.
func (p *postgresRequest) EndStatement(outcome query.Outcome) error {
	isReported := p.isReported[0]
	if p.isReported = p.isReported[1:]; !isReported && outcome.Error == nil {
		return nil
	}
	outcome.LastInsertID = 0
	return p.ResultWriter.EndStatement(outcome)
}
