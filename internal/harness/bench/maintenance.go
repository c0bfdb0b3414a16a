package bench

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/client"
	"quorate/internal/harness/workload"
	"quorate/internal/platform/timeutil"
)

// maintenanceOperation runs once beside the load. In its SQL, {shipments} is the schema's table of
// shipments and {fifth} is a fifth of its row count.
type maintenanceOperation struct {
	name string
	// sql is empty for the backup.
	sql       string
	isBatched bool
	// postgresSQL is the equivalent for PostgreSQL, if there is one. Its effect is not checked.
	postgresSQL string
	// usesCopy means that the operation needs maintenance_copy, a copy of the shipments that the
	// load does not use.
	usesCopy bool
	// checkSQL returns 1 if the operation had the right effect.
	checkSQL string
}

// maintenanceOperations run in this order.
var maintenanceOperations = []maintenanceOperation{
	{name: "backup"},
	{name: "analyze", sql: "ANALYZE", checkSQL: "SELECT count(*) > 0 FROM sqlite_stat1 WHERE tbl = '{shipments}'"},
	{
		name: "batched", sql: "UPDATE maintenance_copy SET revision = revision + 1 WHERE id <= {fifth}", isBatched: true, usesCopy: true,
		checkSQL: "SELECT sum(revision) = {fifth} AND min(revision = (id <= {fifth})) FROM maintenance_copy",
	},
	{
		name: "update", sql: "UPDATE maintenance_copy SET revision = -1 WHERE id > 4 * {fifth}", usesCopy: true,
		checkSQL: "SELECT min((revision = -1) = (id > 4 * {fifth})) FROM maintenance_copy",
	},
	{
		name: "drop-table", sql: "DROP TABLE maintenance_copy", usesCopy: true,
		checkSQL: "SELECT count(*) = 0 FROM sqlite_schema WHERE name = 'maintenance_copy'",
	},
	{
		// The load changes status during the build, so an index that misses a change has another sum.
		name: "index", sql: "CREATE INDEX maintenance_index ON {shipments} (weight_grams, status)",
		checkSQL: "SELECT (SELECT count(*), sum(status) FROM {shipments} INDEXED BY maintenance_index WHERE weight_grams > 0) = " +
			"(SELECT count(*), sum(status) FROM {shipments} NOT INDEXED)",
		postgresSQL: "CREATE INDEX CONCURRENTLY maintenance_index ON {shipments} (weight_grams, status)",
	},
	{name: "drop-index", sql: "DROP INDEX maintenance_index", checkSQL: "SELECT count(*) = 0 FROM sqlite_schema WHERE name = 'maintenance_index'"},
	{name: "vacuum", sql: "VACUUM", checkSQL: "SELECT freelist_count < page_count / 20 FROM pragma_freelist_count, pragma_page_count"},
}

var maintenanceCleanup = []string{"DROP INDEX IF EXISTS maintenance_index", "DROP TABLE IF EXISTS maintenance_copy"}

// ListMaintenanceOperations returns the names that MeasureMaintenance accepts.
func ListMaintenanceOperations() (names []string) {
	for _, operation := range maintenanceOperations {
		names = append(names, operation.name)
	}
	return names
}

// MeasureMaintenance measures one case alone for options.Duration, and then beside each named operation.
func MeasureMaintenance(ctx context.Context, options Options, names []string) (result Result, err error) {
	if err := checkNames("operation", names, ListMaintenanceOperations()); err != nil {
		return result, err
	}
	if len(options.Cases) != 1 {
		return result, fmt.Errorf("%d cases are selected, expected 1", len(options.Cases))
	}
	operations := slices.DeleteFunc(slices.Clone(maintenanceOperations), func(operation maintenanceOperation) bool {
		return !slices.Contains(names, operation.name)
	})
	if options.isPostgres() && slices.ContainsFunc(operations, func(operation maintenanceOperation) bool { return operation.postgresSQL == "" }) {
		return result, errors.New("on PostgreSQL, only the operation index can be measured")
	}
	err = useLoadedSystem(ctx, options, func(s *system) error {
		if err := s.prepareMaintenance(ctx, operations); err != nil {
			return fmt.Errorf("prepare the maintenance operations: %w", err)
		}
		result = s.measureCases(ctx, options, func(ctx context.Context, s *session) error { return s.runMaintenance(ctx, operations) })
		result.addError("remove the maintenance objects", workload.ExecuteAll(ctx, s.database, maintenanceCleanup))
		return errors.Join(ctx.Err(), options.saveResult(result))
	})
	return result, err
}

func (s *system) expandMaintenanceSQL(sql string) string {
	dataset := s.ledger.Dataset()
	replacer := strings.NewReplacer("{shipments}", dataset.Schema.GetTableName("shipments"), "{fifth}", fmt.Sprint(dataset.ShipmentCount/5))
	return replacer.Replace(sql)
}

