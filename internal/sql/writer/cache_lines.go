package writer

import "quorate/internal/platform/cpucache"

// listCallerMemory records where the statements of w are. The executor cannot find that out in advance,
// because a caller may abandon a queued write and reuse its memory.
func (w *write) listCallerMemory() {
	statements := w.command.Request.Statements
	cpucache.AddSlice(&w.callerMemory, statements)
	for index := 0; index < len(statements) && !w.callerMemory.IsFull(); index++ {
		w.callerMemory.AddString(statements[index].SQL)
		cpucache.AddSlice(&w.callerMemory, statements[index].Parameters)
		cpucache.AddSlice(&w.callerMemory, statements[index].ParameterTypes)
		for position := range statements[index].Parameters {
			cpucache.AddSlice(&w.callerMemory, statements[index].Parameters[position].Bytes())
		}
	}
}

// prefetchQueuedWrites loads the next writes, which other processors built, into this processor's cache.
func (e *executor) prefetchQueuedWrites() {
	if len(e.taken) > 2 {
		cpucache.PrefetchValue(e.taken[2])
	}
	if len(e.taken) > 1 {
		next := e.taken[1]
		next.callerMemory.Prefetch()
		if next.hasKey() {
			e.keys.PrefetchCacheLines(next.key)
		}
	}
}

// prefetchFrameHeaders precedes the commit of a group. A small group skips the search for dirty pages, which
// may visit the whole buffer pool.
func (e *executor) prefetchFrameHeaders() {
	const minGroupWrites = 8
	if len(e.group) >= minGroupWrites {
		var numbers [128]uint32
		e.pages.PrefetchHeaders(e.state.LiveSpace(), e.session.AppendDirtyPages(numbers[:0]))
	}
}
