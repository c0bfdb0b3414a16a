package drivers

import (
	"io"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

// After an orderly end of the stream, lib/pq makes database/sql send the statement again. After a reset it reports an error.
func TestOnlyACrashResetsAConnection(t *testing.T) {
	ctx := clustertest.NewContext(t)
	node := clustertest.Start(t, localcluster.Options{NodeCount: 1}).Nodes()[0]
	readUntilEnd := func(endConnection func(io.Writer)) error {
		connection, err := pgconn.Connect(ctx, node.PostgresURL())
		require.NoError(t, err)
		defer connection.Conn().Close()
		// The node sets the socket option after the startup, and before it reads the first statement.
		require.NoError(t, connection.Exec(ctx, "SELECT 1").Close())
		endConnection(connection.Conn())
		_, err = io.ReadAll(connection.Conn())
		return err
	}
	require.NoError(t, readUntilEnd(func(socket io.Writer) {
		_, err := socket.Write([]byte{'X', 0, 0, 0, 4})
		require.NoError(t, err)
	}))
	require.ErrorIs(t, readUntilEnd(func(io.Writer) { node.Kill() }), syscall.ECONNRESET)
}
