package pgwire

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/translate"
)

const formIndexRetryDelay = 10 * time.Second

// formIndexBuilder creates the indexes without which a precondition scans its table. No result depends on it.
type formIndexBuilder struct {
	builds singleflight.Group
	// retryTime is the Unix time in seconds before which no build starts, after one has failed.
	retryTime atomic.Int64
}

// createFormIndexes returns once each of columns that needs a form index has one, or its build has failed.
// If the request is canceled, the build continues.
func (c *connection) createFormIndexes(columns []translate.ColumnName) {
	s := c.server
	defer c.startStatementTimer()()
	for _, column := range columns {
		if time.Now().Unix() < s.formIndexes.retryTime.Load() {
			return
		}
		done := s.formIndexes.builds.DoChan(column.Table+"\x00"+column.Column, func() (any, error) {
			err := s.createFormIndex(column)
			if err != nil && !query.IsSchemaChanged(err) {
				s.options.Logger.Warn("create a form index", "table", column.Table, "column", column.Column, "error", err)
				s.formIndexes.retryTime.Store(time.Now().Add(formIndexRetryDelay).Unix())
			}
			return nil, err
		})
		select {
		case <-done:
		case <-c.ctx.Done():
			return
		}
	}
}

// createDeferredFormIndexes waits for the end of the transaction, whose version would not have the index.
func (c *connection) createDeferredFormIndexes() {
	if c.deferredFormColumns != nil && c.session.IsBetweenTransactions() {
		c.createFormIndexes(slices.Collect(maps.Keys(c.deferredFormColumns)))
		c.deferredFormColumns = nil
	}
}

func (c *connection) deferFormIndexes(columns []translate.ColumnName) {
	for _, column := range columns {
		if c.deferredFormColumns == nil {
			c.deferredFormColumns = map[translate.ColumnName]bool{}
		}
		c.deferredFormColumns[translate.ColumnName{Table: strings.Clone(column.Table), Column: strings.Clone(column.Column)}] = true
	}
}

// createFormIndex runs as the node itself, because the statement that needs the index can be a query.
func (s *Server) createFormIndex(column translate.ColumnName) error {
	database := nodeDatabase{context.Background(), s.node}
	schema, err := s.plans.RefreshSchema(database)
	if err != nil {
		return err
	}
	sql, err := schema.FormatMissingFormIndex(database, column)
	if sql == "" {
		return err
	}
	var collector query.Collector
	request := &query.Request{Statements: []query.Statement{{SQL: sql}}, Atomic: true, SchemaVersion: schema.Version}
	if _, err := s.node.Execute(database.ctx, request, &collector); err != nil {
		return err
	}
	if failure := collector.Results[0].Error; failure != nil {
		return failure
	}
	s.plans.ForgetSchema()
	return nil
}

// nodeDatabase implements plan.Database outside any transaction.
type nodeDatabase struct {
	ctx  context.Context
	node service.Node
}

func (d nodeDatabase) Describe(sql string) (*query.Description, error) {
	return d.node.Describe(d.ctx, &query.Statement{SQL: sql})
}

func (d nodeDatabase) Query(statement query.Statement, schemaVersion uint64, results query.ResultWriter) error {
	return d.node.Query(d.ctx, &query.Request{Statements: []query.Statement{statement}, SchemaVersion: schemaVersion}, results)
}
