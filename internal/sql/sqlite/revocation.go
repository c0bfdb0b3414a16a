package sqlite

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/query"
)

// revocationInterval is how long SQLite must run without a callback before its Conn can be revoked.
const revocationInterval = 50 * time.Millisecond

// revocation ends a statement that never polls, such as one inside a quadratic function or the
// compiler. A supervisor makes the linear memory inaccessible, so that the next access traps.
type revocation struct {
	// mutex is held by the user of the Conn, except while SQLite itself runs under recoverTrap. It
	// guards the other fields.
	mutex sync.Mutex
	// hasProgressed reports a callback or a new call since the supervisor's last visit.
	hasProgressed bool
	cause         *query.Error

	// Only the user of the Conn accesses these. isUnlocked implies isInsideCall and a suspensionCount of 0.
	isInsideCall, isUnlocked bool
	suspensionCount          int
}

var (
	supervisedConns sync.Map // The keys are *Conn.
	supervisorOnce  sync.Once
)

// StartSupervisor starts the goroutine that revokes connections, unless it runs already. Open calls it.
func StartSupervisor() { supervisorOnce.Do(func() { go superviseConns() }) }

func superviseConns() {
	for {
		time.Sleep(revocationInterval)
		for conn := range supervisedConns.Range {
			conn.(*Conn).revokeIfCanceled()
		}
	}
}

func (c *Conn) revokeIfCanceled() {
	r := &c.revocation
	if !r.mutex.TryLock() {
		return
	}
	defer r.mutex.Unlock()
	if r.hasProgressed || r.cause != nil {
		r.hasProgressed = false
		return
	}
	if cause := c.config.CheckCanceled(); cause != nil && unix.Mprotect(c.memory.mapping, unix.PROT_NONE) == nil {
		r.cause = cause
	}
}

// beginCall precedes a call into SQLite that may run for long. endCall or recoverTrap must follow.
func (r *revocation) beginCall() {
	r.isInsideCall = true
	r.unlockUnlessSuspended()
}

func (r *revocation) endCall() {
	r.lockOrTrap()
	r.isInsideCall = false
}

// abandonCall is endCall after a trap, which has skipped the pending calls of resume.
func (r *revocation) abandonCall() {
	r.lock()
	r.isInsideCall, r.suspensionCount = false, 0
}

// suspend keeps the memory accessible until the matching resume. The pairs nest, because a callback can
// call into SQLite, which then reads a file or reports progress. It traps if the Conn has been revoked.
func (r *revocation) suspend() {
	r.lockOrTrap()
	r.suspensionCount++
}

func (r *revocation) resume() {
	r.suspensionCount--
	r.unlockUnlessSuspended()
}

func (r *revocation) lockOrTrap() {
	r.lock()
	if r.cause != nil {
		panic(r.cause)
	}
}

func (r *revocation) lock() {
	if r.isUnlocked {
		r.mutex.Lock()
		r.isUnlocked = false
	}
}

func (r *revocation) unlockUnlessSuspended() {
	if r.isInsideCall && r.suspensionCount == 0 && !r.isUnlocked {
		r.hasProgressed, r.isUnlocked = true, true
		r.mutex.Unlock()
	}
}
