package identity

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/raftlog"
	"quorate/internal/harness/require"
	"quorate/internal/storage/filesystem/memoryfs"
)

// The search runs the disks of one node ID on two hosts, in every order, and compares each verdict with the true history. A
// second test shows that Open, on files, gives the verdicts of this model.

const searchHostCount = 2

// work is what the cluster asks of a process between its start and its stop.
type work int

const (
	workNone     work = iota
	workCommit        // It catches up, and acknowledges one more entry, which commits.
	workVote          // It votes in a new term.
	workStray         // It stores an entry of a new term, which never commits.
	workBackfill      // It catches up, which replaces a stray entry by an older one.
	workCount
)

// modelDisk is immutable. history names each group of its log, so that a prefix is an earlier state of the same disk.
type modelDisk struct {
	lineage    membership.Lineage
	history    []int
	progress   raftlog.Progress
	highest    raft.Position
	entryCount int // Of the cluster's entries. A stray one may follow them.
}

// modelRun is the state in which a process stopped.
type modelRun struct {
	disk modelDisk
	// committedCount is the number of entries that it held and that had committed by then.
	committedCount int
}

type modelHost struct {
	mark   hostMark
	tokens map[membership.Incarnation]modelDisk
	runs   []modelRun
}

// world is a value: an action copies what it changes.
type world struct {
	disk, image    modelDisk
	hosts          [searchHostCount]modelHost
	term           raft.Term
	entryTerms     []raft.Term
	committedCount int
	lastNumber     int
}

func isPrefix(prefix, history []int) bool {
	return len(prefix) <= len(history) && slices.Equal(prefix, history[:len(prefix)])
}

func (w *world) drawNumber() int {
	w.lastNumber++
	return w.lastNumber
}

func (w *world) decideStart(host *modelHost) ContinuityResult {
	if len(w.disk.lineage) == 0 {
		return ContinuityEmpty
	}
	found := evidence{lineage: w.disk.lineage, progress: w.disk.progress, marks: []hostMark{host.mark}}
	if w.disk.highest.IsNewerThan(found.progress.Last) {
		found.progress.Last = w.disk.highest
	}
	if stopped, hasToken := host.tokens[w.disk.lineage[0]]; hasToken {
		found.token = &tokenState{incarnation: stopped.lineage[len(stopped.lineage)-1], startNumber: 1}
		found.hasTokenState = isPrefix(stopped.history, w.disk.history)
	}
	return found.decideContinuity().verdict
}

// checkVerdict returns an error if verdict hides a loss that host has seen, or punishes a disk that has lost nothing.
func (w *world) checkVerdict(host *modelHost, verdict ContinuityResult) error {
	disk, containsEveryRun := &w.disk, true
	for _, run := range host.runs {
		containsRun := isPrefix(run.disk.history, disk.history) && len(disk.lineage) > 0 && run.disk.lineage[0] == disk.lineage[0]
		containsEveryRun = containsEveryRun && containsRun
		incarnation, vote := run.disk.lineage[len(run.disk.lineage)-1], run.disk.progress
		mayVoteAgain := vote.VotedFor != membership.Incarnation{} && disk.progress.Last.Term < vote.Term &&
			(disk.progress.Term < vote.Term || disk.progress.Term == vote.Term && disk.progress.VotedFor != vote.VotedFor)
		switch {
		case verdict == ContinuityErased || !slices.Contains(disk.lineage, incarnation):
		case disk.entryCount < run.committedCount:
			return fmt.Errorf("the disk is %s with %d of the %d committed entries of its incarnation", verdict, disk.entryCount, run.committedCount)
		case mayVoteAgain:
			return fmt.Errorf("the disk is %s without the vote of its incarnation in term %d", verdict, vote.Term)
		case verdict == ContinuityContinued && incarnation == disk.lineage[len(disk.lineage)-1] && !containsRun:
			return errors.New("the disk continues without all writes of its incarnation")
		}
	}
	if verdict == ContinuityErased && containsEveryRun {
		return errors.New("the disk is erased although it contains every state that ran on the host")
	}
	if last := len(host.runs) - 1; last >= 0 && verdict != ContinuityContinued &&
		slices.Equal(host.runs[last].disk.lineage, disk.lineage) && slices.Equal(host.runs[last].disk.history, disk.history) {
		return fmt.Errorf("an ordinary restart is %s", verdict)
	}
	return nil
}

// planWork advances the cluster, and returns what the process writes for assigned.
func (w *world) planWork(assigned work) (write raft.Write) {
	hardState, entryCount := w.disk.progress.HardState, len(w.entryTerms)
	switch assigned {
	case workCommit:
		w.entryTerms = append(slices.Clip(w.entryTerms), w.term)
		entryCount++
		w.committedCount = entryCount
	case workVote:
		w.term++
		hardState.Term, hardState.VotedFor, entryCount = w.term, membership.Incarnation{1}, 0
	case workStray: // The leader of the next term has the one entry that the stray one displaces.
		w.entryTerms = append(slices.Clip(w.entryTerms), w.term)
		w.term++
	}
	for offset := w.disk.entryCount; offset < entryCount; offset++ {
		write.Entries = append(write.Entries, raft.Entry{Index: raft.Index(offset + 1), Term: w.entryTerms[offset]})
	}
	if w.disk.entryCount = max(w.disk.entryCount, entryCount); hardState.Term < w.term {
		hardState.Term, hardState.VotedFor = w.term, membership.Incarnation{}
	}
	if assigned == workStray {
		write.Entries = append(write.Entries, raft.Entry{Index: raft.Index(entryCount + 1), Term: w.term})
		w.term++
	}
	hardState.ClusterID = membership.ClusterID{1}
	write.HardState = &hardState
	return write
}

