package workload

import (
	"fmt"
	"time"
)

// PauseDuration is the client's think time after the read and after the insert of an interactive
// transaction.
const PauseDuration = time.Millisecond

// WriteStyle is the form in which a write is sent.
type WriteStyle uint8

// The styles. All but StyleAtomic need SchemaFreight and the PostgreSQL protocol.
const (
	// StyleAtomic sends the transaction as one request.
	StyleAtomic WriteStyle = iota
	// StyleInteractive sends BEGIN, a read, INSERT ... RETURNING id, a relative UPDATE and COMMIT,
	// each in its own round trip. No write changes the column that it reads.
	StyleInteractive
	// StyleReadModifyWrite is StyleInteractive, except that it reads the status or balance, and
	// stores a value that the client computes from it.
	StyleReadModifyWrite
)

// Step is the role of a statement in an interactive transaction.
type Step uint8

// The steps, in the order in which they are sent. Other statements have the zero value.
const (
	StepBegin Step = iota + 1
	StepReadWeight
	StepReadCounter
	StepInsert
	StepUpdate
	StepCommit
)

// ReturnsValue reports whether the step returns one value, after which the client pauses.
func (s Step) ReturnsValue() bool { return s >= StepReadWeight && s <= StepInsert }

// ChangesRow reports whether the step must change exactly one row.
func (s Step) ChangesRow() bool { return s == StepInsert || s == StepUpdate }

// Variant selects the SQL text of the five transactions.
type Variant struct {
	Schema  Schema
	Dialect Dialect
	Style   WriteStyle
	// IsSerializable runs interactive transactions on PostgreSQL at SERIALIZABLE instead of READ COMMITTED.
	IsSerializable bool
}

// IsInteractive reports whether each statement of the transaction has its own round trip.
func (v Variant) IsInteractive(kind Kind) bool { return kind.IsWrite() && v.Style != StyleAtomic }

// GetStatements returns the statements of a transaction.
func (v Variant) GetStatements(kind Kind) []Statement {
	switch {
	case v.IsInteractive(kind):
		return v.buildInteractiveWrite(kind)
	case v.Schema == SchemaApplication:
		return getApplicationStatements(kind, v.Dialect)
	default:
		return kind.GetStatements(v.Dialect)
	}
}

func (v Variant) buildInteractiveWrite(kind Kind) []Statement {
	begin := Statement{SQL: "BEGIN", Step: StepBegin}
	if v.IsSerializable {
		begin.SQL += " ISOLATION LEVEL SERIALIZABLE"
	}
	read := Statement{"SELECT weight_grams FROM shipments WHERE id = $1", []Parameter{ParameterKey}, StepReadWeight}
	atomicStatements := kind.GetStatements(DialectSQLite)
	update, insert := atomicStatements[0], atomicStatements[1]
	if v.Style == StyleReadModifyWrite {
		read, update = v.buildCounterStatements(kind)
	} else if kind == BillAccount {
		read.Parameters = []Parameter{ParameterInvoiceShipment}
	}
	insert.SQL += " RETURNING id"
	insert.Step, update.Step = StepInsert, StepUpdate
	return []Statement{begin, read, insert, update, {SQL: "COMMIT", Step: StepCommit}}
}

func (v Variant) buildCounterStatements(kind Kind) (read, update Statement) {
	read = Statement{"SELECT status FROM shipments WHERE id = $1", []Parameter{ParameterKey}, StepReadCounter}
	update.SQL = "UPDATE shipments SET status = $1, updated_at = $2 WHERE id = $3"
	update.Parameters = []Parameter{ParameterNewCounter, ParameterTimestamp, ParameterKey}
	if kind == BillAccount {
		read.SQL = selectBalance
		update.SQL = "UPDATE accounts SET balance_cents = $1 WHERE id = $2"
		update.Parameters = []Parameter{ParameterNewCounter, ParameterKey}
	}
	if v.Dialect.HasPostgresSemantics() && !v.IsSerializable {
		read.SQL += " FOR UPDATE" // Without the row lock, READ COMMITTED loses updates.
	}
	return read, update
}

// CheckStep checks the rows of a step that returns a value, and stores what
// later statements and the audit need.
func (o *Operation) CheckStep(step Step, rows []Row) error {
	if err := o.checkStepRows(step, rows); err != nil {
		return fmt.Errorf("%s %d: %w", o.Kind, o.key, err)
	}
	return nil
}

func (o *Operation) checkStepRows(step Step, rows []Row) error {
	if err := checkShape(rows, 1, 1, 1); err != nil {
		return err
	}
	switch value := rows[0][0]; step {
	case StepReadCounter:
		o.counterValue = parseInteger(value)
		return o.checkCounter("the value read in the transaction", o.counterValue)
	case StepInsert:
		o.returnedID = parseInteger(value)
		if o.returnedID < 1 {
			return fmt.Errorf("returned id is %q, expected a positive integer", value)
		}
		return nil
	default:
		shipmentID := o.key
		if o.Kind == BillAccount {
			shipmentID, _ = o.ledger.dataset.computeInvoice(o.key, o.timestamp)
		}
		var buffer [20]byte
		return checkText("weight_grams", value, weightField.appendValue(buffer[:0], new(o.ledger.dataset.hashShipment(shipmentID))))
	}
}

// DiscardReturnedID records that an earlier attempt of the write committed, so the ID that the
// latest attempt received is not that of the stored row.
func (o *Operation) DiscardReturnedID() { o.returnedID = 0 }
