package pagestore

// While the delta cache is enabled, a clean frame stays cached after a write has superseded it. The next
// flush compares the page with that frame, and composes the difference with the page's cached delta.
// It does the same with the cached table nodes, and therefore reads nothing from the disk (journal/decisions/delta-cache.md).

// encodeFromCache is encodeBlock without a read. copyPrevious supplies the cached content of previous, and
// limit is the parameter deltas. It returns false if the delta cache is disabled or lacks previous.
//
// Without the previous content it chooses a full record. A flush that read it instead would be slower the
// later it is, and would never catch up.
func (e *editor) encodeFromCache(copyPrevious func([]byte) bool, limit *deltaCache, previous entry, block []byte, result *encodedBlock) bool {
	if !e.store.deltas.isEnabled.Load() {
		return false
	}
	encoder := blockEncoderPool.Get().(*blockEncoder)
	defer blockEncoderPool.Put(encoder)
	*result = encodedBlock{previous: storedBlock{entry: previous}, hash: hashBlock(block), record: result.record[:0]}
	var delta, previousSteps []byte
	header, previousBlock := deltaHeader{base: previous}, encoder.previousBlock[:]
	if previous.isDelta() {
		encoder.previousRecord, _ = e.store.deltas.appendRecord(encoder.previousRecord[:0], previous)
		previousHeader, steps, err := decodeDelta(encoder.previousRecord)
		if err != nil { // The delta cache lacks the record.
			return false
		}
		header, previousSteps, result.previous.base = previousHeader.advancePast(previous), steps, previousHeader.base
	}
	switch {
	case previous.isEmpty() || !copyPrevious(previousBlock) || hashBlock(previousBlock) != previous.hash:
	case !previous.isDelta():
		delta = encoder.patches.Append(header.appendTo(result.record), previousBlock, block, header.getMaxLength())
	default:
		if steps := encoder.patches.Append(encoder.stepBuffer[:0], previousBlock, block, header.getMaxLength()); steps != nil {
			delta = encoder.composer.Append(header.appendTo(result.record), previousSteps, steps)
		}
	}
	e.chooseRecord(encoder, limit, header, delta, block, result)
	return true
}

// takeSupersededPage copies the cached content of key at sequence, and recycles its frame unless a version
// can still read it.
func (s *Store) takeSupersededPage(key pageKey, sequence uint64, destination []byte) (found bool) {
	if !s.cache.copyBlock(key, sequence, 0, destination) {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if reference := s.cache.findFrame(key, sequence); reference.index != 0 {
		superseded := &s.cache.frames[reference.index]
		if s.versions[s.findVersionLocked(superseded.begin.Load())].sequence >= superseded.end.Load() {
			s.cache.freeFrameLocked(reference)
		}
	}
	return true
}
