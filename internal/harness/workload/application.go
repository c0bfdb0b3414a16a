package workload

import (
	"cmp"
	_ "embed"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
)

// This file holds what SchemaApplication adds to the freight data, statements and checks.

//go:embed application_schema.sql
var applicationDefinitions string

const (
	accountNamePrefix = "Customer "
	terminalSuffix    = " Container Terminal"
	// tokenRange is the number of values of a token's first part.
	tokenRange = 1_000_000_000_000_000_000
)

func getApplicationStatements(kind Kind, dialect Dialect) []Statement {
	key := []Parameter{ParameterTextKey}
	switch kind {
	case ReadShipment:
		return []Statement{{Parameters: key, SQL: "SELECT s.*, a.name, p.terminal FROM app_shipments s " +
			"JOIN app_accounts a ON a.id = s.customer_id JOIN app_ports p ON p.id = s.origin WHERE s.id = $1"}}
	case ReadEvents:
		return []Statement{{Parameters: key, SQL: "SELECT e.*, s.customer_id, p.terminal FROM app_shipment_events e " +
			"JOIN app_shipments s ON s.id = e.shipment_id JOIN app_ports p ON p.id = e.location " +
			"WHERE e.shipment_id = $1 ORDER BY e.id DESC LIMIT 10"}}
	case ReadBalance:
		return []Statement{{Parameters: key, SQL: "SELECT balance_cents FROM app_accounts WHERE id = $1"}}
	case TrackShipment:
		return buildWrite(dialect, "UPDATE app_shipments SET status = status + 1, updated_at = $1 WHERE id = $2",
			"INSERT INTO app_shipment_events (created_at, shipment_id, status, location, token) VALUES ($1, $2, $3, $4, $5)",
			ParameterTimestamp, ParameterTextKey, ParameterEventStatus, ParameterEventLocation, ParameterToken)
	default:
		return []Statement{{
			SQL: "INSERT INTO app_invoices (amount_cents, account_id, shipment_id, created_at, token) VALUES ($1, $2, $3, $4, $5)",
			Parameters: []Parameter{
				ParameterInvoiceAmount, ParameterTextKey, ParameterInvoiceTextShipment, ParameterTimestamp, ParameterToken,
			},
		}}
	}
}

// buildTriggerStatements returns the definition of the trigger that adds an invoice to its balance.
func buildTriggerStatements(dialect Dialect) []string {
	const (
		header = "CREATE TRIGGER app_bill_account AFTER INSERT ON app_invoices FOR EACH ROW "
		update = "UPDATE app_accounts SET balance_cents = balance_cents + NEW.amount_cents WHERE id = NEW.account_id;"
	)
	if dialect.HasPostgresSemantics() {
		return []string{
			"CREATE FUNCTION app_bill_account() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN " + update + " RETURN NULL; END $$",
			header + "EXECUTE FUNCTION app_bill_account()",
		}
	}
	return []string{header + "BEGIN " + update + " END"}
}

func formatPortsInsert() string {
	var rows []string
	for _, port := range ports {
		rows = append(rows, fmt.Sprintf("('%s', '%s')", port, port+terminalSuffix))
	}
	return "INSERT INTO app_ports VALUES " + strings.Join(rows, ", ")
}

// extendTables adds the application's columns to the freight content, and the loaded invoices.
func (d Dataset) extendTables(accounts, shipments, events tableContent) []tableContent {
	accounts.columns = append(accounts.columns, "'"+accountNamePrefix+"' || i")
	events.columns = append(events.columns, formatTokenSQL(events.rowCount))
	invoices := tableContent{"invoices", d.invoiceCount(), nil, []string{
		"i", d.formatCustomerSQL(), d.Schema.formatKeySQL("i"), "100 + i % 99901", loadTimestampSQL, formatTokenSQL(d.invoiceCount()),
	}}
	return []tableContent{accounts, shipments, events, invoices}
}

// appendToken appends the unique key, of 36 characters like a UUID, of the row with timestamp in a
// table of loadedRowCount loaded rows. The loaded tokens ascend evenly over the whole range, so that
// loading appends to the index. All later tokens are pseudo-random, so each goes to a random page.
func appendToken(buffer []byte, timestamp, loadedRowCount int64) []byte {
	var position int64
	if rowID := timestamp - loadTimestamp; rowID >= 1 && rowID <= loadedRowCount {
		position = rowID * (tokenRange / loadedRowCount)
	} else {
		var encoded [8]byte
		binary.LittleEndian.PutUint64(encoded[:], uint64(timestamp))
		position = int64(xxh3.Hash(encoded[:]) % tokenRange)
	}
	return strconv.AppendInt(append(strconv.AppendInt(buffer, tokenRange+position, 10), '-'), timestamp, 10)
}

func formatTokenSQL(loadedRowCount int64) string {
	return fmt.Sprintf("(%d + i * %d) || '-' || (%s)", tokenRange, tokenRange/loadedRowCount, loadTimestampSQL)
}

// checkShipmentJoin checks the columns that a shipment's row takes from other tables.
func (d Dataset) checkShipmentJoin(shipmentID int64, row Row) error {
	if d.Schema != SchemaApplication {
		return nil
	}
	var buffer [64]byte
	return cmp.Or(
		checkText("name", row[8], strconv.AppendInt(append(buffer[:0], accountNamePrefix...), d.computeCustomer(shipmentID), 10)),
		checkTerminal(row[9], row[3]),
	)
}

// checkEventJoin checks the columns that an event's row takes from other tables.
func (d Dataset) checkEventJoin(shipmentID int64, row Row) error {
	if d.Schema != SchemaApplication {
		return nil
	}
	return cmp.Or(d.Schema.checkKey("customer_id", row[6], d.computeCustomer(shipmentID)), checkTerminal(row[7], row[3]))
}

func checkTerminal(actual, port []byte) error {
	var buffer [64]byte
	return checkText("terminal", actual, append(append(buffer[:0], port...), terminalSuffix...))
}

// checkToken checks the token of an event or an invoice.
func (d Dataset) checkToken(row Row, loadedRowCount int64) error {
	if d.Schema != SchemaApplication {
		return nil
	}
	var buffer [64]byte
	return checkText("token", row[5], appendToken(buffer[:0], parseInteger(row[4]), loadedRowCount))
}
