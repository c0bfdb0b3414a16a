package job

import (
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/platform/scheduler"
	"quorate/internal/query"
	"quorate/internal/sql/btree"
	"quorate/internal/sql/database"
	"quorate/internal/sql/sorter"
)

const (
	// A range, which a worker reads from one version, has up to rangeLeafCount leaves, or in a table WITHOUT ROWID
	// rangeRowCount rows.
	rangeLeafCount, rangeRowCount = 256, 8192
	// A build takes a quarter of the memory for requests, within these bounds, or less if that is not free.
	minSortBytes, maxSortBytes = 1 << 20, 1 << 30
	// maxBufferBytes limits what one worker sorts at a time.
	maxBufferBytes = 16 << 20
	// The length of a round limits the scanning that a leader change can waste. After one, it doubles between these bounds.
	minRoundTime, maxRoundTime = 250 * time.Millisecond, 8 * time.Second
)

// tableScan divides the rows after a key among workers, which sort their entries into runs in memory.
type tableScan struct {
	job   *job
	index *indexDefinition
	table *scratchTable
	// sortBytes is acquired from the memory budget. Half of it holds finished runs.
	sortBytes, workerCount int
	runBytes, entryCount   atomic.Int64
	onRange                func(scannedRowCount int)

	mutex sync.Mutex // Guards the fields below during a round.
	// lastKey ends the ranges that workers have taken. It is empty before the first.
	lastKey  []query.Value
	hasEnded bool
	runs     []sorter.Run
}

func (s *tableScan) acquireMemory() error {
	budget := s.job.manager.database.SessionMemory
	sortBytes := min(max(budget.LimitBytes()/4, minSortBytes), maxSortBytes)
	if limit := s.job.manager.MaxSortBytes; limit > 0 {
		sortBytes = limit
	}
	for ; !budget.TryAcquire(sortBytes); sortBytes /= 2 {
		if sortBytes <= minSortBytes {
			return database.ErrMemoryExhausted
		}
	}
	s.sortBytes = int(sortBytes)
	return nil
}

func (s *tableScan) releaseMemory() { s.job.manager.database.SessionMemory.Release(int64(s.sortBytes)) }

// scanRound returns the runs of the next rows, once they fill the memory, the table ends or roundTime has passed.
func (s *tableScan) scanRound(roundTime time.Duration) ([]sorter.Run, error) {
	const bytesPerWorker, guaranteedShare = 16 << 20, 8
	s.workerCount, s.runs = max(min(scheduler.GetProcessorCount(), s.sortBytes/bytesPerWorker), 1), nil
	s.runBytes.Store(0)
	deadline := time.Now().Add(roundTime)
	var group errgroup.Group
	var hasFailed atomic.Bool
	for index := range s.workerCount {
		group.Go(func() error {
			err := s.job.runRecovering(func() error {
				mustStop := func() bool {
					return hasFailed.Load() || time.Now().After(deadline) || s.runBytes.Load() >= int64(s.sortBytes/2) || s.hasTakenAllRanges()
				}
				if index >= max(scheduler.GetProcessorCount()/guaranteedShare, 1) {
					if mustStop = s.yieldToClients(mustStop); mustStop() {
						return nil
					}
				}
				return s.runWorker(mustStop)
			})
			hasFailed.CompareAndSwap(false, err != nil)
			return err
		})
	}
	err := group.Wait()
	return s.runs, err
}

func (s *tableScan) hasTakenAllRanges() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.hasEnded
}

// yieldToClients returns a mustStop that first waits while the node is busy with other requests.
func (s *tableScan) yieldToClients(mustStop func() bool) func() bool {
	const minIdleCommitInterval = 2 * time.Millisecond
	writer := s.job.manager.writer
	index, checkTime := writer.GetCommittedIndex(), time.Now()
	return func() bool {
		if time.Since(checkTime) < minIdleCommitInterval { // So short a time would show no commits.
			time.Sleep(minIdleCommitInterval)
		}
		for ; !mustStop() && s.job.ctx.Err() == nil; time.Sleep(pollInterval) {
			commitCount, elapsed := writer.GetCommittedIndex()-index, time.Since(checkTime)
			index, checkTime = index+commitCount, checkTime.Add(elapsed)
			if readyTaskCount, _ := scheduler.GetLoad(); readyTaskCount == 0 && time.Duration(commitCount)*minIdleCommitInterval <= elapsed {
				return false
			}
		}
		return true
	}
}

