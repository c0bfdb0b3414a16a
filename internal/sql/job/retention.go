package job

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"quorate/api"
	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/session"
	"quorate/internal/sql/writer"
)

const (
	// expiryInterval is the time between two rounds while the expiry keeps up.
	expiryInterval = time.Second
	// maxRoundKeyCount limits the rows that one round deletes. Each table may have minTableKeyCount.
	maxRoundKeyCount, minTableKeyCount = 1 << 16, 1 << 10
	// Without a backlog, a round spreads its batches over this part of the interval.
	spreadNumerator, spreadDenominator = 9, 10
	// A backlog is tolerated up to the rows that expire in toleratedBacklogTime, or maxRoundKeyCount, so that the expiry does not
	// worsen a short overload. A late round reserves backlogShare of the writer at that backlog, and less in proportion.
	toleratedBacklogTime, backlogShare = time.Minute, 0.2
	// shareInterval is the time between two adjustments of the reserved share. A round that lags by as much is late.
	shareInterval = 250 * time.Millisecond
	// minBatchInterval keeps the batches of a slow expiry few.
	minBatchInterval = 2 * time.Millisecond
)

// retentionKeeper deletes the expired rows of all tables, for one epoch. It works in rounds: it searches the expired
// rows beside the writer, and deletes them in short steps that test the condition again. A deletion can be repeated, so
// the next leader needs no state.
type retentionKeeper struct {
	// job is not listed, because it never ends.
	*job
	connection *database.Connection
	// tables belongs to schemaVersion.
	schemaVersion uint64
	tables        []*expiringTable
	// now is the time of the round.
	now time.Time
}

// retentionStatuses is the published state of a retentionKeeper. It is safe for concurrent use.
type retentionStatuses struct {
	mutex    sync.Mutex
	statuses []api.Retention
}

// ListRetentions returns the state of each table that has a retention.
func (m *Manager) ListRetentions() ([]api.Retention, error) {
	e, err := m.getEpoch()
	if err != nil {
		return nil, err
	}
	e.retentions.mutex.Lock()
	defer e.retentions.mutex.Unlock()
	return slices.Clone(e.retentions.statuses), nil
}

func (k *retentionKeeper) publishStatuses() {
	published := &k.epoch.retentions
	published.mutex.Lock()
	defer published.mutex.Unlock()
	published.statuses = published.statuses[:0]
	for _, table := range k.tables {
		published.statuses = append(published.statuses, table.status)
	}
}

func (m *Manager) startRetentionKeeper(e *epoch) {
	k := &retentionKeeper{job: &job{manager: m, epoch: e, id: "expiry", ctx: e.Context}}
	k.rows, k.connection = e.NewRowClaim(&writer.Command{}), k.newConnection(session.ModeRead)
	interval := cmp.Or(m.ExpiryInterval, expiryInterval)
	m.keepers.Go(func() {
		defer k.connection.Close()
		// The first round waits too, so that it does not add to the work of an election.
		for pause := interval / 4; timeutil.Sleep(e.Context, pause); {
			startTime, hasBacklog := time.Now(), false
			err := k.runRecovering(func() (err error) {
				hasBacklog, err = k.runRound(interval)
				return err
			})
			if pause = interval - time.Since(startTime); hasBacklog && err == nil {
				pause = 0
			}
			k.reportFailure(err)
		}
	})
}

// reportFailure shows err, which concerns all tables, until their next search.
func (k *retentionKeeper) reportFailure(err error) {
	for index := 0; index < len(k.tables) && err != nil && k.isInCurrentEpoch(); index++ {
		k.tables[index].setError(err.Error())
	}
	k.publishStatuses()
}

// runRound returns true if it has left expired rows to the next round because they are too many.
func (k *retentionKeeper) runRound(interval time.Duration) (hasBacklog bool, _ error) {
	if k.manager.database.Catalog().SchemaVersion() == k.schemaVersion && len(k.tables) == 0 {
		return false, nil
	}
	startTime := time.Now()
	if err := k.searchTables(); err != nil {
		return false, err
	}
	k.publishStatuses()
	k.share.lastEndTime = time.Time{}
	pace := expiryPace{startTime: time.Now(), duration: interval*spreadNumerator/spreadDenominator - time.Since(startTime)}
	pace.adjustmentTime = pace.startTime
	for _, table := range k.tables {
		pace.totalCount += len(table.keys)
		pace.rowsPerSecond += table.rate.rowsPerSecond
		pace.backlogCount += table.status.BacklogRows - int64(table.status.FailingRows)
		if table.hasMoreKeys {
			pace.duration = 0
		}
	}
	for _, table := range k.tables {
		deletedCount := table.status.DeletedRows
		if err := k.deleteRows(table, &pace); err != nil {
			return false, err
		}
		if err := k.waitForSharedSteps(0); err != nil { // The next search must not find these rows again.
			return false, err
		}
		hasBacklog = hasBacklog || table.hasMoreKeys && table.status.DeletedRows > deletedCount
	}
	return hasBacklog, nil
}

