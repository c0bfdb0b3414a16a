package httpapi

import (
	"strconv"
	"time"

	"quorate/internal/protocol/jsontext"
	"quorate/internal/query"
)

// resultEncoder is a query.ResultWriter that appends the JSON response to buffer.
type resultEncoder struct {
	parameters *urlParameters
	buffer     []byte
	// sendChunk is called when buffer exceeds chunkBytes. The encoder then empties buffer.
	sendChunk   func() error
	isStreaming bool // Whether sendChunk has been called.
	entryCount  int
	firstError  *query.Error
	// The times are set only with the timings parameter.
	requestStart, entryStart time.Time

	// The state of the open entry. columns is nil between entries.
	columns []query.Column
	names   []string
	types   []string
	// entryOffset is the index in buffer that follows the entry's brace, or -1 once that was sent.
	entryOffset      int
	rowCount         int
	unknownTypeCount int
	hasWrittenTypes  bool
}

func (e *resultEncoder) beginResponse(parameters *urlParameters) {
	e.parameters, e.isStreaming, e.entryCount, e.firstError, e.columns = parameters, false, 0, nil, nil
	e.buffer = append(e.buffer[:0], `{"results":[`...)
	if parameters.timings {
		e.requestStart = time.Now()
		e.entryStart = e.requestStart
	}
}

// BeginRows implements query.ResultWriter.
func (e *resultEncoder) BeginRows(columns []query.Column) error {
	if err := e.openEntry(); err != nil {
		return err
	}
	e.columns, e.names, e.types = columns, e.names[:0], e.types[:0]
	e.rowCount, e.unknownTypeCount, e.hasWrittenTypes = 0, 0, false
	for _, column := range columns {
		name := column.Name
		if e.parameters.qualifyColumns && column.Table != "" {
			name = column.Table + "." + name
		}
		e.names, e.types = append(e.names, name), append(e.types, column.DeclaredType)
		if column.DeclaredType == "" {
			e.unknownTypeCount++
		}
	}
	if e.parameters.associative {
		renameDuplicates(e.names)
	}
	return nil
}

// WriteRow implements query.ResultWriter.
func (e *resultEncoder) WriteRow(row []query.Value) error {
	if e.unknownTypeCount > 0 {
		e.inferTypes(row)
	}
	if e.rowCount == 0 {
		e.appendHeader(true)
	} else if err := e.flushFullBuffer(); err != nil {
		return err
	}
	opening, closing := e.getBrackets()
	buffer := append(jsontext.AppendSeparator(e.buffer, e.rowCount), opening)
	for index, value := range row {
		buffer = appendValue(e.appendElementPrefix(buffer, index), value, getConversionType(&e.columns[index]), e.parameters)
	}
	e.buffer = append(buffer, closing)
	e.rowCount++
	return nil
}

// EndStatement implements query.ResultWriter.
func (e *resultEncoder) EndStatement(outcome query.Outcome) error {
	hasColumns := e.columns != nil
	if !hasColumns {
		if err := e.openEntry(); err != nil {
			return err
		}
	}
	if outcome.Error != nil {
		if e.firstError == nil {
			e.firstError = outcome.Error
		}
		e.failEntry(convertError(outcome.Error, true))
		return nil
	}
	if hasColumns {
		e.closeRows()
	} else if e.parameters.associative {
		e.buffer = append(appendKey(e.buffer, "rows"), "null"...)
	}
	if !hasColumns || e.parameters.exact {
		e.buffer = appendCount(e.buffer, "last_insert_id", outcome.LastInsertID)
		e.buffer = appendCount(e.buffer, "rows_affected", outcome.RowsAffected)
	}
	e.closeEntry()
	return nil
}

// endResponse completes the document. A requestFailure appears both as the last entry and at the
// top level, because each rqlite client checks only one of the two.
func (e *resultEncoder) endResponse(logIndex uint64, requestFailure *failure) {
	if requestFailure != nil {
		if e.columns == nil {
			e.appendEntryStart()
		}
		e.failEntry(requestFailure)
	} else if e.parameters.queue && e.firstError != nil {
		requestFailure = convertError(e.firstError, true)
	}
	e.buffer = append(e.buffer, ']')
	if requestFailure != nil {
		e.buffer = requestFailure.appendFields(e.buffer, e.parameters)
	}
	if e.parameters.queue {
		e.buffer = appendCount(e.buffer, "sequence_number", int64(logIndex))
	}
	if e.parameters.raftIndex {
		e.buffer = appendCount(e.buffer, "raft_index", int64(logIndex))
	}
	e.appendElapsedTime(e.requestStart)
	e.buffer = append(e.buffer, '}')
}

