package shell

import (
	"context"
	"io"
	"os"
	"slices"
	"syscall"
	"testing"

	"quorate/client"
	"quorate/internal/harness/require"
)

// interruptingDatabase sends SIGINT during its first request, and waits for the cancellation.
type interruptingDatabase struct {
	memoryDatabase
	statements []string
}

func (d *interruptingDatabase) Run(ctx context.Context, request client.Request) (client.Response, error) {
	if d.statements = append(d.statements, request.Statements[0].SQL); len(d.statements) == 1 {
		if err := syscall.Kill(os.Getpid(), syscall.SIGINT); err != nil {
			return client.Response{}, err
		}
		<-ctx.Done()
	}
	return client.Response{}, ctx.Err()
}

func TestInterruptDiscardsEarlierInput(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer func(original *os.File) { os.Stdin = original }(os.Stdin)
	os.Stdin = reader
	_, err = writer.WriteString("INSERT INTO archive SELECT * FROM t;\nDELETE FROM t;\n")
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	database := &interruptingDatabase{}
	session, err := New(database, Options{Format: "csv", Output: io.Discard, Messages: io.Discard})
	require.NoError(t, err)
	require.NoError(t, session.RunInteractive(""))
	if expected := []string{"INSERT INTO archive SELECT * FROM t"}; !slices.Equal(database.statements, expected) {
		t.Errorf("statements = %q, expected %q", database.statements, expected)
	}
}
