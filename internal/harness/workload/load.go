package workload

import (
	"cmp"
	"context"
	_ "embed"
	"fmt"
	"regexp"
	"strings"

	"golang.org/x/sync/errgroup"
)

//go:embed schema.sql
var freightDefinitions string

const (
	// loadBatchSize is the number of rows that one statement inserts.
	loadBatchSize           = 10_000
	postgresLoadConcurrency = 8
	// markerTable records the Dataset of a completed load.
	markerTable = "freight_dataset"
)

// loadTimestampSQL is the timestamp of loaded row i.
var loadTimestampSQL = fmt.Sprintf("%d + i", loadTimestamp)

// Load creates the tables of dataset, fills them and returns dataset. If an earlier call
// completed on this database, Load changes nothing and returns that call's dataset. It fails if
// other tables have the same names. reportRows receives the size of each loaded batch.
func Load(ctx context.Context, database Database, dataset Dataset, reportRows func(rowCount int64)) (Dataset, error) {
	if existing, found, err := findDataset(ctx, database, dataset.Schema); found || err != nil {
		return existing, err
	}
	before, after := dataset.buildSetupStatements(database.Dialect())
	if err := ExecuteAll(ctx, database, before); err != nil {
		return dataset, err
	}
	if err := dataset.fillTables(ctx, database, reportRows); err != nil {
		return dataset, err
	}
	return dataset, ExecuteAll(ctx, database, after)
}

// fillTables imports the freight rows into Quorate. The server computes any others.
func (d Dataset) fillTables(ctx context.Context, database Database, reportRows func(rowCount int64)) error {
	if target, isQuorate := database.(clientDatabase); isQuorate && d.Schema == SchemaFreight {
		for _, table := range d.listImportedTables() {
			if err := table.importRows(ctx, target.client, reportRows); err != nil {
				return fmt.Errorf("load %s: %w", table.name, err)
			}
		}
		return nil
	}
	for _, table := range d.describeTables() {
		table.name = d.Schema.GetTableName(table.name)
		if err := InsertBatches(ctx, database, table.rowCount, table.formatInsert, reportRows); err != nil {
			return fmt.Errorf("load %s: %w", table.name, err)
		}
	}
	return nil
}

