package main

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"quorate/internal/engine"
	"quorate/internal/query"
	"quorate/internal/raft"
	"quorate/internal/storage"
	"quorate/internal/workload"
)

// Nodes are indexed from the leader, through the followers, to the learner.
const (
	leaderIndex  = 0
	voterCount   = 5
	learnerIndex = voterCount
	nodeCount    = voterCount + 1
)

// node is one replica. As a workload.Database it runs statements without replication.
type node struct {
	store  *storage.Store
	engine *engine.Engine
	page   [storage.PageSize]byte
}

func loadNodes(directory string, o options) ([]*node, *workload.Ledger, error) {
	dataset, err := workload.NewDataset(o.shipmentCount, o.seed)
	if err != nil {
		return nil, nil, err
	}
	nodes := make([]*node, nodeCount)
	var group errgroup.Group
	for index := range nodes {
		n := &node{}
		nodes[index] = n
		group.Go(func() (err error) {
			if n.store, err = storage.Open(filepath.Join(directory, fmt.Sprint("pages-", index)), storage.Options{CacheBytes: o.cacheBytes}); err != nil {
				return err
			}
			if n.engine, err = engine.Open(n.store, engine.Options{TemporaryDirectory: directory}); err != nil {
				return err
			}
			_, err = workload.Load(context.Background(), n, dataset, func(int64) {})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, nil, err
	}
	ledger, err := workload.OpenLedger(context.Background(), nodes[leaderIndex], dataset)
	return nodes, ledger, err
}

func (n *node) Dialect() workload.Dialect { return workload.DialectSQLite }

func (n *node) Execute(_ context.Context, sql string) error {
	command, err := engine.EncodeRequest(newRequest(sql), time.Now())
	if err != nil {
		return err
	}
	return n.runCommands([]raft.Entry{{Data: command}}, true)
}

// Query supports integer columns only.
func (n *node) Query(ctx context.Context, sql string) (rows []workload.Row, err error) {
	var collector query.Collector
	if err := n.engine.Query(ctx, newRequest(sql), &collector); err != nil {
		return nil, err
	}
	if failure := collector.Results[0].Error; failure != nil {
		return nil, failure
	}
	for _, values := range collector.Results[0].Rows {
		var row workload.Row
		for _, value := range values {
			row = append(row, strconv.AppendInt(nil, value.Integer(), 10))
		}
		rows = append(rows, row)
	}
	return rows, nil
}

func newRequest(sql string) *query.Request {
	return &query.Request{Statements: []query.Statement{{SQL: sql}}}
}

// errorChecker is a query.ResultWriter that returns the error of a failed statement.
type errorChecker struct{}

func (errorChecker) BeginRows([]query.Column) error { return nil }
func (errorChecker) WriteRow([]query.Value) error   { return nil }

func (errorChecker) EndStatement(outcome query.Outcome) error {
	if outcome.Error != nil {
		return outcome.Error
	}
	return nil
}

func (n *node) runCommands(entries []raft.Entry, checksResults bool) error {
	commands := make([]engine.Entry, len(entries))
	for index, entry := range entries {
		commands[index] = engine.Entry{Index: uint64(entry.Index), Command: entry.Data, DiscardResults: !checksResults}
	}
	results, err := n.engine.Apply(commands, n.store.Sequence(), nil)
	for _, result := range results {
		if result.Error != nil {
			return result.Error
		}
		if err := query.Replay(result.Records, errorChecker{}); err != nil {
			return err
		}
	}
	return err
}

func (n *node) applyDeltas(entries []raft.Entry) error {
	for _, entry := range entries {
		if err := applyDelta(n.store.Writer(), entry.Data, n.page[:]); err != nil {
			return err
		}
	}
	return n.store.Writer().Commit(n.store.Sequence(), nil)
}

func (n *node) hashPages() (uint64, error) {
	version, hasher := n.store.Acquire(), xxh3.New()
	defer version.Release()
	for space := range storage.Space(storage.SpaceCount) {
		for number := range version.PageCount(space) {
			if err := version.ReadPage(space, number, n.page[:]); err != nil {
				return 0, err
			}
			_, _ = hasher.Write(n.page[:]) // A hasher never fails.
		}
	}
	return hasher.Sum64(), nil
}

func verifyEqualPages(nodes []*node) error {
	hashes := make([]uint64, len(nodes))
	var group errgroup.Group
	for index, n := range nodes {
		group.Go(func() (err error) {
			hashes[index], err = n.hashPages()
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if slices.Min(hashes) != slices.Max(hashes) {
		return fmt.Errorf("the replicas have diverged: their page hashes are %x", hashes)
	}
	return nil
}
