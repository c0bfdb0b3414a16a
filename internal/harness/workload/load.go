package workload

import (
	"context"
	_ "embed"
	"fmt"
	"regexp"
	"strings"
)

//go:embed schema.sql
var schema string

// loadBatchSize is the number of rows that one statement inserts.
const loadBatchSize = 10_000

// Load creates the freight tables, fills them on the server and returns dataset. If an earlier call
// completed on this database, Load changes nothing and returns that call's dataset. It fails if
// other tables have the same names. reportRows receives the size of each loaded batch.
func Load(ctx context.Context, database Database, dataset Dataset, reportRows func(rowCount int64)) (Dataset, error) {
	if existing, found, err := findDataset(ctx, database); found || err != nil {
		return existing, err
	}
	before, after := dataset.buildSetupStatements(database.Dialect())
	if err := ExecuteAll(ctx, database, before); err != nil {
		return dataset, err
	}
	for _, table := range dataset.describeTables() {
		for first := int64(1); first <= table.rowCount; first += loadBatchSize {
			last := min(first+loadBatchSize-1, table.rowCount)
			if err := database.Execute(ctx, table.formatInsert(first, last)); err != nil {
				return dataset, fmt.Errorf("load rows %d to %d of %s: %w", first, last, table.name, err)
			}
			reportRows(last - first + 1)
		}
	}
	return dataset, ExecuteAll(ctx, database, after)
}

func findDataset(ctx context.Context, database Database) (dataset Dataset, found bool, err error) {
	countTables := "SELECT count(*) FROM sqlite_master WHERE name = 'freight_dataset'"
	if database.Dialect() == DialectPostgres {
		countTables = "SELECT count(to_regclass('freight_dataset'))"
	}
	var tableCount int64
	if err := queryIntegers(ctx, database, countTables, &tableCount); err != nil || tableCount == 0 {
		return dataset, false, err
	}
	err = queryIntegers(ctx, database, "SELECT shipment_count, seed FROM freight_dataset", &dataset.ShipmentCount, &dataset.Seed)
	if err == nil {
		dataset, err = NewDataset(dataset.ShipmentCount, uint64(dataset.Seed))
	}
	return dataset, true, err
}

var generatedKeyPattern = regexp.MustCompile(`(TABLE (?:shipment_events|invoices) \(id) INTEGER`)

// buildSetupStatements returns the statements that run before and after the rows are loaded.
func (d Dataset) buildSetupStatements(dialect Dialect) (before, after []string) {
	definitions := strings.TrimSpace(schema)
	if dialect == DialectPostgres {
		definitions = generatedKeyPattern.ReplaceAllString(definitions, "$1 BIGSERIAL")
		after = []string{
			fmt.Sprintf("ALTER SEQUENCE shipment_events_id_seq RESTART %d", d.eventCount()+1),
			"VACUUM (FREEZE, ANALYZE) shipments, shipment_events, accounts",
		}
	}
	marker := fmt.Sprintf("CREATE TABLE freight_dataset AS SELECT %d AS shipment_count, %d AS seed", d.ShipmentCount, d.Seed)
	return strings.Split(definitions, "\n"), append(after, marker)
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
	timestamp := fmt.Sprintf("%d + i", loadTimestamp)
	eventShipmentID := fmt.Sprintf("(i - 1) %% %d + 1", d.ShipmentCount)
	eventHash := formatHashSQL(0, fmt.Sprintf("(%s + %s) %% %d", eventShipmentID, timestamp, hashModulus), d.Seed)
	return []tableContent{
		{"accounts", d.AccountCount(), nil, []string{"0"}},
		{"shipments", d.ShipmentCount, shipmentHashes, []string{
			fmt.Sprintf("i %% %d + 1", d.AccountCount()), "0", originField.formatSQL(), destinationField.formatSQL(),
			weightField.formatSQL(), timestamp, formatDetailsSQL(),
		}},
		{"shipment_events", d.eventCount(), []string{eventHash}, []string{
			eventShipmentID, eventStatusField.formatSQL(), eventLocationField.formatSQL(), timestamp,
		}},
	}
}

func (t tableContent) formatInsert(first, last int64) string {
	return fmt.Sprintf("INSERT INTO %s WITH RECURSIVE %s, hashed AS MATERIALIZED (SELECT %s FROM series) SELECT i, %s FROM hashed",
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

// queryIntegers stores the only row of a query in destinations.
func queryIntegers(ctx context.Context, database Database, sql string, destinations ...*int64) error {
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
