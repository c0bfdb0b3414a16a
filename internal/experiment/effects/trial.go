package main

import (
	"bytes"
	"log"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/engine"
	"quorate/internal/raft"
	"quorate/internal/raftlog"
)

const (
	clientCount = 2000
	queueLength = 1 << 16
	// The apply batches have the sizes that the state machine uses.
	leaderBatchBytes   = 64 << 10
	followerBatchBytes = 512 << 10
	groupBytes         = 4 << 20
)

// trial runs one load through one design.
type trial struct {
	nodes        []*node
	shipsEffects bool

	logs    [voterCount]*raftlog.Log
	commits commitTracker
	stages  sync.WaitGroup
	// sendTimes holds the scheduled time of each incomplete request, so it bounds their number.
	sendTimes chan time.Time
	// requestCounts holds the number of requests in each uncommitted delta.
	requestCounts chan int

	latencies      []time.Duration
	lastCompletion time.Time
	networkBytes   atomic.Int64
	// applyCPU covers SQL, deltas and patches. replicationCPU covers sends and log writes.
	applyCPU, replicationCPU [nodeCount]cpuMeter
}

// startStage exits on an error, because the other stages would wait for this one for ever.
func (t *trial) startStage(run func() error) {
	t.stages.Go(func() {
		if err := run(); err != nil {
			log.Fatal(err)
		}
	})
}

// startPipeline returns the leader's input. All stages end after it is closed.
func (t *trial) startPipeline(directory string) (_ chan<- raft.Entry, err error) {
	t.commits.changed = sync.NewCond(new(sync.Mutex))
	t.sendTimes, t.requestCounts = make(chan time.Time, clientCount), make(chan int, clientCount)
	commands, proposed := make(chan raft.Entry, queueLength), make(chan raft.Entry, queueLength)
	outputs := []chan raft.Entry{proposed}
	for nodeIndex := range voterCount {
		if t.logs[nodeIndex], err = openLog(directory); err != nil {
			return nil, err
		}
		output := make(chan raft.Entry, queueLength)
		outputs = append(outputs, output)
		if nodeIndex == leaderIndex {
			t.startStage(func() error { return t.persistEntries(leaderIndex, output, func(raft.Entry) {}) })
		} else if err := t.startFollower(nodeIndex, output); err != nil {
			return nil, err
		}
	}
	t.startStage(func() error { return t.proposeCommands(commands, outputs) })
	t.startStage(func() error { return t.completeRequests(proposed) })
	return commands, nil
}

func (t *trial) startFollower(nodeIndex int, outgoing <-chan raft.Entry) error {
	sender, receiver, err := connectLoopback()
	if err != nil {
		return err
	}
	received, stored := make(chan raft.Entry, queueLength), make(chan raft.Entry, queueLength)
	t.startStage(func() error { return t.sendEntries(sender, outgoing) })
	t.startStage(func() error { return receiveEntries(receiver, received) })
	t.startStage(func() error {
		defer close(stored)
		return t.persistEntries(nodeIndex, received, func(entry raft.Entry) { stored <- entry })
	})
	t.startStage(func() error {
		for first := range stored {
			if err := t.applyEntries(nodeIndex, takeBatch(first, stored, t.commits.waitForCommit(first.Index), followerBatchBytes)); err != nil {
				return err
			}
		}
		return nil
	})
	return nil
}

func (t *trial) sendLoad(load load, commands chan<- raft.Entry) error {
	defer close(commands)
	for request, sendTime := range load.requests {
		command, err := engine.EncodeRequest(request, sendTime)
		if err != nil {
			return err
		}
		t.sendTimes <- sendTime
		commands <- raft.Entry{Data: command}
	}
	return nil
}

