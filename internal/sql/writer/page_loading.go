package writer

import "context"

// LoadPages runs a short command on the latest version and discards its effect, which leaves its pages in the cache.
func (e *Epoch) LoadPages(ctx context.Context, command *Command) {
	e.writer.queue.preexecutor.useConnection(ctx, func(run *preexecution) { run.runStatements(command) })
}
