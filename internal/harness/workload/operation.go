package workload

import "strconv"

// Kind is one of the five freight transactions.
type Kind uint8

// The kinds. KindCount is their number.
const (
	ReadShipment Kind = iota
	ReadEvents
	ReadBalance
	TrackShipment
	BillAccount
	KindCount
)

// IsWrite reports whether the transaction writes.
func (k Kind) IsWrite() bool { return k >= TrackShipment }

// String describes the transaction; the key follows it in messages.
func (k Kind) String() string {
	return [KindCount]string{"read shipment", "read events of shipment", "read balance of account", "track shipment", "bill account"}[k]
}

// UsesAccount reports whether the key is an account ID rather than a shipment ID.
func (k Kind) UsesAccount() bool { return k == ReadBalance || k == BillAccount }

// Parameter names a value of an Operation that a statement binds.
type Parameter uint8

// The parameters.
const (
	ParameterKey Parameter = iota
	ParameterTimestamp
	ParameterEventStatus
	ParameterEventLocation
	ParameterInvoiceShipment
	ParameterInvoiceAmount
	ParameterNewCounter
	ParameterTextKey
	ParameterInvoiceTextShipment
	ParameterToken
)

// IsText reports whether the value is text. All other values are 64-bit integers.
func (p Parameter) IsText() bool { return p == ParameterEventLocation || p >= ParameterTextKey }

// Statement is SQL text whose placeholder $n binds Parameters[n-1].
type Statement struct {
	SQL        string
	Parameters []Parameter
	Step       Step
}

const (
	selectBalance  = "SELECT balance_cents FROM accounts WHERE id = $1"
	updateShipment = "UPDATE shipments SET status = status + 1, updated_at = $1 WHERE id = $2"
	insertEvent    = "INSERT INTO shipment_events (created_at, shipment_id, status, location) VALUES ($1, $2, $3, $4)"
	updateAccount  = "UPDATE accounts SET balance_cents = balance_cents + $1 WHERE id = $2"
	insertInvoice  = "INSERT INTO invoices (amount_cents, account_id, shipment_id, created_at) VALUES ($1, $2, $3, $4)"
)

// GetStatements returns the statements of the atomic transaction on SchemaFreight. Each statement
// of a write changes one row. In DialectSQLite, each placeholder occurs once and in ascending order.
func (k Kind) GetStatements(dialect Dialect) []Statement {
	key := []Parameter{ParameterKey}
	switch k {
	case ReadShipment:
		return []Statement{{SQL: "SELECT * FROM shipments WHERE id = $1", Parameters: key}}
	case ReadEvents:
		return []Statement{{SQL: "SELECT * FROM shipment_events WHERE shipment_id = $1 ORDER BY id DESC LIMIT 10", Parameters: key}}
	case ReadBalance:
		return []Statement{{SQL: selectBalance, Parameters: key}}
	case TrackShipment:
		return buildWrite(dialect, updateShipment, insertEvent, ParameterTimestamp,
			ParameterKey, ParameterEventStatus, ParameterEventLocation)
	default:
		return buildWrite(dialect, updateAccount, insertInvoice, ParameterInvoiceAmount,
			ParameterKey, ParameterInvoiceShipment, ParameterTimestamp)
	}
}

// buildWrite gives PostgreSQL one statement, the form that holds the row lock for the shortest time.
func buildWrite(dialect Dialect, update, insert string, parameters ...Parameter) []Statement {
	if dialect == DialectPostgres {
		return []Statement{{SQL: "WITH updated AS (" + update + ") " + insert, Parameters: parameters}}
	}
	return []Statement{{SQL: update, Parameters: parameters[:2]}, {SQL: insert, Parameters: parameters}}
}

// Operation is one request. A retry sends the same Operation again.
type Operation struct {
	Kind Kind
	// key is a shipment ID or an account ID.
	key int64
	// timestamp identifies a write. It is unique in the ledger and is stored in the inserted row.
	timestamp int64
	// floor is the least counter value that a read may return.
	floor int64
	// counterValue and returnedID are results of the latest attempt of an interactive write.
	counterValue, returnedID int64
	ledger                   *Ledger
}

// AppendParameter appends the text form of a parameter, which needs no escaping in JSON.
func (o *Operation) AppendParameter(buffer []byte, parameter Parameter) []byte {
	value := o.key
	switch parameter {
	case ParameterTimestamp:
		value = o.timestamp
	case ParameterEventStatus:
		return eventStatusField.appendValue(buffer, new(o.ledger.dataset.hashInsertedRow(o.key, o.timestamp)))
	case ParameterEventLocation:
		return eventLocationField.appendValue(buffer, new(o.ledger.dataset.hashInsertedRow(o.key, o.timestamp)))
	case ParameterInvoiceShipment:
		value, _ = o.ledger.dataset.computeInvoice(o.key, o.timestamp)
	case ParameterInvoiceAmount:
		value = o.getIncrement()
	case ParameterNewCounter:
		value = o.counterValue + o.getIncrement()
	case ParameterTextKey:
		return appendTextKey(buffer, o.key)
	case ParameterInvoiceTextShipment:
		shipmentID, _ := o.ledger.dataset.computeInvoice(o.key, o.timestamp)
		return appendTextKey(buffer, shipmentID)
	case ParameterToken:
		return appendToken(buffer, o.timestamp, 0)
	}
	return strconv.AppendInt(buffer, value, 10)
}

// AppendIdempotencyKey appends a key that no other write has.
func (o *Operation) AppendIdempotencyKey(buffer []byte) []byte {
	return strconv.AppendInt(append(buffer, o.ledger.idempotencyPrefix...), o.timestamp, 16)
}

// getIncrement returns the amount that a write adds to its key's counter.
func (o *Operation) getIncrement() int64 {
	if o.Kind == TrackShipment {
		return 1
	}
	_, amountCents := o.ledger.dataset.computeInvoice(o.key, o.timestamp)
	return amountCents
}
