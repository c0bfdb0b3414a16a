package simulator

import (
	"errors"
	"slices"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/storage/filesystem/memoryfs"
)

var errInjected = errors.New("injected I/O failure")

// volume is everything that a disk image contains.
type volume struct {
	files      *memoryfs.FileSystem
	checkpoint database
	// persistCount counts the write batches of this volume's history. Only the checker reads it.
	persistCount int
	// hasFlippedByte marks damage that a process may find at any later time.
	hasFlippedByte bool
}

func newVolume() volume { return volume{files: memoryfs.New()} }

func (v volume) cloneVolume() volume {
	v.files = v.files.Clone()
	return v
}

// host is a machine. It runs at most one process.
type host struct {
	cluster *cluster
	number  int
	nodeID  membership.NodeID
	// dnsName resolves to the oldest host of the node ID.
	address, dnsName string
	zone             string
	links            links
	volume           volume
	tmpfs            *memoryfs.FileSystem
	process          *process
	// formerTmpfs belong to the machines on which the volume ran before.
	formerTmpfs []*memoryfs.FileSystem
	// entryApplyDelay, if it is not 0, is the time that the database takes for each entry.
	entryApplyDelay time.Duration
	// isApplySuspended keeps the checker from seeing the entries of a disk that belongs to another history.
	isApplySuspended bool
	// A write that starts before diskHungUntil ends after it. One before diskSlowUntil takes longer.
	diskHungUntil, diskSlowUntil time.Duration

	// isDamaged and ownIncarnations, those started since the last loss, track the fault budget.
	isDamaged       bool
	ownIncarnations []membership.Incarnation
}

func (c *cluster) addHost(nodeID membership.NodeID) *host {
	c.hostCount++
	added := &host{
		cluster: c, number: c.hostCount, nodeID: nodeID, address: c.findFreeAddress(), dnsName: string(nodeID) + "." + c.name,
		links: fullyConnected, volume: newVolume(), tmpfs: memoryfs.NewTmpfs(),
	}
	c.members, c.hosts = append(c.members, added), append(c.hosts, added)
	return added
}

// killProcess models SIGKILL: the peers see a connection reset and unsynced writes stay in the cache.
func (h *host) killProcess() {
	if h.process != nil {
		h.cluster.resetConnections(h.process)
		h.haltProcess()
	}
}

// haltProcess stops the process silently. A write in progress stops at a random system call, which
// may lie between the fdatasync and the token update.
func (h *host) haltProcess() {
	halted := h.process
	if halted == nil {
		return
	}
	h.cluster.traceEvent(h, "stop")
	if len(halted.writes) > 0 {
		h.injectIOFailure(3)
		_ = halted.persistWrites() // The process stops whether or not the write finished.
	}
	h.process = nil
	h.closeFiles()
}

// injectIOFailure makes the disk or tmpfs fail from one of its next operationCount operations onward.
func (h *host) injectIOFailure(operationCount int) {
	drawElement(h.cluster.simulation, h.volume.files, h.tmpfs).FailFrom(1+h.cluster.random.IntN(operationCount), errInjected)
}

func (h *host) closeFiles() {
	h.volume.files.CloseFiles()
	h.tmpfs.CloseFiles()
}

// cutPower stops the process, drops or tears the unsynced writes and loses the continuity token.
func (h *host) cutPower() {
	h.haltProcess()
	h.cluster.traceEvent(h, "power failure")
	h.volume.files.Crash(h.cluster.random.Uint64())
	h.tmpfs.Crash(0)
}

// takeImage returns a block-level image of the disk.
func (h *host) takeImage() volume {
	image := h.volume.cloneVolume()
	image.files.Crash(h.cluster.random.Uint64())
	return image
}

// restoreImage kills the process and starts another on a copy of image. The tmpfs stays.
func (h *host) restoreImage(image volume) {
	h.killProcess()
	h.cluster.traceEvent(h, "disk replaced by an image of %d writes", image.persistCount)
	h.volume = image.cloneVolume()
	h.recordLoss()
	h.startProcess()
}

func (h *host) recordLoss() {
	h.isDamaged, h.ownIncarnations = true, nil
	h.cluster.statistics.DiskLossCount++
}

func (h *host) wipeDisk() { h.restoreImage(newVolume()) }

// startClone starts image on a new host with the same node ID.
func (h *host) startClone(image volume) *host {
	clone := h.cluster.addHost(h.nodeID)
	clone.restoreImage(image)
	return clone
}

func (h *host) destroyHost() {
	h.haltProcess()
	h.cluster.traceEvent(h, "destroyed")
	isDestroyed := func(other *host) bool { return other == h }
	h.cluster.members = slices.DeleteFunc(slices.Clone(h.cluster.members), isDestroyed)
	h.cluster.hosts = slices.DeleteFunc(h.cluster.hosts, isDestroyed)
}

// changeAddress restarts the process at address.
func (h *host) changeAddress(address string) {
	h.killProcess()
	h.address = address
	h.startProcess()
}

// findClone returns another host with the same node ID, or nil.
func (h *host) findClone() *host {
	for _, other := range h.cluster.members {
		if other != h && other.nodeID == h.nodeID {
			return other
		}
	}
	return nil
}
