package workload

import (
	"context"
	"io"
	"strconv"
	"strings"

	"quorate/client"
)

// importConcurrency is the number of batches that are generated ahead of the upload.
const importConcurrency = 4

// importedTable is the Go form of a tableContent of SchemaFreight.
type importedTable struct {
	name, columns string
	rowCount      int64
	// appendRow appends the values of a row in JSON, each followed by a comma.
	appendRow func(buffer []byte, id int64) []byte
}

func appendIntegers(buffer []byte, values ...int64) []byte {
	for _, value := range values {
		buffer = append(strconv.AppendInt(buffer, value, 10), ',')
	}
	return buffer
}

func (f *field) appendJSON(buffer []byte, hashes *rowHashes) []byte {
	if f.words == nil {
		return append(f.appendValue(buffer, hashes), ',')
	}
	return append(f.appendValue(append(buffer, '"'), hashes), '"', ',')
}

// listImportedTables starts with the table whose sort needs the most temporary pages, which the others then reuse.
func (d Dataset) listImportedTables() []importedTable {
	return []importedTable{
		{"shipment_events", "id shipment_id status location created_at", d.eventCount(), func(buffer []byte, id int64) []byte {
			shipmentID := (id-1)%d.ShipmentCount + 1
			hashes := d.hashInsertedRow(shipmentID, loadTimestamp+id)
			buffer = eventStatusField.appendJSON(appendIntegers(buffer, id, shipmentID), &hashes)
			return appendIntegers(eventLocationField.appendJSON(buffer, &hashes), loadTimestamp+id)
		}},
		{"shipments", "id customer_id status origin destination weight_grams updated_at details", d.ShipmentCount, func(buffer []byte, id int64) []byte {
			hashes := d.hashShipment(id)
			buffer = destinationField.appendJSON(originField.appendJSON(appendIntegers(buffer, id, d.computeCustomer(id), 0), &hashes), &hashes)
			buffer = appendIntegers(weightField.appendJSON(buffer, &hashes), loadTimestamp+id)
			return append(appendDetails(append(buffer, '"'), &hashes), '"', ',')
		}},
		{"accounts", "id balance_cents", d.AccountCount(), func(buffer []byte, id int64) []byte { return appendIntegers(buffer, id, 0) }},
	}
}

// importRows loads the table with one client.Import.
func (t importedTable) importRows(ctx context.Context, cluster *client.Client, reportRows func(rowCount int64)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	batches := make(chan chan []byte, importConcurrency)
	go func() {
		defer close(batches)
		for first := int64(1); first <= t.rowCount && ctx.Err() == nil; first += loadBatchSize {
			batch, last := make(chan []byte, 1), min(first+loadBatchSize-1, t.rowCount)
			go func() { batch <- t.formatRows(first, last) }()
			batches <- batch
			reportRows(last - first + 1)
		}
	}()
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() {
		for batch := range batches {
			_, _ = writer.Write(<-batch) // It fails only after the import has.
		}
		writer.CloseWithError(ctx.Err())
	}()
	_, err := cluster.Import(ctx, client.Import{Table: t.name, Columns: strings.Fields(t.columns), Rows: reader})
	return err
}

func (t importedTable) formatRows(first, last int64) []byte {
	buffer := make([]byte, 0, (last-first+1)*int64(len(t.appendRow(nil, last))+32))
	for id := first; id <= last; id++ {
		buffer = t.appendRow(append(buffer, '['), id)
		buffer = append(buffer[:len(buffer)-1], ']', '\n')
	}
	return buffer
}
