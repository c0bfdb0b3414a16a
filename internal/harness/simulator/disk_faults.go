package simulator

import "quorate/internal/consensus/membership"

// image is a disk image and the first incarnation of its lineage, which names its continuity token.
type image struct {
	volume           volume
	firstIncarnation membership.Incarnation
}

func (r *randomRun) recordImages(*host) {
	for _, member := range r.members {
		if member.process != nil && r.drawChance(1/float64(1+len(r.images[member.nodeID]))) {
			r.images[member.nodeID] = append(r.images[member.nodeID], image{member.takeImage(), member.process.store.Lineage[0]})
		}
	}
}

// drawImage returns an earlier image of target's node ID, or an empty one if there is none.
func (r *randomRun) drawImage(target *host) image {
	if len(r.images[target.nodeID]) == 0 {
		defer r.recordImages(nil)
		return image{volume: newVolume()}
	}
	return drawElement(r.simulation, r.images[target.nodeID]...)
}

func (r *randomRun) wipeTarget(target *host) {
	if r.budget.admitLoss(target, true) {
		drawElement(r.simulation, target.killProcess, target.cutPower)()
		target.wipeDisk()
	}
}

func (r *randomRun) restoreInPlace(target *host) {
	restored := r.drawImage(target)
	if r.budget.admitLoss(target, target.process != nil && target.process.store.Lineage[0] == restored.firstIncarnation) {
		target.restoreImage(restored.volume)
	}
}

// restoreElsewhere restores an image where no token can reveal the rollback.
func (r *randomRun) restoreElsewhere(target *host) {
	if restored := r.drawImage(target); r.budget.admitLoss(target, false) {
		target.cutPower()
		target.restoreImage(restored.volume)
	}
}

// cloneTarget starts a second process with target's node ID, from a current, old or empty disk.
func (r *randomRun) cloneTarget(target *host) {
	const maxCloneCount = 2
	isEmpty := r.drawChance(0.25)
	if len(r.members)-len(r.listNodeIDs()) >= maxCloneCount || !r.budget.admitLoss(target, isEmpty) {
		return
	}
	disk := newVolume()
	if !isEmpty {
		disk = drawElement(r.simulation, target.takeImage(), r.drawImage(target).volume)
	}
	// Either process may end up with the row, so both count as damaged.
	target.isDamaged = true
	r.setLinks(target.startClone(disk), r.drawHost().links, r.drawOutage())
}

func (r *randomRun) destroyClone(target *host) {
	if r.canVacateAddress(target) && target.findClone() != nil {
		target.destroyHost()
	}
}

// failWrite makes one of the next writes or syncs fail, as a full or faulty disk does.
func (r *randomRun) failWrite(target *host) {
	if target.process != nil {
		target.volume.files.FailAt(1+r.random.IntN(4), errInjected)
	}
}

// damageFile deletes a file of the data directory, or flips a byte in it, while the process is stopped.
func (r *randomRun) damageFile(target *host) {
	if target.process == nil || !r.budget.admitLoss(target, false) {
		return
	}
	drawElement(r.simulation, target.killProcess, target.cutPower)()
	files := target.volume.files
	path, offset := drawElement(r.simulation, files.ListPaths()...), r.random.Int64N(drawElement[int64](r.simulation, 64, segmentSize))
	target.recordLoss()
	if r.drawChance(0.3) && files.FlipByte(path, offset) == nil {
		r.traceEvent(target, "flipped byte %d of %s", offset, path)
		target.volume.hasFlippedByte = true
	} else {
		r.traceEvent(target, "deleted %s: %v", path, files.Remove(path))
	}
	target.startProcess()
}

func (r *randomRun) damageTargetDatabase(target *host) {
	if running := target.process; running != nil && !running.isPaused() && running.state.Applied > 0 && r.budget.admitLoss(target, true) {
		target.isDamaged = true
		running.damageDatabase()
		running.collectOutputs()
	}
}
