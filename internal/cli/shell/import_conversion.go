package shell

import (
	"fmt"
	"runtime"
)

// conversionBatchBytes is about the size of the records that one goroutine converts.
const conversionBatchBytes = 256 << 10

// csvRecord is a record that has been read.
type csvRecord struct {
	lineNumber int
	fields     []csvField
}

// csvField holds the arguments of fieldConverter.convertField.
type csvField struct {
	text        string
	isEmptyText bool
}

// conversionBatch is some consecutive records. rows and err are valid once done is closed.
type conversionBatch struct {
	records []csvRecord
	done    chan struct{}
	// rows ends before the record that has caused err.
	rows [][]any
	err  error
}

// conversionPipeline converts records concurrently, and passes the rows to handleRow on the caller's goroutine.
type conversionPipeline struct {
	header    []*importColumn
	converter fieldConverter
	handleRow func(row []any, lineNumber int) error

	records     []csvRecord
	recordBytes int
	running     []*conversionBatch
	// err is the first failure.
	err error
}

func (p *conversionPipeline) addRecord(record csvRecord) error {
	const fieldOverheadBytes = 24
	p.records = append(p.records, record)
	for _, field := range record.fields {
		p.recordBytes += fieldOverheadBytes + len(field.text)
	}
	if p.recordBytes >= conversionBatchBytes {
		p.startBatch()
		p.deliverBatches(runtime.GOMAXPROCS(0))
	}
	return p.err
}

// finish delivers the remaining rows.
func (p *conversionPipeline) finish() error {
	p.startBatch()
	p.deliverBatches(0)
	return p.err
}

func (p *conversionPipeline) startBatch() {
	batch := &conversionBatch{records: p.records, done: make(chan struct{})}
	p.running, p.records, p.recordBytes = append(p.running, batch), nil, 0
	go func() {
		defer close(batch.done)
		for _, record := range batch.records {
			var row []any
			if row, batch.err = p.convertRecord(record); batch.err != nil {
				return
			}
			batch.rows = append(batch.rows, row)
		}
	}()
}

func (p *conversionPipeline) deliverBatches(remainingCount int) {
	for ; len(p.running) > remainingCount && p.err == nil; p.running = p.running[1:] {
		batch := p.running[0]
		<-batch.done
		for index := 0; index < len(batch.rows) && p.err == nil; index++ {
			p.err = p.handleRow(batch.rows[index], batch.records[index].lineNumber)
		}
		if p.running[0] = nil; p.err == nil {
			p.err = batch.err
		}
	}
}

func (p *conversionPipeline) convertRecord(record csvRecord) ([]any, error) {
	row, fields := make([]any, 0, len(p.header)), record.fields
	for index := range max(len(fields), len(p.header)) {
		hasColumn, hasField := index < len(p.header) && p.header[index] != nil, index < len(fields)
		switch {
		case hasColumn && hasField && p.header[index].isSkipped:
		case hasColumn && hasField:
			value, err := p.converter.convertField(fields[index].text, fields[index].isEmptyText, p.header[index])
			if err != nil {
				return nil, fmt.Errorf("line %d, column %s: %.100q %w", record.lineNumber, p.header[index].name, fields[index].text, err)
			}
			row = append(row, value)
		case hasColumn:
			return nil, fmt.Errorf("line %d has %d fields and none for column %s", record.lineNumber, len(fields), p.header[index].name)
		case hasField && !isBlank(fields[index].text):
			return nil, fmt.Errorf("line %d: field %d, %.100q, has no column in the header", record.lineNumber, index+1, fields[index].text)
		}
	}
	return row, nil
}
