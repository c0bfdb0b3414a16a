package httpapi

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"unicode/utf8"

	"github.com/go-faster/jx"
	"github.com/valyala/fasthttp"

	"quorate/api"
	"quorate/internal/bulkload"
	"quorate/internal/protocol/jsontext"
	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// serveImport inserts the rows of a body of any size, which has a JSON array in each line, as one transaction.
func (s *Server) serveImport(request *fasthttp.RequestCtx, _ api.Role) error {
	exchange := s.beginExchange(request)
	defer exchange.finish()
	err := exchange.readOptions(request)
	job := bulkload.Import{Database: s.node, Request: exchange.request, Table: string(request.QueryArgs().Peek("table")), NewDecoder: newRowDecoder}
	for _, name := range request.QueryArgs().PeekMulti("column") {
		job.Columns = append(job.Columns, string(name))
	}
	for _, text := range request.QueryArgs().PeekMulti("pragma") {
		statement := query.Statement{SQL: string(text), Analysis: syntax.SQLite.Summarize(string(text)).Analysis}
		if statement.Analysis.Verb != query.VerbPragma || len(syntax.Split(statement.SQL)) != 1 || exchange.parameters.isPostgres() {
			err = query.NewError(query.ClassInvalid, "the URL parameter pragma is %.100q, expected one PRAGMA statement for the database %s", text, query.DefaultDatabase)
		}
		job.Request.Statements = append(job.Request.Statements, statement)
	}
	if err == nil && (job.Table == "" || len(job.Columns) == 0) {
		err = query.NewError(query.ClassInvalid, "an import needs the URL parameter table, and a parameter column for each value of a row")
	}
	if err == nil && exchange.parameters.isPostgres() {
		job.Settings, err = exchange.buildSettings()
	}
	if err != nil {
		return err
	}
	body, err := openBody(request, math.MaxInt)
	if err != nil {
		return err
	}
	ctx, cancel := exchange.parameters.applyTimeout(exchange.roundTrip.context)
	defer cancel()
	outcome, err := job.Run(ctx, &body)
	if failure, found := errors.AsType[*query.Error](err); found && failure.Position > 0 {
		converted := convertError(failure, true)
		converted.rowNumber = failure.Position
		return converted
	} else if err != nil {
		return err
	}
	return writeDocument(request, object{"results": []object{{"rows_affected": outcome.RowsAffected}}}, exchange.parameters.pretty)
}

// newRowDecoder returns a decoder of arrays whose elements have the forms of parameters.
func newRowDecoder() bulkload.RowDecoder {
	var decoder requestDecoder
	var content []byte
	return func(line []byte) ([]query.Value, error) {
		if !utf8.Valid(line) {
			return nil, errors.New("the row is not valid UTF-8")
		}
		content = append(content[:0], bytes.TrimPrefix(line, []byte(byteOrderMark))...) // The decoder overwrites it.
		if unit := jsontext.ReplaceUnpairedSurrogates(content); unit != 0 {
			return nil, fmt.Errorf(`the surrogate \u%04x has no partner`, unit)
		}
		decoder.json.ResetBytes(content)
		if decoder.decoded, decoder.values = content[:0], decoder.values[:0]; decoder.json.Next() != jx.Array {
			return nil, errors.New("expected a JSON array of values in each line")
		}
		if err := decoder.decodeArray(func(int) error { return decoder.appendValue() }); err != nil {
			return nil, fmt.Errorf("value %d: %w", len(decoder.values)+1, err)
		}
		if decoder.json.Next() != jx.Invalid || !errors.Is(decoder.json.Skip(), io.EOF) {
			return nil, errors.New("unexpected text after the array of values")
		}
		return decoder.values, nil
	}
}
