package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/node/router"
	"quorate/internal/peer/forward"
	"quorate/internal/platform/scheduler"
	"quorate/internal/query"
	"quorate/internal/sql/sqlite"
	"quorate/internal/storage/pagestore"
)

const (
	// pageInquiryTimeout bounds how long a read of a damaged page waits for the peers' answers.
	pageInquiryTimeout    = time.Second
	lostPageCheckInterval = time.Second
	// pageSearchInterval separates two searches of the archive for one page, which may read all its recent log.
	pageSearchInterval = time.Minute
	// maxLostPageCount bounds the memory of substitutes. A node with more awaits a repair.
	maxLostPageCount = 1024
)

// lostPageKeeper keeps the node in service while no peer can repair a damaged page. It looks for the page in the
// archive, and starts the repair once a peer has it.
type lostPageKeeper struct {
	*subsystems
	archives *archiveManager

	isRunning atomic.Bool
	// suspects holds the pages that the inquiry of a peer has found damaged here.
	suspects    chan pagestore.PageID
	inspectPage router.PeerCall[pagestore.PageID, pagestore.PageState]
	// reportRepair makes a peer call expireVerdicts.
	reportRepair router.PeerCall[none, none]

	// inquiryMutex makes concurrent readers of a damaged page share one inquiry. mutex is never held during one.
	inquiryMutex, mutex sync.Mutex
	pages               map[pagestore.PageID]lostPage
}

// lostPage is the state of a page that no peer could supply at the last inquiry.
type lostPage struct {
	// searchTime is when the archive was last searched for it.
	searchTime time.Time
	// needsInquiry says that a peer has been repaired since, and may now have the page.
	needsInquiry bool
}

func newLostPageKeeper(s *subsystems, archives *archiveManager) *lostPageKeeper {
	return &lostPageKeeper{subsystems: s, archives: archives, suspects: make(chan pagestore.PageID, 16), pages: map[pagestore.PageID]lostPage{}}
}

func (k *lostPageKeeper) registerMethods() {
	k.inspectPage = router.RegisterPeerMethod(k.router, "inspect-page", k.answerInquiry)
	k.reportRepair = router.RegisterPeerMethod(k.router, "report-repair", k.expireVerdicts)
	k.machine.OnRepair = k.announceRepair
}

func (k *lostPageKeeper) answerInquiry(_ context.Context, _ *membership.Process, page pagestore.PageID) (pagestore.PageState, error) {
	if k.machine.GetDamage() != nil {
		return pagestore.PageAbsent, nil
	}
	state, _ := k.machine.Store.InspectPage(page)
	if isUnreadable(state) {
		select {
		case k.suspects <- page:
		default: // The peer asks again.
		}
	}
	return state, nil
}

func isUnreadable(state pagestore.PageState) bool {
	return state == pagestore.PageDamaged || state == pagestore.PageSubstituted
}

// checkPageLoss is pagestore.Options.CheckPageLoss. Members of release 0.5.0 cannot be asked, and are assumed to have the page.
func (k *lostPageKeeper) checkPageLoss(page pagestore.PageID) error {
	if !k.isRunning.Load() || !k.UsesRelease060() {
		return nil
	}
	scheduler.ReleaseWorker()
	k.inquiryMutex.Lock()
	defer k.inquiryMutex.Unlock()
	if state, isListed := k.findPage(page); !isListed || state.needsInquiry {
		if k.machine.GetDamage() != nil || !isListed && len(k.listLostPages()) >= maxLostPageCount || k.canPeerSupply(page) {
			return nil
		}
		k.updatePage(page, func(state *lostPage) { state.needsInquiry = false })
		k.config.Logger.Error("no reachable member has an intact copy of a damaged page; the statements that need it fail",
			"space", page.Space, "page", page.Number)
	}
	return &query.Error{Class: query.ClassSQL, SQLiteCode: sqlite.CodeCorrupt, Message: fmt.Sprintf(
		"page %d of space %d is damaged, and no reachable member has an intact copy", page.Number, page.Space)}
}

// canPeerSupply reports whether the node should repair page from a peer. Of the nodes with a substitute, the one with
// the lowest ID remains as the source.
func (k *lostPageKeeper) canPeerSupply(page pagestore.PageID) bool {
	ownState, _ := k.machine.Store.InspectPage(page)
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	k.callVoters(ctx, func(ctx context.Context, nodeID membership.NodeID, client *forward.Client) {
		state, _ := k.inspectPage(ctx, client, page) // A failure leaves PageAbsent.
		takesPrecedence := ownState != pagestore.PageSubstituted || nodeID < k.self.NodeID
		if state == pagestore.PageIntact || state == pagestore.PageSubstituted && takesPrecedence {
			cancel()
		}
	})
	return ctx.Err() != nil
}

