package pgwire

import (
	"context"
	"errors"
	"sync"
	"time"

	"quorate/internal/bulkload"
	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
)

// keepAliveInterval is a fraction of the idle timeout of a transaction.
const keepAliveInterval = 5 * time.Second

// copyThroughUpload stages the rows outside the transaction, and then queues the one statement that inserts them.
func (c *connection) copyThroughUpload(run *execution, input *copyInput) error {
	defer c.startStatementTimer()()
	upload, err := c.beginUpload(run)
	if err != nil {
		return err
	}
	stopKeepingAlive := c.keepTransactionAlive(upload.Statement)
	for isLast := false; !isLast && err == nil; {
		var chunk bulkload.Chunk
		if chunk, isLast, err = input.readChunk(); err == nil {
			err = upload.Add(chunk)
		}
	}
	state := run.copy
	if err == nil {
		state.load, state.chunk, err = upload.Finish(c.ctx)
	}
	if stopKeepingAlive(); err == nil {
		c.session.OnTransactionEnd(upload.Discard)
		return c.executeSQL(run)
	}
	upload.Discard()
	if invalid, found := errors.AsType[*bulkload.InvalidChunkError](err); found {
		chunk := invalid.Chunk
		state.load, state.chunk = query.Load{Action: query.LoadExplain}, chunk.Data
		state.hasEarlierChunk, state.earlierRowCount = !chunk.IsFirst, chunk.FirstRowNumber-1
		_, err = c.runForAdapter(run, nil)
	}
	return err
}

// keepTransactionAlive keeps an open transaction from its idle timeout, as a running statement does. The caller must
// not use the session until it has called stop.
func (c *connection) keepTransactionAlive(statement query.Statement) (stop func()) {
	if !c.session.IsOpen() {
		return func() {}
	}
	statementContext := c.ctx
	ctx, cancel := context.WithCancel(statementContext)
	var group sync.WaitGroup
	group.Go(func() {
		for timeutil.Sleep(ctx, keepAliveInterval) {
			_, _ = c.session.Describe(statementContext, &statement) // If the transaction has ended, its next statement fails.
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

func (c *connection) beginUpload(run *execution) (*bulkload.Upload, error) {
	statement, _ := c.buildPostgresStatement(run, nil)
	if err := c.session.AddToRequest(&statement); err != nil {
		return nil, err
	}
	plan, err := c.describeLoad(statement)
	if err != nil {
		return nil, err
	}
	config := bulkload.Config{Database: c.session.Database, Statement: statement}
	if err := config.ConfigureCopy(plan, run.Postgres.Copy); err != nil {
		return nil, err
	}
	return bulkload.Begin(c.ctx, config)
}

// describeLoad uses the open transaction, which may have created the table.
func (c *connection) describeLoad(statement query.Statement) (plan []byte, _ error) {
	if !c.session.IsOpen() {
		return bulkload.Describe(c.ctx, c.session.Database, statement)
	}
	var results query.Collector
	statement.Load.Action, statement.Analysis.MayWrite = query.LoadDescribe, false
	outcome, err := c.session.Run(c.ctx, &statement, &results)
	if err == nil {
		err = results.EndStatement(outcome)
	}
	if err != nil {
		return nil, err
	}
	return bulkload.GetPayload(&results)
}