// proposeCommands logs each command, or runs a batch of commands and logs its delta. It runs the next
// batch on uncommitted pages, so execution overlaps replication in both designs.
func (t *trial) proposeCommands(commands <-chan raft.Entry, outputs []chan raft.Entry) error {
	leader := t.nodes[leaderIndex]
	recorder := &deltaRecorder{pages: leader.store.Writer()}
	if t.shipsEffects {
		recorder.pages.Observer = recorder
		defer func() { recorder.pages.Observer = nil }()
	}
	var index raft.Index
	for first := range commands {
		data := first.Data
		if t.shipsEffects {
			batch := takeBatch(first, commands, math.MaxInt64, leaderBatchBytes)
			if err := t.applyCPU[leaderIndex].measureCall(func() error { return leader.runCommands(batch, true) }); err != nil {
				return err
			}
			data, recorder.delta = bytes.Clone(recorder.delta), recorder.delta[:0]
			t.requestCounts <- len(batch)
		}
		index++
		for _, output := range outputs {
			output <- newEntry(index, data)
		}
	}
	for _, output := range outputs {
		close(output)
	}
	return nil
}

func (t *trial) sendEntries(connection net.Conn, outgoing <-chan raft.Entry) error {
	var frames []byte
	for first := range outgoing {
		if err := t.replicationCPU[leaderIndex].measureCall(func() error {
			frames = appendFrames(frames[:0], takeBatch(first, outgoing, math.MaxInt64, groupBytes))
			_, err := connection.Write(frames)
			return err
		}); err != nil {
			return err
		}
		t.networkBytes.Add(int64(len(frames)))
	}
	return connection.Close()
}

func (t *trial) persistEntries(nodeIndex int, received <-chan raft.Entry, deliverEntry func(raft.Entry)) error {
	written := make(chan struct{}, 1)
	defer close(written)
	t.startStage(func() error {
		for range written {
			if err := prepareSegments(t.logs[nodeIndex]); err != nil {
				return err
			}
			time.Sleep(10 * time.Millisecond)
		}
		return nil
	})
	for first := range received {
		group := takeBatch(first, received, math.MaxInt64, groupBytes)
		if err := t.replicationCPU[nodeIndex].measureCall(func() error { return t.logs[nodeIndex].Persist([]raft.Write{{Entries: group}}) }); err != nil {
			return err
		}
		for _, entry := range group {
			deliverEntry(entry)
		}
		t.commits.recordStored(nodeIndex, group[len(group)-1].Index)
		if len(written) == 0 {
			written <- struct{}{}
		}
	}
	return nil
}

func (t *trial) applyEntries(nodeIndex int, entries []raft.Entry) error {
	return t.applyCPU[nodeIndex].measureCall(func() error {
		if t.shipsEffects {
			return t.nodes[nodeIndex].applyDeltas(entries)
		}
		return t.nodes[nodeIndex].runCommands(entries, nodeIndex == leaderIndex)
	})
}

// completeRequests records the time at which each request is committed and its result is known.
func (t *trial) completeRequests(proposed <-chan raft.Entry) error {
	for first := range proposed {
		commitIndex := t.commits.waitForCommit(first.Index)
		var requestCount int
		if t.shipsEffects {
			requestCount = <-t.requestCounts
		} else {
			batch := takeBatch(first, proposed, commitIndex, leaderBatchBytes)
			if err := t.applyEntries(leaderIndex, batch); err != nil {
				return err
			}
			requestCount = len(batch)
		}
		t.lastCompletion = time.Now()
		for range requestCount {
			t.latencies = append(t.latencies, t.lastCompletion.Sub(<-t.sendTimes))
		}
	}
	return nil
}

// replayLog applies the leader's log to the learner.
func (t *trial) replayLog() error {
	for next, last := raft.Index(1), t.commits.waitForCommit(1); next <= last; {
		entries, err := t.logs[leaderIndex].ReadEntries(next, last, followerBatchBytes)
		if err != nil {
			return err
		}
		if err := t.applyEntries(learnerIndex, entries); err != nil {
			return err
		}
		next += raft.Index(len(entries))
	}
	return nil
}
