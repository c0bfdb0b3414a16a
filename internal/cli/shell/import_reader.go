package shell

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"quorate/internal/query"
)

const (
	headerSearchBytes = 256 << 10
	// maxTitleRecords is the number of records that may precede the header.
	maxTitleRecords = 10
)

// emptyRowModes says what becomes of a row of only empty fields. With "", it is an error if it may be an exported row of NULLs.
var emptyRowModes = []string{"", "skip", "null"}

// rowReader converts the records of a CSV file to the values of a table's columns.
type rowReader struct {
	records *csv.Reader
	// limited bounds one record, which after an unclosed quote would be the rest of the file.
	limited *io.LimitedReader
	// header holds the column of each field, or nil for a field without a name.
	header           []*importColumn
	converter        fieldConverter
	lineNumber       int // Of the last row.
	headerLineNumber int
	emptyRowMode     string
	// source restores what records discards: whether an empty field was quoted, and CR before a quoted LF.
	source sourceText
	// quotesAllFields and endsLinesWithCRLF describe the header. In such a file, quotes and CR say nothing about a value.
	quotesAllFields, endsLinesWithCRLF bool
}

func newRowReader(source io.Reader, columns []importColumn, converter fieldConverter) (*rowReader, error) {
	text := bufio.NewReaderSize(decodeText(source), headerSearchBytes)
	start, err := text.Peek(headerSearchBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	// A record without more values than every earlier one may be a data row below a header that did not match.
	maxValueCounts := make(map[rune]int)
	for titleCount := range maxTitleRecords + 1 {
		for _, delimiter := range ",;\t|" {
			record := readHeader(csv.NewReader(bytes.NewReader(start)), delimiter, titleCount)
			valueCount := len(slices.DeleteFunc(slices.Clone(record), func(field string) bool { return isBlank(field) }))
			isWidest := valueCount > maxValueCounts[delimiter]
			maxValueCounts[delimiter] = max(maxValueCounts[delimiter], valueCount)
			if header := matchHeader(record, columns); header != nil && isWidest {
				limited := &io.LimitedReader{R: text, N: query.MaxRequestBytes}
				converter.delimiter = delimiter
				reader := &rowReader{limited: limited, header: header, converter: converter}
				reader.records = csv.NewReader(io.TeeReader(limited, &reader.source.unparsed))
				names := readHeader(reader.records, delimiter, titleCount)
				reader.headerLineNumber, _ = reader.records.FieldPos(0)
				reader.detectStyle(names)
				// A space after each delimiter of the header is part of the delimiter.
				reader.records.TrimLeadingSpace = delimiter != '\t' && len(names) > 1 &&
					!slices.ContainsFunc(names[1:], func(name string) bool { return !strings.HasPrefix(name, " ") })
				return reader, nil
			}
		}
	}
	var names []string
	for _, column := range columns {
		names = append(names, column.name)
	}
	firstLine, _, _ := bytes.Cut(start, []byte("\n"))
	if bytes.ContainsRune(bytes.TrimSpace(firstLine), '\r') {
		return nil, errors.New("lines end with CR alone; save the file with LF or CRLF")
	}
	return nil, fmt.Errorf("found no header whose fields are all distinct columns of the table (%s) or named by --skip, "+
		"with more values than each title before it; line 1 is %.200q",
		strings.Join(names, ", "), firstLine)
}

func (r *rowReader) detectStyle(names []string) {
	r.source.advanceTo(r.records.InputOffset())
	r.endsLinesWithCRLF = bytes.HasSuffix(r.source.record, []byte("\r\n"))
	for index, name := range names {
		if _, isQuoted := r.source.findQuotedField(r.records.FieldPos(index)); isQuoted && !strings.ContainsAny(name, csvSpecialCharacters) {
			r.quotesAllFields = true
		}
	}
}

// readHeader returns the record after titleCount others, or nil if it is malformed or missing.
func readHeader(records *csv.Reader, delimiter rune, titleCount int) []string {
	records.Comma, records.FieldsPerRecord = delimiter, -1
	for range titleCount {
		_, _ = records.Read() // A title need not be valid CSV.
	}
	if record, err := records.Read(); err == nil {
		return record
	}
	return nil
}

// matchHeader returns nil unless record names at least one column, and nothing else.
func matchHeader(record []string, columns []importColumn) []*importColumn {
	if isBlank(record...) {
		return nil
	}
	header := make([]*importColumn, len(record))
	for field, name := range record {
		if name = strings.TrimSpace(name); name == "" {
			continue
		}
		index := slices.IndexFunc(columns, func(column importColumn) bool { return strings.EqualFold(column.name, name) })
		if index < 0 || slices.Contains(header, &columns[index]) {
			return nil
		}
		header[field] = &columns[index]
	}
	return header
}

func isBlank(fields ...string) bool {
	return !slices.ContainsFunc(fields, func(field string) bool { return strings.TrimSpace(field) != "" })
}

// keepsEmptyRow decides whether the record at lineNumber, whose fields are all empty and unquoted, is a row of NULLs.
func (r *rowReader) keepsEmptyRow(lineNumber int) (bool, error) {
	if r.emptyRowMode == "" && !r.endsLinesWithCRLF && !r.quotesAllFields { // The shell's own formats write neither.
		return false, fmt.Errorf("line %d has no values; pass --empty-rows=null to insert a row of NULLs, or --empty-rows=skip", lineNumber)
	}
	return r.emptyRowMode == "null", nil
}

// forEachRow skips blank records. It converts the others on several cores, and passes them to handleRow in order.
func (r *rowReader) forEachRow(handleRow func(row []any, lineNumber int) error) error {
	pipeline := conversionPipeline{header: r.header, converter: r.converter, handleRow: handleRow}
	err := r.forEachRecord(pipeline.addRecord)
	return cmp.Or(pipeline.finish(), err)
}

func (r *rowReader) forEachRecord(handleRecord func(csvRecord) error) error {
	handleEmptyRow := func(lineNumber int) error {
		if isKept, err := r.keepsEmptyRow(lineNumber); !isKept {
			return err
		}
		r.lineNumber = lineNumber
		return handleRecord(csvRecord{lineNumber: lineNumber, fields: make([]csvField, len(r.header))})
	}
	for {
		r.limited.N = query.MaxRequestBytes
		record, err := r.records.Read()
		r.source.advanceTo(r.records.InputOffset())
		for index, lineCount := 0, r.source.countLeadingEmptyLines(); len(r.header) == 1 && index < lineCount; index++ { // csv.Reader skips them.
			if err := handleEmptyRow(r.source.lineCount + index + 1); err != nil {
				return err
			}
		}
		switch {
		case r.limited.N == 0:
			return fmt.Errorf("record after line %d exceeds the limit of %d bytes", r.lineNumber, query.MaxRequestBytes)
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case !isBlank(record...) || len(r.header) == 1 || !r.quotesAllFields && bytes.ContainsRune(r.source.record, '"'):
			r.lineNumber, _ = r.records.FieldPos(0)
			err = handleRecord(r.describeRecord(record))
		case len(record) == len(r.header) && strings.Join(record, "") == "":
			lineNumber, _ := r.records.FieldPos(0)
			err = handleEmptyRow(lineNumber)
		}
		if err != nil {
			return err
		}
	}
}

// describeRecord takes the record that has just been read.
func (r *rowReader) describeRecord(record []string) csvRecord {
	described := csvRecord{lineNumber: r.lineNumber, fields: make([]csvField, len(record))}
	for index, text := range record {
		original, isQuoted := r.source.findQuotedField(r.records.FieldPos(index))
		if isQuoted && !r.endsLinesWithCRLF {
			text = original
		}
		described.fields[index] = csvField{text: text, isEmptyText: isQuoted && !r.quotesAllFields}
	}
	return described
}
