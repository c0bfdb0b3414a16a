package workload

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
)

const eventLimit = 10

// ErrStaleRead marks an answer that omits a write that was acknowledged or read before the request.
var ErrStaleRead = errors.New("stale read")

// CheckAnswer returns an error unless a linearizable database could answer the read with rows. It
// does not allocate for a correct answer.
func (o *Operation) CheckAnswer(rows []Row) (err error) {
	switch o.Kind {
	case ReadShipment:
		err = o.checkShipment(rows)
	case ReadEvents:
		err = o.checkEvents(rows)
	default:
		if err = checkShape(rows, 1, 1, 1); err == nil {
			err = o.checkCounter("balance_cents", parseInteger(rows[0][0]))
		}
	}
	if err != nil {
		return fmt.Errorf("%s %d: %w", o.Kind, o.key, err)
	}
	return nil
}

// checkCounter checks the bounds of value, which becomes the floor of later reads.
func (o *Operation) checkCounter(name string, value int64) error {
	counter := o.getCounter()
	if value < o.floor {
		return fmt.Errorf("%w: %s is %d, expected at least %d", ErrStaleRead, name, value, o.floor)
	}
	if issued := counter.issued.Load(); value > issued {
		return fmt.Errorf("%s is %d, but the writes sent add up to %d", name, value, issued)
	}
	for value > o.floor {
		if observed := counter.observed.Load(); value <= observed || counter.observed.CompareAndSwap(observed, value) {
			break
		}
	}
	return nil
}

func (o *Operation) checkShipment(rows []Row) error {
	if err := checkShape(rows, 1, 1, o.ledger.dataset.Schema.getColumnCounts().shipmentRead); err != nil {
		return err
	}
	var buffer [320]byte
	row, dataset := rows[0], o.ledger.dataset
	hashes, status := dataset.hashShipment(o.key), parseInteger(row[2])
	return cmp.Or(
		dataset.Schema.checkKey("id", row[0], o.key),
		dataset.Schema.checkKey("customer_id", row[1], dataset.computeCustomer(o.key)),
		o.checkCounter("status", status),
		checkText("origin", row[3], originField.appendValue(buffer[:0], &hashes)),
		checkText("destination", row[4], destinationField.appendValue(buffer[:0], &hashes)),
		checkText("weight_grams", row[5], weightField.appendValue(buffer[:0], &hashes)),
		o.checkUpdateTimestamp(parseInteger(row[6]), status),
		checkText("details", row[7], appendDetails(buffer[:0], &hashes)),
		dataset.checkShipmentJoin(o.key, row),
	)
}

func (o *Operation) checkUpdateTimestamp(timestamp, status int64) error {
	if status == 0 && timestamp != loadTimestamp+o.key || timestamp < loadTimestamp {
		return fmt.Errorf("updated_at is %d, which no write with status %d stored", timestamp, status)
	}
	return o.checkNewestWrite(timestamp, status)
}

// checkNewestWrite checks that the write with timestamp can be the newest of at least writeCount.
func (o *Operation) checkNewestWrite(timestamp, writeCount int64) error {
	ceiling := o.getCounter().initial
	if timestamp >= o.ledger.firstTimestamp {
		record := o.ledger.findWrite(TrackShipment, o.key, timestamp)
		if record == nil {
			return fmt.Errorf("no write with timestamp %d was sent", timestamp)
		}
		ceiling = cmp.Or(record.ceiling.Load(), math.MaxInt64)
	}
	if ceiling < writeCount {
		return fmt.Errorf("%w: timestamp %d is of write number %d at most, expected at least %d",
			ErrStaleRead, timestamp, ceiling, writeCount)
	}
	return nil
}

func (o *Operation) checkEvents(rows []Row) error {
	if err := checkShape(rows, loadedEventsPerShipment, eventLimit, o.ledger.dataset.Schema.getColumnCounts().eventRead); err != nil {
		return err
	}
	for index, row := range rows {
		if err := cmp.Or(o.checkEvent(row), o.ledger.dataset.checkEventJoin(o.key, row)); err != nil {
			return fmt.Errorf("event %s: %w", row[0], err)
		}
		if index > 0 && parseInteger(row[0]) >= parseInteger(rows[index-1][0]) {
			return fmt.Errorf("event %s follows event %s, expected descending IDs", row[0], rows[index-1][0])
		}
		for _, newerRow := range rows[:index] {
			if bytes.Equal(newerRow[4], row[4]) {
				return fmt.Errorf("events %s and %s are the same write", newerRow[0], row[0])
			}
		}
	}
	if len(rows) < eventLimit {
		if err := o.checkCounter("the number of added events", int64(len(rows)-loadedEventsPerShipment)); err != nil {
			return err
		}
	}
	return o.checkNewestWrite(parseInteger(rows[0][4]), o.floor)
}

func (o *Operation) checkEvent(row Row) error {
	eventID, timestamp := parseInteger(row[0]), parseInteger(row[4])
	if timestamp >= o.ledger.firstTimestamp && o.ledger.findWrite(TrackShipment, o.key, timestamp) == nil ||
		timestamp < o.ledger.firstTimestamp && eventID > o.ledger.initialRows[0].lastID ||
		eventID <= o.ledger.dataset.eventCount() && timestamp != loadTimestamp+eventID {
		return fmt.Errorf("no write with timestamp %d was sent", timestamp)
	}
	var buffer [32]byte
	hashes := o.ledger.dataset.hashInsertedRow(o.key, timestamp)
	return cmp.Or(
		o.ledger.dataset.Schema.checkKey("shipment_id", row[1], o.key),
		o.ledger.dataset.checkToken(row, o.ledger.dataset.eventCount()),
		checkText("status", row[2], eventStatusField.appendValue(buffer[:0], &hashes)),
		checkText("location", row[3], eventLocationField.appendValue(buffer[:0], &hashes)),
	)
}

func checkShape(rows []Row, minimumRowCount, maximumRowCount, columnCount int) error {
	if len(rows) < minimumRowCount || len(rows) > maximumRowCount {
		return fmt.Errorf("result has %d rows, expected %d to %d", len(rows), minimumRowCount, maximumRowCount)
	}
	for _, row := range rows {
		if len(row) != columnCount {
			return fmt.Errorf("row has %d columns, expected %d", len(row), columnCount)
		}
	}
	return nil
}

func checkText(column string, actual, expected []byte) error {
	if !bytes.Equal(actual, expected) {
		return fmt.Errorf("%s is %q, expected %q", column, string(actual), string(expected))
	}
	return nil
}

func checkInteger(column string, actual []byte, expected int64) error {
	if parseInteger(actual) != expected {
		return fmt.Errorf("%s is %q, expected %d", column, actual, expected)
	}
	return nil
}

// parseInteger returns -1, which no column holds, unless text is 1 to 18 decimal digits.
func parseInteger(text []byte) int64 {
	if len(text) == 0 || len(text) > 18 {
		return -1
	}
	var value int64
	for _, character := range text {
		if character < '0' || character > '9' {
			return -1
		}
		value = value*10 + int64(character-'0')
	}
	return value
}
