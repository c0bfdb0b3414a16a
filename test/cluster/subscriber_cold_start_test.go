package cluster_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

// receiveCommitLSN returns the end of the next transaction in a stream of pgoutput.
func (f fixture) receiveCommitLSN(connection *pgconn.PgConn) (uint64, error) {
	const headerBytes, endOffset = 25, 10 // Of XLogData, and in a Commit message.
	for {
		message, err := connection.ReceiveMessage(f.ctx)
		if err != nil {
			return 0, err
		}
		switch message := message.(type) {
		case *pgproto3.ErrorResponse:
			return 0, pgconn.ErrorResponseToPgError(message)
		case *pgproto3.CopyData:
			if message.Data[0] == 'w' && message.Data[headerBytes] == 'C' {
				return binary.BigEndian.Uint64(message.Data[headerBytes+endOffset:]), nil
			}
		}
	}
}

// A stream can outlast a quick cold start. The subscriber's LSN then belongs to another timeline than its connection did.
func TestSubscriberResumesAfterAColdStartDuringItsStream(t *testing.T) {
	f := startEmptyFixture(t, localcluster.Options{NodeCount: 3})
	var connection *pgconn.PgConn
	var lastLSN uint64
	openConnection := func() {
		if connection != nil {
			_ = connection.Close(f.ctx) // The node may have closed it.
		}
		address := "postgres://subscriber@" + f.Nodes()[0].PostgresAddress() + "/postgres?replication=database&sslmode=disable"
		require.WaitUntil(t, clustertest.Timeout, "the node accepts a connection", func() bool {
			var err error
			connection, err = pgconn.Connect(f.ctx, address)
			return err == nil
		})
	}
	resumeStream := func() {
		openConnection()
		command := fmt.Sprintf("START_REPLICATION SLOT warehouse LOGICAL 0/%X (proto_version '1', publication_names 'everything')", lastLSN)
		connection.Frontend().Send(&pgproto3.Query{String: command})
		require.NoError(t, connection.Frontend().Flush())
	}
	replicateRow := func() {
		t.Helper()
		_, err := f.queryAnyNode(f.ctx, "INSERT INTO notes DEFAULT VALUES")
		require.NoError(t, err)
		for {
			lsn, err := f.receiveCommitLSN(connection)
			if err == nil {
				lastLSN = lsn
				return
			}
			if failure, isRefusal := errors.AsType[*pgconn.PgError](err); f.ctx.Err() != nil || isRefusal && failure.Code != "57P03" {
				t.Fatalf("error after LSN %X = %v, expected a transaction", lastLSN, err)
			}
			resumeStream()
		}
	}
	_, err := f.queryAnyNode(f.ctx, "CREATE TABLE notes (id serial PRIMARY KEY); CREATE PUBLICATION everything FOR ALL TABLES")
	require.NoError(t, err)
	openConnection()
	require.NoError(t, connection.Exec(f.ctx, "CREATE_REPLICATION_SLOT warehouse LOGICAL pgoutput").Close())
	resumeStream()
	defer func() { _ = connection.Close(f.ctx) }()
	replicateRow()
	require.NoError(t, errors.Join(f.Nodes()[1].PowerOff(), f.Nodes()[2].PowerOff(), f.Nodes()[1].Start(), f.Nodes()[2].Start()))
	require.NoError(t, f.WaitForFullStrength(f.ctx))
	replicateRow()
	resumeStream()
	replicateRow()
}