// runProcess starts the disk on a host, does assigned and stops. write is nil for workNone.
func (w *world) runProcess(hostNumber int, assigned work) (verdict ContinuityResult, write *raft.Write, _ error) {
	host, disk := &w.hosts[hostNumber], &w.disk
	verdict = w.decideStart(host)
	if err := w.checkVerdict(host, verdict); err != nil {
		return verdict, nil, err
	}
	if verdict == ContinuityErased {
		disk.lineage, disk.highest = nil, raft.Position{}
	}
	if verdict != ContinuityContinued {
		disk.lineage = append(slices.Clip(disk.lineage), membership.Incarnation{byte(w.drawNumber())})
	}
	host.mark = host.mark.raise(disk.progress)
	if assigned != workNone {
		write = new(w.planWork(assigned))
		previous := disk.progress.Last
		if count := len(write.Entries); count > 0 {
			disk.progress.Last = raft.Position{Index: write.Entries[count-1].Index, Term: write.Entries[count-1].Term}
		}
		if previous.IsNewerThan(disk.progress.Last) && previous.IsNewerThan(disk.highest) {
			disk.highest = previous
		}
		disk.progress.HardState, disk.history = *write.HardState, append(slices.Clip(disk.history), w.drawNumber())
		host.mark = host.mark.raise(disk.progress)
	}
	tokens := map[membership.Incarnation]modelDisk{}
	maps.Copy(tokens, host.tokens)
	tokens[disk.lineage[0]] = *disk
	host.tokens, host.runs = tokens, append(slices.Clip(host.runs), modelRun{*disk, min(disk.entryCount, w.committedCount)})
	return verdict, write, nil
}

// diskChange is what an operator does before a start.
type diskChange int

const (
	changeNone diskChange = iota
	changeTakeImage
	changeSwapWithImage
	changeRestoreImage
	changeRebootHost
	changeCount
)

// searchStep is one start. The initial image is empty, so restoring it is a wipe.
type searchStep struct {
	change     diskChange
	hostNumber int
	work       work
}

func (w *world) takeStep(step searchStep) (ContinuityResult, *raft.Write, error) {
	switch step.change {
	case changeTakeImage:
		w.image = w.disk
	case changeSwapWithImage:
		w.disk, w.image = w.image, w.disk
	case changeRestoreImage:
		w.disk = w.image
	case changeRebootHost:
		w.hosts[step.hostNumber] = modelHost{}
	}
	return w.runProcess(step.hostNumber, step.work)
}

// searchSchedules tries every schedule of remainingCount starts, and counts the verdicts.
func searchSchedules(t *testing.T, start world, schedule []searchStep, remainingCount int, counts map[ContinuityResult]int) {
	for number := range int(changeCount) * searchHostCount * int(workCount) {
		step := searchStep{diskChange(number % int(changeCount)), number / int(changeCount) % searchHostCount, work(number / int(changeCount) / searchHostCount)}
		// The hosts are alike at first, and no verdict follows the work of the last start.
		if len(schedule) == 0 && (step.change != changeNone || step.hostNumber > 0) || remainingCount == 1 && step.work != workNone {
			continue
		}
		next, extended := start, append(schedule, step)
		verdict, _, err := next.takeStep(step)
		if err != nil {
			t.Fatalf("schedule %+v: %v", extended, err)
		}
		if counts[verdict]++; remainingCount > 1 {
			searchSchedules(t, next, extended, remainingCount-1, counts)
		}
	}
}

func TestEveryScheduleOfFiveStartsGetsTheRightVerdicts(t *testing.T) {
	t.Parallel()
	require.LongRun(t)
	counts := map[ContinuityResult]int{}
	searchSchedules(t, world{term: 1}, nil, 5, counts)
	if t.Log(counts); len(counts) != 4 {
		t.Fatal("the search missed a verdict")
	}
}

func TestOpenAgreesWithTheModelInLongSchedules(t *testing.T) {
	t.Parallel()
	for seed := range require.ScaleSeedCount(1000) {
		random, model := rand.New(rand.NewPCG(seed, 0)), world{term: 1}
		h := &host{t: t, disk: memoryfs.New(), random: rand.NewChaCha8([32]byte{})}
		image, runtimes := memoryfs.New(), [searchHostCount]*memoryfs.FileSystem{memoryfs.NewTmpfs(), memoryfs.NewTmpfs()}
		for number := range 20 {
			step := searchStep{diskChange(random.IntN(int(changeCount))), random.IntN(searchHostCount), work(random.IntN(int(workCount)))}
			switch step.change {
			case changeTakeImage:
				image = h.disk.Clone()
			case changeSwapWithImage:
				h.disk, image = image, h.disk
			case changeRestoreImage:
				h.disk = image.Clone()
			case changeRebootHost:
				runtimes[step.hostNumber] = memoryfs.NewTmpfs()
			}
			h.runtime = runtimes[step.hostNumber]
			expected, write, err := model.takeStep(step)
			store, openError := Open(h.getConfig())
			require.NoError(t, openError)
			if err != nil || store.Continuity != expected {
				t.Fatalf("seed %d, start %d: verdict = %s (%s); the model has %s and the error %v", seed, number, store.Continuity, store.Reason, expected, err)
			}
			if write != nil {
				require.NoError(t, store.Persist([]raft.Write{*write}))
			}
			require.NoError(t, store.Close())
		}
	}
}