func (k *retentionKeeper) searchTables() error {
	version, err := k.manager.database.AcquireLatest()
	if err != nil {
		return err
	}
	defer func() {
		if k.connection.Detach(); len(k.tables) == 0 {
			k.connection.Close()
		}
	}()
	if err := k.connection.Attach(version); err != nil {
		return err
	}
	if err := k.refreshTables(); err != nil || len(k.tables) == 0 {
		return err
	}
	if k.now, err = k.manager.readClusterTime(k.ctx); err != nil {
		return err
	}
	for _, table := range k.tables {
		table.searchRows(k, max(maxRoundKeyCount/len(k.tables), minTableKeyCount))
		if failure := k.checkCanceled(); failure != nil {
			return failure
		}
	}
	return nil
}

func (m *Manager) readClusterTime(ctx context.Context) (time.Time, error) {
	if m.ReadClusterTime == nil {
		return time.Now(), nil
	}
	return m.ReadClusterTime(ctx)
}

// refreshTables keeps the counts of each declaration that remains.
func (k *retentionKeeper) refreshTables() error {
	if k.connection.State.SchemaVersion() == k.schemaVersion {
		return nil
	}
	policies, err := listRetentionPolicies(k.connection.Session)
	if err != nil {
		return err
	}
	previousByName := map[string]*expiringTable{}
	for _, table := range k.tables {
		previousByName[table.name] = table
	}
	k.tables, k.schemaVersion = nil, k.connection.State.SchemaVersion()
	for _, policy := range policies {
		table := &expiringTable{retentionPolicy: policy, status: policy.newStatus(), rowCount: minBatchRowCount}
		if previous := previousByName[policy.name]; previous != nil {
			table.status.DeletedRows, table.status.Error = previous.status.DeletedRows, previous.status.Error
			table.rate = previous.rate
		}
		if k.tables = append(k.tables, table); policy.failure != nil {
			table.setError("the retention is invalid: " + policy.failure.Error())
		}
		if policy.failure != nil && query.GetClass(policy.failure).IsRetryable() {
			k.schemaVersion = 0
		}
	}
	return nil
}

// expiryPace spreads totalCount rows evenly over duration, which may be 0.
type expiryPace struct {
	startTime             time.Time
	duration              time.Duration
	totalCount, doneCount int
	// backlogCount includes the expired rows beyond totalCount. rowsPerSecond is the rate at which further rows expire.
	backlogCount  int64
	rowsPerSecond float64
	// adjustedCount is doneCount at adjustmentTime, when adjustShare last took effect.
	adjustedCount  int
	adjustmentTime time.Time
}

// limitRowCount returns the size of the next batch, which is at most rowCount.
func (p *expiryPace) limitRowCount(rowCount int) int {
	if p.duration <= 0 {
		return rowCount
	}
	dueCount := int(float64(p.totalCount)*float64(time.Since(p.startTime)+minBatchInterval)/float64(p.duration)) - p.doneCount
	return min(rowCount, max(dueCount, minBatchRowCount))
}

// getDueTime returns the time at which the next batch should start.
func (p *expiryPace) getDueTime() time.Time {
	return p.startTime.Add(time.Duration(float64(p.duration) * float64(p.doneCount) / float64(p.totalCount)))
}

// adjustShare deletes rows faster than they expire once their backlog is not tolerated, since they would fill the disks.
func (p *expiryPace) adjustShare(now time.Time, share *reservedShare) {
	elapsed := now.Sub(p.adjustmentTime)
	if elapsed < shareInterval {
		return
	}
	isLate := now.Sub(p.getDueTime()) >= shareInterval
	backlogRatio := float64(p.backlogCount) / max(p.rowsPerSecond*toleratedBacklogTime.Seconds(), maxRoundKeyCount)
	if isLate && backlogRatio >= 1 {
		share.adjust(float64(p.doneCount-p.adjustedCount), p.rowsPerSecond*elapsed.Seconds())
	} else {
		share.decrease()
	}
	if isLate {
		*share = max(*share, minWriterShare, reservedShare(backlogShare*min(backlogRatio, 1)))
	}
	p.adjustedCount, p.adjustmentTime = p.doneCount, now
}

func (t *expiringTable) setError(message string) {
	if message != t.status.Error && message != "" {
		slog.Warn("expired rows are not being deleted", "database", t.database, "table", t.table, "reason", message)
	}
	t.status.Error = message
}
