package archive_test

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"quorate/api"
	"quorate/client"
	"quorate/internal/harness/require"
)

func (f *fixture) insertNoteUnderKey(key string) error {
	singleAttemptClient, err := client.New(client.Options{URLs: f.URLs(), DisableRetries: true})
	require.NoError(f.t, err)
	defer singleAttemptClient.Close()
	_, err = singleAttemptClient.Run(f.newContext(), client.Request{Statements: []client.Statement{{SQL: "INSERT INTO notes VALUES ('keyed')"}}, IdempotencyKey: key})
	return err
}

// The archive holds no idempotency keys, so the bound on their times must reach it in another page.
func TestTimedKeyDoesNotRunAgainAfterARestoreFromTheArchive(t *testing.T) {
	t.Parallel()
	archive := selectDirectory(t.TempDir())
	original := startFixture(t, 1, archive)
	original.executeSQL(createNotes)
	keyTime := time.Now().Add(api.MaxKeyClockLead / 2) // The client's clock is ahead of every time that the archive records.
	key := api.NewTimedKey(keyTime)
	require.NoError(t, original.insertNoteUnderKey(key))
	original.waitForArchive()
	original.KillNodes()

	path := filepath.Join(t.TempDir(), "restored.db")
	original.runCommand(true, "Restored history", "restore", "--output", path)
	restored := startFixture(t, 1)
	restored.runCommand(true, "Restored", "restore", path)
	if failure, found := errors.AsType[*client.Error](restored.insertNoteUnderKey(key)); !found || failure.Reason != api.ReasonLateRetry {
		t.Errorf("error of the retry = %v, expected the reason %s", failure, api.ReasonLateRetry)
	}
	require.NoError(t, restored.insertNoteUnderKey(api.NewTimedKey(keyTime.Add(time.Second))))
	restored.runCommand(true, "<first,keyed,keyed>", "sql", "SELECT '<' || group_concat(note) || '>' FROM notes")
}
