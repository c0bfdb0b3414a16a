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

// drawImage returns an earlier image of victim's node ID, or an empty one if there is none.
func (r *randomRun) drawImage(victim *host) image {
	if len(r.images[victim.nodeID]) == 0 {
		defer r.recordImages(nil)
		return image{volume: newVolume()}
	}
	return drawElement(r.simulation, r.images[victim.nodeID]...)
}

func (r *randomRun) wipeVictim(victim *host) {
	if r.budget.admitLoss(victim, true) {
		drawElement(r.simulation, victim.killProcess, victim.cutPower)()
		victim.wipeDisk()
	}
}

func (r *randomRun) restoreInPlace(victim *host) {
	restored := r.drawImage(victim)
	if r.budget.admitLoss(victim, victim.process != nil && victim.process.store.Lineage[0] == restored.firstIncarnation) {
		victim.restoreImage(restored.volume)
	}
}

// restoreElsewhere restores an image where no token can reveal the rollback.
func (r *randomRun) restoreElsewhere(victim *host) {
	if restored := r.drawImage(victim); r.budget.admitLoss(victim, false) {
		victim.cutPower()
		victim.restoreImage(restored.volume)
	}
}

// cloneVictim starts a second process with victim's node ID, from a current, old or empty disk.
func (r *randomRun) cloneVictim(victim *host) {
	const maxCloneCount = 2
	isEmpty := r.drawChance(0.25)
	if len(r.members)-len(r.listNodeIDs()) >= maxCloneCount || !r.budget.admitLoss(victim, isEmpty) {
		return
	}
	disk := newVolume()
	if !isEmpty {
		disk = drawElement(r.simulation, victim.takeImage(), r.drawImage(victim).volume)
	}
	// Either process may end up with the row, so both count as damaged.
	victim.isDamaged = true
	r.setLinks(victim.startClone(disk), r.drawHost().links, r.drawOutage())
}

func (r *randomRun) destroyClone(victim *host) {
	if r.canVacateAddress(victim) && victim.findClone() != nil {
		victim.destroyHost()
	}
}

// failWrite makes one of the next writes or syncs fail, as a full or faulty disk does.
func (r *randomRun) failWrite(victim *host) {
	if victim.process != nil {
		victim.volume.files.FailAt(1+r.random.IntN(4), errInjected)
	}
}

// damageFile deletes a file of the data directory, or flips a byte in it, while the process is stopped.
func (r *randomRun) damageFile(victim *host) {
	if victim.process == nil || !r.budget.admitLoss(victim, false) {
		return
	}
	drawElement(r.simulation, victim.killProcess, victim.cutPower)()
	files := victim.volume.files
	path, offset := drawElement(r.simulation, files.ListPaths()...), r.random.Int64N(drawElement[int64](r.simulation, 64, segmentSize))
	victim.recordLoss()
	if r.drawChance(0.3) && files.FlipByte(path, offset) == nil {
		r.traceEvent(victim, "flipped byte %d of %s", offset, path)
		victim.volume.hasFlippedByte = true
	} else {
		r.traceEvent(victim, "deleted %s: %v", path, files.Remove(path))
	}
	victim.startProcess()
}

func (r *randomRun) damageVictimDatabase(victim *host) {
	if running := victim.process; running != nil && !running.isPaused() && running.state.Applied > 0 && r.budget.admitLoss(victim, true) {
		victim.isDamaged = true
		running.damageDatabase()
		running.collectOutputs()
	}
}
