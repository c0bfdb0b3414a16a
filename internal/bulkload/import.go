package bulkload

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"quorate/internal/postgres/copyformat"
	"quorate/internal/postgres/scan"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/syntax"
)

// RowDecoder returns the values in one line of an import. They are valid until the next call.
type RowDecoder func(line []byte) ([]query.Value, error)

// Import inserts rows, one in each line of its input, into a table of either dialect as one transaction.
type Import struct {
	Database service.Database
	// Request holds the options of the final request, and any statements that precede the insertion.
	Request query.Request
	// Settings is nil for query.DefaultDatabase.
	Settings *query.Settings
	Table    string
	Columns  []string
	// NewDecoder is called for each chunk, possibly concurrently.
	NewDecoder func() RowDecoder
}

// Run returns the outcome of a successful import. The error of a row has its number as its query.Error.Position.
func (i *Import) Run(ctx context.Context, source io.Reader) (query.Outcome, error) {
	input := &lineReader{source: bufio.NewReader(source), rowNumber: 1}
	chunk, err := input.readChunk(MaxDirectBytes)
	if err != nil {
		return query.Outcome{}, err
	}
	if input.hasEnded {
		return i.insertChunk(ctx, chunk, query.LoadInsert)
	}
	upload, err := i.beginUpload(ctx)
	if err != nil {
		return query.Outcome{}, err
	}
	defer upload.Discard()
	for err = upload.Add(chunk); err == nil && !input.hasEnded; {
		if chunk, err = input.readChunk(ChunkBytes); err == nil {
			err = upload.Add(chunk)
		}
	}
	statement := i.newStatement(nil, 0)
	if err == nil {
		var inputHash []byte
		statement.Load, inputHash, err = upload.Finish(ctx)
		statement.Parameters[0] = query.NewBlob(inputHash)
	}
	if invalid, found := errors.AsType[*InvalidChunkError](err); found && i.Settings != nil {
		return i.insertChunk(ctx, invalid.Chunk, query.LoadExplain)
	} else if err != nil {
		return query.Outcome{}, err
	}
	return i.executeStatement(ctx, statement)
}

// newStatement returns the statement for the rows in content, which follow earlierRowCount others.
func (i *Import) newStatement(content []byte, earlierRowCount int64) query.Statement {
	names, quote := make([]string, len(i.Columns)), syntax.QuoteIdentifier
	if i.Settings != nil {
		quote = types.QuoteIdentifier
	}
	parameters := []query.Value{query.NewBlob(content), query.NewText(i.Table)}
	for index, name := range i.Columns {
		names[index], parameters = quote(name), append(parameters, query.NewText(name))
	}
	target := quote(i.Table) + " (" + strings.Join(names, ", ") + ")"
	if i.Settings == nil {
		sql := "INSERT INTO " + target + " VALUES (?" + strings.Repeat(", ?", len(names)-1) + ")"
		return query.Statement{SQL: sql, Parameters: parameters, EnforcesTypes: true, Analysis: syntax.SQLite.Summarize(sql).Analysis}
	}
	sql := "COPY " + target + " FROM STDIN"
	return query.Statement{
		SQL: sql, Parameters: []query.Value{parameters[0], query.NewInteger(earlierRowCount + 1)}, Settings: i.Settings, Analysis: scan.Classify(sql).Analysis,
	}
}

// insertChunk runs one statement that holds the rows.
func (i *Import) insertChunk(ctx context.Context, chunk Chunk, action query.LoadAction) (query.Outcome, error) {
	appendRow := appendCopyRow
	if i.Settings == nil {
		appendRow = query.AppendRow
	}
	content, err := i.encodeRows(chunk, appendRow)
	if err != nil {
		return query.Outcome{}, err
	}
	statement := i.newStatement(content, chunk.FirstRowNumber-1)
	if i.Settings == nil || action == query.LoadExplain {
		statement.Load.Action = action
	}
	return i.executeStatement(ctx, statement)
}