func (s *tableScan) runWorker(mustStop func() bool) error {
	reader, err := s.job.newTableReader(s.table)
	if err != nil {
		return err
	}
	defer reader.close()
	buffer, bufferBytes := &sorter.Buffer{Order: s.index.order}, min(s.sortBytes/(4*s.workerCount), maxBufferBytes)
	sortBuffer := func() {
		block := buffer.Sort()
		s.runBytes.Add(int64(cap(block)))
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.runs = append(s.runs, sorter.NewMemoryRun(block))
	}
	defer sortBuffer()
	for isFirst := true; isFirst || !mustStop(); isFirst = false {
		if err := reader.selectVersion(nil); err != nil {
			return err
		}
		ranges, err := s.takeRanges(reader)
		if len(ranges) == 0 || err != nil {
			return err
		}
		entryCount := 0
		for _, next := range ranges {
			err := s.scanRange(reader, next, func(entry []query.Value) {
				entryCount++
				if buffer.Add(entry); buffer.SizeBytes() >= bufferBytes {
					sortBuffer()
				}
			})
			if err != nil {
				return err
			}
		}
		s.onRange(int(s.entryCount.Add(int64(entryCount))))
	}
	return nil
}

func (s *tableScan) scanRange(reader *tableReader, scanned keyRange, visit func(entry []query.Value)) error {
	condition, parameters := scanned.formatCondition(s.index.table.name, nil)
	statement, err := reader.session.Prepare(s.index.formatQuery(condition))
	if err != nil {
		return err
	}
	defer statement.Close()
	return forEachEntry(reader.session, statement, parameters, visit)
}

// takeRanges returns the keys that follow s.lastKey, or none at the end of the table.
func (s *tableScan) takeRanges(reader *tableReader) (ranges []keyRange, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasEnded {
		return nil, nil
	}
	var end []query.Value
	if s.index.table.key.isRowid() {
		end, err = s.findLastRowid(reader)
	} else {
		end, err = s.findLastKey(reader)
	}
	if end != nil && err == nil {
		ranges, s.lastKey = s.index.table.key.listRanges(s.lastKey, end), end
	}
	return ranges, err
}

func (s *tableScan) findLastRowid(reader *tableReader) ([]query.Value, error) {
	firstRowid, leafCount := int64(math.MinInt64), rangeLeafCount
	if len(s.lastKey) > 0 {
		firstRowid = s.lastKey[0].Integer() + 1
	}
	leafCount = max(min(leafCount, s.sortBytes>>15), 1)
	lastRowid, err := btree.Tree{File: reader.file, Root: s.table.source.Root}.FindRangeEnd(firstRowid, leafCount)
	s.hasEnded = lastRowid == math.MaxInt64
	return []query.Value{query.NewInteger(lastRowid)}, err
}

// findLastKey returns nil if no row follows s.lastKey.
func (s *tableScan) findLastKey(reader *tableReader) ([]query.Value, error) {
	key := s.index.table.key
	queryKey := func(clauses string, parameters []query.Value) ([]query.Value, error) {
		sql := fmt.Sprintf("SELECT %s FROM %s %s", key.formatColumns("%[1]s", 0), s.index.source, clauses)
		statement, err := reader.session.Prepare(sql)
		if err != nil {
			return nil, err
		}
		defer statement.Close()
		var found []query.Value
		err = forEachEntry(reader.session, statement, parameters, func(row []query.Value) { found = btree.AppendValues(nil, btree.AppendRecord(nil, row)) })
		return found, err
	}
	highest, err := queryKey("ORDER BY "+key.formatReverseOrder()+" LIMIT 1", nil)
	if s.hasEnded = true; highest == nil || err != nil || len(s.lastKey) > 0 && key.newOrder()(highest, s.lastKey) <= 0 {
		return nil, err
	}
	for _, candidate := range key.listRanges(s.lastKey, highest) {
		condition, parameters := candidate.formatCondition(s.index.table.name, nil)
		clauses := fmt.Sprintf("WHERE %s ORDER BY %s LIMIT 1 OFFSET %d", condition, key.formatOrder(), min(rangeRowCount, s.sortBytes>>10))
		if end, err := queryKey(clauses, parameters); end != nil || err != nil {
			s.hasEnded = false
			return end, err
		}
	}
	return highest, nil
}
