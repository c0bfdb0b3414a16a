package pgwire

import (
	"errors"

	"quorate/internal/bulkload"
	"quorate/internal/query"
)

// copyThroughUpload stages the rows outside the transaction, and then queues the one statement that inserts them.
func (c *connection) copyThroughUpload(run *execution, input *copyInput) error {
	defer c.startStatementTimer()()
	upload, err := c.beginUpload(run)
	if err != nil {
		return err
	}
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
	if err == nil {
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