func (i *Import) executeStatement(ctx context.Context, statement query.Statement) (query.Outcome, error) {
	request := i.Request
	request.Statements, request.Atomic, request.Batched = append(slices.Clip(request.Statements), statement), true, false
	var results query.Collector
	if _, err := i.Database.Execute(ctx, &request, &results); err != nil {
		return query.Outcome{}, err
	}
	outcome := results.Results[len(results.Results)-1].Outcome
	if outcome.Error == nil {
		return outcome, nil
	}
	failure := *outcome.Error
	if i.Settings != nil { // PostgreSQL's error has the row only in its context.
		_, location, _ := strings.Cut(failure.Context, ", line ")
		failure.Position = 0
		_, _ = fmt.Sscan(strings.NewReplacer(",", " ", ":", " ").Replace(location), &failure.Position)
	}
	return outcome, &failure
}

func (i *Import) beginUpload(ctx context.Context) (*Upload, error) {
	config := Config{Database: i.Database, Statement: i.newStatement(nil, 0)}
	plan, err := Describe(ctx, i.Database, config.Statement)
	switch {
	case err != nil:
	case i.Settings == nil:
		err = i.configureRecords(&config, plan)
	default:
		node, _ := scan.Parse(config.Statement.SQL) // Describe has parsed it.
		var options *copyformat.Options
		if options, err = copyformat.ParseOptions(node.GetCopyStmt()); err == nil {
			err = config.ConfigureCopy(plan, options)
		}
		config.Format = copyTextFormat{i, config.Format}
	}
	if err != nil {
		return nil, err
	}
	return Begin(ctx, config)
}

// forEachRow stops if visit returns false.
func (i *Import) forEachRow(chunk Chunk, visit func(row []query.Value) bool) (isComplete bool, _ error) {
	decodeRow, rowNumber := i.NewDecoder(), chunk.FirstRowNumber
	for line := range bytes.Lines(chunk.Data) {
		if isBlank(line) {
			continue
		}
		row, err := decodeRow(line)
		if err == nil && len(row) != len(i.Columns) {
			err = fmt.Errorf("the row has %d values, expected %d", len(row), len(i.Columns))
		}
		if err != nil {
			failure := query.NewError(query.ClassInvalid, "%v", err)
			failure.Position = int(rowNumber)
			return false, failure
		}
		if rowNumber++; !visit(row) {
			return false, nil
		}
	}
	return true, nil
}

func (i *Import) encodeRows(chunk Chunk, appendRow func([]byte, []query.Value) []byte) ([]byte, error) {
	content := make([]byte, 0, len(chunk.Data))
	_, err := i.forEachRow(chunk, func(row []query.Value) bool {
		content = appendRow(content, row)
		return true
	})
	return content, err
}

// lineReader divides the input of an Import into chunks of whole lines.
type lineReader struct {
	source    *bufio.Reader
	rowNumber int64
	hasEnded  bool
}

// readChunk returns at least sizeBytes, unless the input ends.
func (r *lineReader) readChunk(sizeBytes int) (Chunk, error) {
	data := make([]byte, sizeBytes, sizeBytes+sizeBytes/64)
	length, err := io.ReadFull(r.source, data)
	for data = data[:length]; err == nil && data[len(data)-1] != '\n'; {
		if len(data) >= query.MaxValueBytes {
			return Chunk{}, query.NewError(query.ClassLimit, "a row after row %d exceeds the limit of %d bytes", r.rowNumber-1, query.MaxValueBytes)
		}
		var rest []byte
		if rest, err = r.source.ReadSlice('\n'); errors.Is(err, bufio.ErrBufferFull) {
			err = nil
		}
		data = append(data, rest...)
	}
	if r.hasEnded = err == io.EOF || err == io.ErrUnexpectedEOF; err != nil && !r.hasEnded { //nolint:errorlint // A wrapped one is a failure of the source.
		return Chunk{}, err
	}
	chunk := Chunk{Data: data, FirstRowNumber: r.rowNumber}
	for line := range bytes.Lines(data) {
		if !isBlank(line) {
			r.rowNumber++
		}
	}
	return chunk, nil
}

func isBlank(line []byte) bool { return len(bytes.TrimSpace(line)) == 0 }