// callVoters runs call for all other voters at once, with pageInquiryTimeout.
func (k *lostPageKeeper) callVoters(ctx context.Context, call func(context.Context, membership.NodeID, *forward.Client)) {
	ctx, cancel := context.WithTimeout(ctx, pageInquiryTimeout)
	defer cancel()
	var group sync.WaitGroup
	members := k.replicator.State().LatestView.Members
	for _, member := range members {
		if member.Incarnation == k.self.Incarnation() || !members.HasVoter(member.Incarnation) {
			continue
		}
		group.Go(func() {
			client := k.newPeerClient(member.Addresses.Peer, member.Incarnation)
			defer client.Close()
			call(ctx, member.NodeID, client)
		})
	}
	group.Wait()
}

// announceRepair precedes this node's return to service. It may forward statements to a peer that still counts the
// repaired page as lost.
func (k *lostPageKeeper) announceRepair(ctx context.Context) {
	if k.UsesRelease060() {
		k.callVoters(ctx, func(ctx context.Context, _ membership.NodeID, client *forward.Client) {
			_, _ = k.reportRepair(ctx, client, none{}) // A peer that misses it inquires after lostPageCheckInterval.
		})
	}
}

// expireVerdicts makes the next reader of each lost page ask the peers again.
func (k *lostPageKeeper) expireVerdicts(context.Context, *membership.Process, none) (none, error) {
	scheduler.ReleaseWorker()
	k.inquiryMutex.Lock() // A running inquiry may have begun before the repair.
	defer k.inquiryMutex.Unlock()
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for page, state := range k.pages {
		state.needsInquiry = true
		k.pages[page] = state
	}
	return none{}, nil
}

func (k *lostPageKeeper) run(ctx context.Context) error {
	k.isRunning.Store(true)
	for ticks := time.Tick(lostPageCheckInterval); ; {
		select {
		case <-ctx.Done():
			return nil
		case page := <-k.suspects:
			if state, _ := k.machine.Store.InspectPage(page); isUnreadable(state) && k.checkPageLoss(page) == nil {
				k.startRepair(page)
			}
		case <-ticks:
			for _, page := range k.listLostPages() {
				if ctx.Err() == nil && k.machine.GetDamage() == nil {
					k.reviewPage(ctx, page)
				}
			}
		}
	}
}

func (k *lostPageKeeper) reviewPage(ctx context.Context, page pagestore.PageID) {
	switch state, storedHash := k.machine.Store.InspectPage(page); {
	case !isUnreadable(state):
		k.forgetPage(page)
	case k.canPeerSupply(page):
		k.forgetPage(page)
		k.startRepair(page)
	case state == pagestore.PageDamaged && storedHash != 0 && k.IsLeader() && k.archives.archiver != nil && k.isSearchDue(page):
		content, err := k.findArchivedPage(ctx, page, storedHash)
		if k.updatePage(page, func(state *lostPage) { state.searchTime = time.Now() }); err != nil {
			k.config.Logger.Error("the archive did not supply a lost page", "space", page.Space, "page", page.Number, "error", err)
			return
		}
		k.machine.Store.AddSubstitute(content)
		k.config.Logger.Info("fetched a lost page from the archive", "space", page.Space, "page", page.Number)
	}
}

func (k *lostPageKeeper) startRepair(page pagestore.PageID) {
	k.machine.ReportFailure(fmt.Errorf("%w: page %d of space %d is unreadable", pagestore.ErrCorrupt, page.Number, page.Space))
}

// findArchivedPage tries every history of the cluster, the newest first. The hash proves the content, whatever its source.
func (k *lostPageKeeper) findArchivedPage(ctx context.Context, page pagestore.PageID, expectedHash pagestore.Hash) ([]byte, error) {
	coverages, err := k.config.Archive.Archive.ListCoverage(ctx, k.replicator.State().ClusterID.String())
	for _, coverage := range slices.Backward(coverages) {
		content, searchError := coverage.FindPage(ctx, page, expectedHash)
		if searchError == nil {
			return content, nil
		}
		err = errors.Join(err, searchError)
	}
	return nil, err
}

func (k *lostPageKeeper) listLostPages() []pagestore.PageID {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return slices.Collect(maps.Keys(k.pages))
}

func (k *lostPageKeeper) findPage(page pagestore.PageID) (state lostPage, isListed bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	state, isListed = k.pages[page]
	return state, isListed
}

func (k *lostPageKeeper) isSearchDue(page pagestore.PageID) bool {
	state, _ := k.findPage(page)
	return time.Since(state.searchTime) >= pageSearchInterval
}

// updatePage lists page as lost, and changes its state.
func (k *lostPageKeeper) updatePage(page pagestore.PageID, change func(state *lostPage)) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	state := k.pages[page]
	change(&state)
	k.pages[page] = state
}

func (k *lostPageKeeper) forgetPage(page pagestore.PageID) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	delete(k.pages, page)
}
