package faults

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/client"
	"quorate/internal/harness/faults/history"
	"quorate/internal/harness/localcluster"
)

const stackFileName = "goroutines.txt"

// trial is the run of one cluster.
type trial struct {
	options   Options
	seed      uint64
	startTime time.Time
	counters  *counters
	// events is the fault schedule as it happened, kept beside the nodes' logs.
	events  *slog.Logger
	cluster *localcluster.Cluster
	network *network
	// voters are the initial nodes. They are exactly the members between two rounds.
	voters []*localcluster.Node
	// applicationPassword is that of applicationUser. It is empty unless options.IsProduction is set.
	applicationPassword string

	epochs       epochQueue
	ledger       history.Ledger
	entryChecker history.EntryChecker
	receipts     receiptHistory
	mirror       feedMirror
	isStopping   atomic.Bool
}

func (t *trial) readClock() int64 { return int64(time.Since(t.startTime)) }

func runTrial(parent context.Context, options Options, seed uint64, totals *counters) error {
	outputDirectory, err := filepath.Abs(cmp.Or(options.OutputDirectory, os.TempDir()))
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp(outputDirectory, fmt.Sprintf("quorate-faults-%d-", seed))
	if err != nil {
		return err
	}
	eventFile, err := os.Create(filepath.Join(directory, "faults.log"))
	if err != nil {
		return err
	}
	defer eventFile.Close()
	ctx, fail := context.WithCancelCause(parent)
	defer fail(nil)
	t := &trial{
		options: options, seed: seed, startTime: time.Now(), counters: totals,
		events: slog.New(slog.NewTextHandler(eventFile, nil)), network: newNetwork(ctx, fail),
		epochs: epochQueue{current: &epoch{}, sealed: make(chan *epoch, maxWaitingEpochCount)},
	}
	t.events.Info("history clock starts", "seed", seed)
	serveArguments := options.ServeArguments
	if options.IsProduction {
		serveArguments = slices.Concat(buildProductionArguments(directory), serveArguments)
	}
	t.cluster, err = localcluster.New(localcluster.Options{
		BinaryPath: options.BinaryPath, NodeCount: options.NodeCount, Directory: directory, Persistent: true,
		ServeArguments: serveArguments, Secure: options.IsProduction, AdvertisePeerAddress: t.network.getProxyAddress,
		ClusterName: clusterName, ChooseEnvironment: newEnvironmentChooser(seed, options.IsProduction, t.events),
	})
	if err != nil {
		return err
	}
	t.voters = t.cluster.Nodes()
	if err := t.runPhases(ctx, fail); err != nil {
		fail(err)
	}
	if err := errors.Join(context.Cause(ctx), t.cluster.Close()); err != nil && parent.Err() == nil {
		t.events.Error("trial failed", "error", err)
		return fmt.Errorf("seed %d, evidence in %s: %w", seed, directory, err)
	}
	return errors.Join(parent.Err(), os.RemoveAll(directory))
}

// runPhases reports the errors of its goroutines to fail, which ends ctx.
func (t *trial) runPhases(ctx context.Context, fail func(error)) error {
	if err := t.startCluster(ctx); err != nil {
		return err
	}
	var workers, checkers sync.WaitGroup
	startTask := func(group *sync.WaitGroup, task func(context.Context) error) {
		group.Go(func() {
			if err := task(ctx); err != nil {
				fail(err)
			}
		})
	}
	for index := range t.options.ClientCount {
		startTask(&workers, func(ctx context.Context) error { return t.generateLoad(ctx, index) })
	}
	for owner := range history.WideRowOwnerCount {
		startTask(&workers, func(ctx context.Context) error { return t.accessWideRows(ctx, owner) })
	}
	for index := range entryClientCount {
		startTask(&workers, func(ctx context.Context) error { return t.generateEntries(ctx, t.options.ClientCount+index) })
	}
	for clientID := range receiptClientCount {
		startTask(&workers, func(ctx context.Context) error { return t.generateReceipts(ctx, clientID) })
	}
	for index := range isolationClientCount {
		startTask(&workers, func(ctx context.Context) error { return t.generateIsolationLoad(ctx, index) })
	}
	startTask(&workers, t.generateInvoices)
	startTask(&workers, t.rewritePadding)
	startTask(&checkers, t.maintainMirror)
	startTask(&checkers, t.sampleViews)
	startTask(&checkers, t.countFollowerReads)
	startTask(&checkers, t.checkEpochs)
	rounds := newInjector(t)
	if err := rounds.runRounds(ctx); err != nil {
		fail(err)
	} else if err := rounds.checkOpenTransactionsSurvive(ctx); err != nil {
		fail(err)
	}
	t.isStopping.Store(true)
	t.events.Info("final checks start", "waiting_epochs", len(t.epochs.sealed))
	defer time.AfterFunc(t.options.RecoveryTimeout, func() {
		fail(errors.Join(fmt.Errorf("the final calls and checks exceeded the recovery timeout of %s; %s shows which", t.options.RecoveryTimeout, stackFileName),
			t.saveStacks()))
	}).Stop()
	workers.Wait()
	t.epochs.sealEpoch(ctx)
	close(t.epochs.sealed)
	checkers.Wait()
	err := errors.Join(t.checkReceipts(ctx), t.checkFinalBalances(ctx), t.checkFinalMirror(ctx))
	if err == nil {
		err = t.checkResolutionAfterRestore(ctx)
	}
	if err == nil && t.options.IsProduction {
		return t.checkArchive(ctx)
	}
	return err
}

// saveStacks writes the goroutines of the harness to the trial's directory.
func (t *trial) saveStacks() error {
	var stacks bytes.Buffer
	err := pprof.Lookup("goroutine").WriteTo(&stacks, 2)
	return errors.Join(err, os.WriteFile(filepath.Join(t.cluster.Directory(), stackFileName), stacks.Bytes(), 0o600))
}

func (t *trial) startCluster(ctx context.Context) error {
	start := t.cluster.StartNodes
	if t.options.IsProduction {
		start = func() error { return t.startProductionNodes(ctx) }
	}
	if err := start(); err != nil {
		return err
	}
	err := t.retryAdministration(ctx, func(ctx context.Context, nodeClient *client.Client) error {
		_, err := runHTTPTransaction(ctx, nodeClient, "schema", slices.Concat(
			buildSchema(t.options.ClientCount), buildWideRows(), buildEntrySchema(), buildReceiptSchema(), buildInvoiceSchema()))
		return err
	})
	if err != nil {
		return err
	}
	return errors.Join(t.createIsolationTables(ctx), t.createMirrorSlot(ctx))
}

func (t *trial) checkFinalBalances(ctx context.Context) error {
	values, err := t.runUntilAcknowledged(ctx, buildReads("accounts", 0, history.AccountCount))
	if err != nil {
		return err
	}
	balances, err := parseIntegers(values)
	if err != nil {
		return err
	}
	return t.ledger.CheckFinalBalances(balances)
}
