// Package workload defines the freight workload: its data, its requests, and the checks that each
// answer and the final state of the database must pass.
package workload

import (
	"fmt"
	"math"
)

const (
	shipmentsPerAccount     = 10
	loadedEventsPerShipment = 2
	maximumShipmentCount    = math.MaxInt32 / loadedEventsPerShipment
	// loadTimestamp, in microseconds, plus a loaded row's ID is that row's timestamp.
	loadTimestamp = 1_700_000_000_000_000
)

// Dataset determines the content of every loaded row.
type Dataset struct {
	ShipmentCount int64
	Seed          int64 // Invariant: 0 <= Seed < hashModulus.
	Schema        Schema
}

// NewDataset returns the dataset of shipmentCount shipments that seed selects.
func NewDataset(schema Schema, shipmentCount int64, seed uint64) (Dataset, error) {
	if shipmentCount < shipmentsPerAccount || shipmentCount > maximumShipmentCount {
		return Dataset{}, fmt.Errorf("shipment count %d is outside the range %d to %d",
			shipmentCount, shipmentsPerAccount, maximumShipmentCount)
	}
	return Dataset{ShipmentCount: shipmentCount, Seed: int64(seed % hashModulus), Schema: schema}, nil
}

// AccountCount is the number of rows in the accounts table.
func (d Dataset) AccountCount() int64 { return d.ShipmentCount / shipmentsPerAccount }

// RowCount is the number of loaded rows in all tables.
func (d Dataset) RowCount() int64 {
	return d.ShipmentCount + d.eventCount() + d.AccountCount() + d.invoiceCount()
}

func (d Dataset) eventCount() int64 { return d.ShipmentCount * loadedEventsPerShipment }

// invoiceCount is the number of loaded invoices. They are settled, so no balance includes them.
func (d Dataset) invoiceCount() int64 {
	if d.Schema == SchemaApplication {
		return d.ShipmentCount / 2
	}
	return 0
}

func (d Dataset) computeCustomer(shipmentID int64) int64 { return shipmentID%d.AccountCount() + 1 }

// formatCustomerSQL is the SQL form of computeCustomer for shipment i.
func (d Dataset) formatCustomerSQL() string {
	return d.Schema.formatKeySQL(fmt.Sprintf("i %% %d + 1", d.AccountCount()))
}

func (d Dataset) hashShipment(shipmentID int64) (hashes rowHashes) {
	for index := range hashes {
		hashes[index] = computeHash(index, shipmentID, d.Seed)
	}
	return hashes
}

// hashInsertedRow determines the content of an event or invoice from its parent's key and its
// timestamp.
func (d Dataset) hashInsertedRow(key, timestamp int64) rowHashes {
	return rowHashes{computeHash(0, (key+timestamp)%hashModulus, d.Seed)}
}

func (d Dataset) computeInvoice(accountID, timestamp int64) (shipmentID, amountCents int64) {
	hash := int64(d.hashInsertedRow(accountID, timestamp)[0])
	return 1 + hash%d.ShipmentCount, 100 + hash%99_901
}
