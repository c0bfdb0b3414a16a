package faults

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os/exec"
	"strconv"
	"strings"

	"quorate/api"
	"quorate/client"
	"quorate/internal/harness/faults/history"
)

// checkArchive follows the end of all calls. It verifies the archive, changes the database, and requires
// that a restore from the archive brings back every row of the state before that change.
func (t *trial) checkArchive(ctx context.Context) error {
	expected, index, err := t.computeDatabaseDigest(ctx)
	if err != nil {
		return err
	}
	if _, err := t.runUntilAcknowledged(ctx, []client.Statement{{SQL: "DELETE FROM accounts"}}); err != nil {
		return err
	}
	leader, _, err := t.waitForVoters(ctx)
	if err != nil {
		return err
	}
	status, err := leader.WaitForStatus(ctx, func(status api.Status) bool {
		return status.Archive != nil && status.Archive.ArchivedIndex >= index && !status.Archive.CompleteUntil.IsZero()
	})
	if err != nil {
		return fmt.Errorf("wait until index %d is archived (archive status %+v): %w", index, status.Archive, err)
	}
	for _, arguments := range [][]string{
		{"archive", "verify"},
		{
			"restore", "--history", status.Archive.History, "--index", strconv.FormatUint(index, 10), "--overwrite", "--yes",
			"--url", leader.URL(), "--user", api.DefaultUser, "--ca-file", t.cluster.CAPath(), "--password-file", t.cluster.PasswordPath(),
		},
	} {
		command := exec.CommandContext(ctx, t.options.BinaryPath, append(arguments, buildArchiveArguments(t.cluster.Directory())...)...)
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("quorate %s: %w\n%s", strings.Join(arguments, " "), err, output)
		}
	}
	actual, _, err := t.computeDatabaseDigest(ctx)
	if err != nil {
		return err
	}
	if actual != expected {
		return fmt.Errorf("%w: the archived state at index %d has the digest %s, expected %s", history.ErrViolation, index, actual, expected)
	}
	t.counters.addCount("checks/archive-restores", 1)
	return nil
}

// computeDatabaseDigest hashes all rows. It reads them in a write, whose log index identifies the state.
func (t *trial) computeDatabaseDigest(ctx context.Context) (digest string, index uint64, err error) {
	err = t.retryAdministration(ctx, func(ctx context.Context, nodeClient *client.Client) error {
		tables, err := nodeClient.Query(ctx, "SELECT name FROM sqlite_schema WHERE type = 'table' AND name NOT LIKE 'sqlite%' AND name NOT LIKE 'quorate_pg_%' ORDER BY name")
		if err != nil {
			return err
		}
		statements := []client.Statement{{SQL: "UPDATE accounts SET value = value"}}
		for _, row := range tables.Rows {
			statements = append(statements, client.Statement{SQL: fmt.Sprintf("SELECT * FROM %s ORDER BY 1", row[0])})
		}
		response, err := nodeClient.Run(ctx, client.Request{Statements: statements, Mode: client.ModeWrite})
		if err != nil {
			return err
		}
		statements = nil
		for _, workload := range listWorkloads {
			if workload.connection.database == postgresDatabase {
				statements = append(statements, client.Statement{SQL: "SELECT * FROM " + workload.table + " ORDER BY 1"})
			}
		}
		postgresResponse, err := nodeClient.Run(ctx, client.Request{Database: postgresDatabase, Statements: statements})
		hash := sha256.New()
		for _, result := range append(response.Results, postgresResponse.Results...) {
			fmt.Fprintln(hash, result.Rows)
		}
		digest, index = fmt.Sprintf("%x", hash.Sum(nil)), response.Index
		return err
	})
	return digest, index, err
}