func (s *system) prepareMaintenance(ctx context.Context, operations []maintenanceOperation) error {
	if err := workload.ExecuteAll(ctx, s.database, maintenanceCleanup); err != nil {
		return err
	}
	if !slices.ContainsFunc(operations, func(operation maintenanceOperation) bool { return operation.usesCopy }) {
		return nil
	}
	const definition = "CREATE TABLE maintenance_copy (id INTEGER PRIMARY KEY, revision INTEGER NOT NULL, details TEXT NOT NULL)"
	if err := s.database.Execute(ctx, definition); err != nil {
		return err
	}
	insert := s.expandMaintenanceSQL("INSERT INTO maintenance_copy SELECT rowid, 0, details FROM {shipments}")
	formatInsert := func(first, last int64) string {
		return fmt.Sprintf("%s WHERE rowid BETWEEN %d AND %d", insert, first, last)
	}
	if err := workload.InsertBatches(ctx, s.database, s.ledger.Dataset().ShipmentCount, formatInsert, func(int64) {}); err != nil {
		return err
	}
	s.waitForJobs(ctx)
	return s.waitForReplicas(ctx)
}

// runMaintenance continues after a failed operation, so that the others are still measured.
func (s *session) runMaintenance(ctx context.Context, operations []maintenanceOperation) error {
	s.baselineEnd = s.options.Duration
	var churn errgroup.Group
	var isEnded atomic.Bool
	if s.options.ChurnInterval > 0 {
		churn.Go(func() error { return runChurn(ctx, s, func(time.Duration) bool { return isEnded.Load() }) })
	}
	failures := []error{s.load.WaitUntil(ctx, s.baselineEnd)}
	for _, operation := range operations {
		if err := s.measureOperation(ctx, operation); err != nil {
			failures = append(failures, fmt.Errorf("operation %s: %w", operation.name, err))
		}
	}
	isEnded.Store(true)
	return errors.Join(append(failures, churn.Wait())...)
}

// measureOperation starts the operation and its check on whole seconds, so that the samples of the
// operation's phase include no check.
func (s *session) measureOperation(ctx context.Context, operation maintenanceOperation) error {
	ctx, cancel := context.WithTimeout(ctx, s.options.RecoveryTimeout)
	defer cancel()
	start := s.load.GetElapsed().Truncate(time.Second) + time.Second + settleDuration
	if err := s.load.WaitUntil(ctx, start); err != nil {
		return err
	}
	s.printEvent("start %s", operation.name)
	operationError := s.runOperation(ctx, operation)
	s.printEvent("%s returned after %.2f s", operation.name, (s.load.GetElapsed() - start).Seconds())
	s.waitForJobs(ctx)
	end := s.load.GetElapsed()
	s.printEvent("%s ended after %.1f s", operation.name, (end - start).Seconds())
	phase := Phase{Name: operation.name, Intervals: []Interval{{start.Seconds(), end.Seconds()}}}
	if operationError != nil {
		phase.Name += " (failed)"
	}
	s.measurement.Phases = append(s.measurement.Phases, phase)
	waitError := s.load.WaitUntil(ctx, (end+backlogDuration).Truncate(time.Second)+time.Second)
	if err := errors.Join(operationError, waitError); err != nil || operation.checkSQL == "" || s.client == nil {
		return err
	}
	var actual int64
	checkSQL := s.expandMaintenanceSQL(operation.checkSQL)
	if err := workload.QueryIntegers(ctx, s.database, checkSQL, &actual); err != nil || actual == 1 {
		return err
	}
	return fmt.Errorf("check %q returned %d, expected 1", checkSQL, actual)
}

// waitForJobs returns once the background work of an operation has ended, or ctx has.
func (s *system) waitForJobs(ctx context.Context) {
	for s.client != nil && timeutil.Sleep(ctx, statusPollInterval) {
		if jobs, err := s.client.ListJobs(ctx); err == nil && len(jobs) == 0 {
			return
		}
	}
}

func (s *system) runOperation(ctx context.Context, operation maintenanceOperation) error {
	if s.client == nil {
		return s.database.Execute(ctx, s.expandMaintenanceSQL(operation.postgresSQL))
	}
	if operation.sql == "" {
		var header backupHeader
		sizeBytes, err := s.client.Backup(ctx, &header, func(int64) {})
		if err != nil {
			return err
		}
		return header.checkSize(sizeBytes)
	}
	_, err := s.client.Run(ctx, client.Request{
		Statements: []client.Statement{{SQL: s.expandMaintenanceSQL(operation.sql)}}, Mode: client.ModeWrite, Batched: operation.isBatched,
	})
	return err
}

// backupHeader keeps the start of a SQLite file and discards the rest, because a stored backup
// would compete with the servers for the disk.
type backupHeader struct {
	content [32]byte
	length  int
}

func (h *backupHeader) Write(data []byte) (int, error) {
	h.length += copy(h.content[h.length:], data)
	return len(data), nil
}

func (h *backupHeader) checkSize(sizeBytes int64) error {
	pageSize, pageCount := int64(binary.BigEndian.Uint16(h.content[16:])), int64(binary.BigEndian.Uint32(h.content[28:]))
	pageCount++ // A page with the checksum follows the database.
	if !bytes.HasPrefix(h.content[:], []byte("SQLite format 3\x00")) || sizeBytes != pageSize*pageCount {
		return fmt.Errorf("backup has header %q and %d bytes, expected a SQLite file of %d", h.content, sizeBytes, pageSize*pageCount)
	}
	return nil
}
