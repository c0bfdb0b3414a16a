package pagestore

// While the delta cache is enabled, a clean frame stays cached after a write has superseded it. The next
// flush compares the page with that frame, and composes the difference with the page's cached delta.
// It therefore reads nothing from the disk (journal/delta-cache.md).

// encodeFromCache is encodeBlock for a page whose entry in base is previous. It returns false if the
// caches lack the previous content or its delta.
func (e *editor) encodeFromCache(base *table, page dirtyPage, previous entry, result *encodedBlock) bool {
	deltas := &e.store.deltas
	if previous.isEmpty() || !deltas.isEnabled.Load() {
		return false
	}
	encoder := blockEncoderPool.Get().(*blockEncoder)
	defer blockEncoderPool.Put(encoder)
	previousBlock, block := encoder.previousBlock[:], e.store.cache.getBuffer(page.index)
	if !e.store.takeSupersededPage(page.key, base.sequence, previousBlock) || hashBlock(previousBlock) != previous.hash {
		return false
	}
	*result = encodedBlock{previous: storedBlock{entry: previous}, hash: hashBlock(block), record: result.record[:0]}
	var delta []byte
	header := deltaHeader{base: previous}
	if previous.isDelta() {
		encoder.previousRecord, _ = deltas.appendRecord(encoder.previousRecord[:0], previous)
		previousHeader, previousSteps, err := decodeDelta(encoder.previousRecord)
		if err != nil { // The delta cache lacks the record.
			return false
		}
		header, result.previous.base = previousHeader.advancePast(previous), previousHeader.base
		if steps := encoder.patches.Append(encoder.stepBuffer[:0], previousBlock, block, header.getMaxLength()); steps != nil {
			delta = encoder.composer.Append(header.appendTo(result.record), previousSteps, steps)
		}
	} else {
		delta = encoder.patches.Append(header.appendTo(result.record), previousBlock, block, header.getMaxLength())
	}
	e.chooseRecord(encoder, deltas, header, delta, block, result)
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