// InsertBatches runs the statements that formatInsert returns for consecutive ranges of the rows
// from 1 to rowCount. reportRows receives the size of each batch, possibly concurrently.
func InsertBatches(
	ctx context.Context, database Database, rowCount int64, formatInsert func(first, last int64) string, reportRows func(rowCount int64),
) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(1) // Quorate has one writer, and ascending inserts leave its pages full.
	if database.Dialect() == DialectPostgres {
		group.SetLimit(postgresLoadConcurrency)
	}
	for first := int64(1); first <= rowCount && groupContext.Err() == nil; first += loadBatchSize {
		group.Go(func() error {
			last := min(first+loadBatchSize-1, rowCount)
			if err := database.Execute(groupContext, formatInsert(first, last)); err != nil {
				return fmt.Errorf("insert rows %d to %d: %w", first, last, err)
			}
			reportRows(last - first + 1)
			return nil
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

func findDataset(ctx context.Context, database Database, schema Schema) (dataset Dataset, found bool, err error) {
	marker := schema.GetTableName(markerTable)
	countTables := "SELECT count(*) FROM sqlite_master WHERE name = '" + marker + "'"
	if database.Dialect().HasPostgresSemantics() {
		countTables = "SELECT count(to_regclass('" + marker + "'))"
	}
	var tableCount int64
	if err := QueryIntegers(ctx, database, countTables, &tableCount); err != nil || tableCount == 0 {
		return dataset, false, err
	}
	err = QueryIntegers(ctx, database, "SELECT shipment_count, seed FROM "+marker, &dataset.ShipmentCount, &dataset.Seed)
	if err == nil {
		dataset, err = NewDataset(schema, dataset.ShipmentCount, uint64(dataset.Seed))
	}
	return dataset, true, err
}

var generatedKeyPattern = regexp.MustCompile(`(TABLE \w*(?:shipment_events|invoices) \(id) INTEGER`)

// buildSetupStatements returns the statements that run before and after the rows are loaded.
func (d Dataset) buildSetupStatements(dialect Dialect) (before, after []string) {
	definitions, getName := freightDefinitions, d.Schema.GetTableName
	if d.Schema == SchemaApplication {
		definitions, after = applicationDefinitions+formatPortsInsert(), buildTriggerStatements(dialect)
	}
	if dialect.HasPostgresSemantics() {
		definitions = generatedKeyPattern.ReplaceAllString(definitions, "$1 BIGSERIAL")
		after = append(after,
			fmt.Sprintf("ALTER SEQUENCE %s_id_seq RESTART %d", getName("shipment_events"), d.eventCount()+1),
			fmt.Sprintf("ALTER SEQUENCE %s_id_seq RESTART %d", getName("invoices"), d.invoiceCount()+1))
	}
	if dialect == DialectPostgres {
		for _, table := range d.describeTables() {
			after = append(after, "VACUUM (FREEZE, ANALYZE) "+getName(table.name))
		}
	}
	marker := fmt.Sprintf("CREATE TABLE %s AS SELECT %d AS shipment_count, %d AS seed", getName(markerTable), d.ShipmentCount, d.Seed)
	return strings.Split(strings.TrimSpace(definitions), "\n"), append(after, marker)
}

// tableContent holds the SQL expressions that compute row i of a table.
type tableContent struct {
	name     string
	rowCount int64
	hashes   []string
	columns  []string
}

func (d Dataset) describeTables() []tableContent {
	var shipmentHashes []string
	for index := range len(rowHashes{}) {
		shipmentHashes = append(shipmentHashes, formatHashSQL(index, "i", d.Seed))
	}
	key, eventShipmentID := d.Schema.formatKeySQL("i"), fmt.Sprintf("(i - 1) %% %d + 1", d.ShipmentCount)
	eventHash := formatHashSQL(0, fmt.Sprintf("(%s + %s) %% %d", eventShipmentID, loadTimestampSQL, hashModulus), d.Seed)
	accounts := tableContent{"accounts", d.AccountCount(), nil, []string{key, "0"}}
	shipments := tableContent{"shipments", d.ShipmentCount, shipmentHashes, []string{
		key, d.formatCustomerSQL(), "0", originField.formatSQL(), destinationField.formatSQL(),
		weightField.formatSQL(), loadTimestampSQL, formatDetailsSQL(),
	}}
	events := tableContent{"shipment_events", d.eventCount(), []string{eventHash}, []string{
		"i", d.Schema.formatKeySQL(eventShipmentID), eventStatusField.formatSQL(), eventLocationField.formatSQL(), loadTimestampSQL,
	}}
	if d.Schema == SchemaApplication {
		return d.extendTables(accounts, shipments, events)
	}
	return []tableContent{accounts, shipments, events}
}

func (t tableContent) formatInsert(first, last int64) string {
	return fmt.Sprintf("INSERT INTO %s WITH RECURSIVE %s, hashed AS MATERIALIZED (SELECT %s FROM series) SELECT %s FROM hashed",
		t.name, FormatSeries(first, last), strings.Join(append([]string{"i"}, t.hashes...), ", "), strings.Join(t.columns, ", "))
}

// FormatSeries returns the recursive table series(i), of the integers from first to last, in SQL
// that is valid in both dialects.
func FormatSeries(first, last int64) string {
	return fmt.Sprintf("series(i) AS (SELECT CAST(%d AS BIGINT) UNION ALL SELECT i + 1 FROM series WHERE i < %d)", first, last)
}

// ExecuteAll runs statements in order until one fails.
func ExecuteAll(ctx context.Context, database Database, statements []string) error {
	for _, statement := range statements {
		if err := database.Execute(ctx, statement); err != nil {
			return fmt.Errorf("execute %.40q: %w", statement, err)
		}
	}
	return nil
}

// QueryIntegers stores the only row of a query in destinations.
func QueryIntegers(ctx context.Context, database Database, sql string, destinations ...*int64) error {
	rows, err := database.Query(ctx, sql)
	if err == nil {
		err = checkShape(rows, 1, 1, len(destinations))
	}
	if err != nil {
		return fmt.Errorf("query %q: %w", sql, err)
	}
	for index, destination := range destinations {
		*destination = parseInteger(rows[0][index])
	}
	return nil
}