func (e *resultEncoder) flushFullBuffer() error {
	if len(e.buffer) < chunkBytes {
		return nil
	}
	e.isStreaming, e.entryOffset = true, -1
	err := e.sendChunk()
	e.buffer = e.buffer[:0]
	return err
}

func (e *resultEncoder) openEntry() error {
	err := e.flushFullBuffer()
	e.appendEntryStart()
	return err
}

func (e *resultEncoder) appendEntryStart() {
	e.buffer = append(jsontext.AppendSeparator(e.buffer, e.entryCount), '{')
	e.entryOffset = len(e.buffer)
	e.entryCount++
}

// failEntry replaces the content of the open entry, or follows it if rows have been sent.
func (e *resultEncoder) failEntry(entryFailure *failure) {
	if e.entryOffset >= 0 {
		e.buffer = e.buffer[:e.entryOffset]
	} else {
		e.closeRows()
		e.retractRows()
	}
	e.buffer = entryFailure.appendFields(e.buffer, e.parameters)
	e.closeEntry()
}

// retractRows repeats the member that holds the rows of a failed statement. JSON parsers keep the last
// value of a name, so a client that does not check the error cannot take partial rows for the result.
func (e *resultEncoder) retractRows() {
	key, value := "values", "null"
	if e.parameters.associative {
		key = "rows"
	}
	if e.parameters.exact { // Released versions of the Go client accept only an array.
		value = "[]"
	}
	e.buffer = append(appendKey(e.buffer, key), value...)
}

func (e *resultEncoder) closeEntry() {
	e.appendElapsedTime(e.entryStart)
	e.buffer, e.columns = append(e.buffer, '}'), nil
}

func (e *resultEncoder) appendElapsedTime(start time.Time) {
	if e.parameters.timings {
		e.entryStart = time.Now()
		e.buffer = jsontext.AppendReal(appendKey(e.buffer, "time"), e.entryStart.Sub(start).Seconds())
	}
}

// inferTypes gives each expression column the storage class of its first value that is not NULL.
func (e *resultEncoder) inferTypes(row []query.Value) {
	for index, value := range row {
		if e.types[index] == "" && value.Kind() != query.KindNull {
			e.types[index] = value.Kind().String()
			e.unknownTypeCount--
		}
	}
}

// appendHeader appends what precedes the rows. Types that a later row may reveal follow the rows.
func (e *resultEncoder) appendHeader(hasRows bool) {
	if !e.parameters.associative {
		e.buffer = append(e.buffer, `"columns":[`...)
		for index, name := range e.names {
			e.buffer = jsontext.AppendString(jsontext.AppendSeparator(e.buffer, index), name)
		}
		e.buffer = append(e.buffer, ']')
	}
	if !hasRows || e.unknownTypeCount == 0 {
		e.appendTypes()
	} else if e.parameters.exact { // A streaming reader needs the declared types to interpret the rows.
		e.appendTypeNames("known_types")
	}
	if e.parameters.associative {
		e.buffer = append(appendKey(e.buffer, "rows"), '[')
	} else if hasRows {
		e.buffer = append(appendKey(e.buffer, "values"), '[')
	}
}

func (e *resultEncoder) closeRows() {
	if e.rowCount == 0 {
		e.appendHeader(false)
	}
	if e.rowCount > 0 || e.parameters.associative {
		e.buffer = append(e.buffer, ']')
	}
	if !e.hasWrittenTypes {
		e.appendTypes()
	}
}

func (e *resultEncoder) appendTypes() {
	e.appendTypeNames("types")
	e.hasWrittenTypes = true
}

func (e *resultEncoder) appendTypeNames(key string) {
	opening, closing := e.getBrackets()
	buffer := append(appendKey(e.buffer, key), opening)
	for index, typeName := range e.types {
		buffer = jsontext.AppendString(e.appendElementPrefix(buffer, index), typeName)
	}
	e.buffer = append(buffer, closing)
}

// getBrackets returns what encloses one element per column.
func (e *resultEncoder) getBrackets() (opening, closing byte) {
	if e.parameters.associative {
		return '{', '}'
	}
	return '[', ']'
}

func (e *resultEncoder) appendElementPrefix(buffer []byte, columnIndex int) []byte {
	buffer = jsontext.AppendSeparator(buffer, columnIndex)
	if e.parameters.associative {
		buffer = append(jsontext.AppendString(buffer, e.names[columnIndex]), ':')
	}
	return buffer
}

// renameDuplicates renames a repeated id to id:1, id:2 and so on, as SQLite does in a subquery. A
// JSON parser would keep only one of the values.
func renameDuplicates(names []string) {
	useCounts := make(map[string]int)
	for index, name := range names {
		for useCounts[names[index]] > 0 {
			names[index] = name + ":" + strconv.Itoa(useCounts[name])
			useCounts[name]++
		}
		useCounts[names[index]] = 1
	}
}
