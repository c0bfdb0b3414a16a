package shell

import (
	"bufio"
	"bytes"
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

// rowReader converts the records of a CSV file to the values of a table's columns.
type rowReader struct {
	records *csv.Reader
	// limited bounds one record, which after an unclosed quote would be the rest of the file.
	limited *io.LimitedReader
	// header holds the column of each field, or nil for a field without a name.
	header     []*importColumn
	converter  fieldConverter
	lineNumber int // Of the last row.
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
	// A record with fewer values than an earlier one is a data row below a header that did not match.
	maxValueCounts := make(map[rune]int)
	for titleCount := range maxTitleRecords + 1 {
		for _, delimiter := range ",;\t|" {
			record := readHeader(csv.NewReader(bytes.NewReader(start)), delimiter, titleCount)
			valueCount := len(slices.DeleteFunc(slices.Clone(record), func(field string) bool { return isBlank(field) }))
			maxValueCounts[delimiter] = max(maxValueCounts[delimiter], valueCount)
			if header := matchHeader(record, columns); header != nil && valueCount == maxValueCounts[delimiter] {
				limited := &io.LimitedReader{R: text, N: query.MaxRequestBytes}
				converter.delimiter = delimiter
				reader := &rowReader{limited: limited, header: header, converter: converter}
				reader.records = csv.NewReader(io.TeeReader(limited, &reader.source.unparsed))
				names := readHeader(reader.records, delimiter, titleCount)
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
	return nil, fmt.Errorf("found no header whose fields are all distinct columns of the table (%s) or named by --skip; line 1 is %.200q",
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

// readRow skips blank records. It returns nil at the end of the file.
func (r *rowReader) readRow() ([]any, error) {
	for {
		r.limited.N = query.MaxRequestBytes
		record, err := r.records.Read()
		r.source.advanceTo(r.records.InputOffset())
		switch {
		case r.limited.N == 0:
			return nil, fmt.Errorf("record after line %d exceeds the limit of %d bytes", r.lineNumber, query.MaxRequestBytes)
		case errors.Is(err, io.EOF):
			return nil, nil
		case err != nil:
			return nil, err
		case !isBlank(record...) || len(r.header) == 1 || !r.quotesAllFields && bytes.ContainsRune(r.source.record, '"'):
			r.lineNumber, _ = r.records.FieldPos(0)
			return r.convertRecord(record)
		}
	}
}

func (r *rowReader) convertRecord(record []string) ([]any, error) {
	row := make([]any, 0, len(r.header))
	for index := range max(len(record), len(r.header)) {
		hasColumn, hasField := index < len(r.header) && r.header[index] != nil, index < len(record)
		switch {
		case hasColumn && hasField && r.header[index].isSkipped:
		case hasColumn && hasField:
			value, err := r.convertField(record[index], index)
			if err != nil {
				return nil, fmt.Errorf("line %d, column %s: %.100q %w", r.lineNumber, r.header[index].name, record[index], err)
			}
			row = append(row, value)
		case hasColumn:
			return nil, fmt.Errorf("line %d has %d fields and none for column %s", r.lineNumber, len(record), r.header[index].name)
		case hasField && !isBlank(record[index]):
			return nil, fmt.Errorf("line %d: field %d, %.100q, has no column in the header", r.lineNumber, index+1, record[index])
		}
	}
	return row, nil
}

func (r *rowReader) convertField(field string, index int) (any, error) {
	original, isQuoted := r.source.findQuotedField(r.records.FieldPos(index))
	if isQuoted && !r.endsLinesWithCRLF {
		field = original
	}
	return r.converter.convertField(field, isQuoted && !r.quotesAllFields, r.header[index])
}
