package sessions

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"quorate/client"
	"quorate/internal/cli/shell"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/require"
)

// rules selects the expected results where PostgreSQL and SQLite differ.
type rules uint8

const (
	postgresRules rules = iota
	sqliteRules
	// queuedRules are those of a client that sends a transaction at its COMMIT, and so learns nothing before.
	queuedRules
)

// connection is one session of a protocol. run returns the first value of the result as text, or "".
type connection struct {
	run   func(ctx context.Context, sql string) (string, error)
	close func()
}

type protocol struct {
	name, database string
	rules          rules
	connect        func(t *testing.T, node *localcluster.Node, database string) connection
}

const postgresDatabase = "billing"

var protocols = []protocol{
	{"SimpleQuery", "quorate", postgresRules, connectPostgres(pgx.QueryExecModeSimpleProtocol)},
	{"PreparedStatement", "quorate", postgresRules, connectPostgres(pgx.QueryExecModeCacheStatement)},
	{"LibSQL", "quorate", sqliteRules, connectStream},
	{"GoClient", "quorate", sqliteRules, connectGoClient},
	{"Shell", "quorate", queuedRules, connectShell},
	{"PostgresShell", postgresDatabase, queuedRules, connectShell},
	{"PostgresSimpleQuery", postgresDatabase, postgresRules, connectPostgres(pgx.QueryExecModeSimpleProtocol)},
	{"PostgresPreparedStatement", postgresDatabase, postgresRules, connectPostgres(pgx.QueryExecModeCacheStatement)},
}

func connectPostgres(mode pgx.QueryExecMode) func(*testing.T, *localcluster.Node, string) connection {
	return func(t *testing.T, node *localcluster.Node, database string) connection {
		config, err := pgx.ParseConfig(node.PostgresURL())
		require.NoError(t, err)
		config.Database, config.DefaultQueryExecMode = database, mode
		opened, err := pgx.ConnectConfig(t.Context(), config)
		require.NoError(t, err)
		run := func(ctx context.Context, sql string) (text string, err error) {
			rows, _ := opened.Query(ctx, sql)
			if rows.Next() {
				values, _ := rows.Values()
				text = fmt.Sprint(values[0])
			}
			if rows.Close(); sql == "COMMIT" && rows.CommandTag().String() == "ROLLBACK" {
				return "", pgx.ErrTxCommitRollback
			}
			return text, rows.Err()
		}
		return connection{run, func() { opened.PgConn().Conn().Close() }}
	}
}

func connectStream(_ *testing.T, node *localcluster.Node, _ string) connection {
	var baton *string
	send := func(request map[string]any) (string, error) {
		body, _ := json.Marshal(map[string]any{"baton": baton, "requests": []any{request}})
		response, err := http.Post(node.URL()+"/v3/pipeline", "application/json", bytes.NewReader(body))
		if err != nil {
			return "", err
		}
		defer response.Body.Close()
		var decoded struct {
			Baton   *string
			Results []struct {
				Error    *struct{ Message string }
				Response struct {
					Result struct{ Rows [][]struct{ Value any } }
				}
			}
		}
		if err := json.NewDecoder(response.Body).Decode(&decoded); err != nil || len(decoded.Results) != 1 {
			return "", fmt.Errorf("status %d, %d results, error %v", response.StatusCode, len(decoded.Results), err) //nolint:errorlint // err may be nil.
		}
		baton = decoded.Baton
		if result := decoded.Results[0]; result.Error != nil {
			return "", errors.New(result.Error.Message)
		} else if rows := result.Response.Result.Rows; len(rows) > 0 {
			return fmt.Sprint(rows[0][0].Value), nil
		}
		return "", nil
	}
	return connection{
		run: func(_ context.Context, sql string) (string, error) {
			return send(map[string]any{"type": "execute", "stmt": map[string]any{"sql": sql}})
		},
		close: func() { _, _ = send(map[string]any{"type": "close"}) },
	}
}

func newGoClient(t *testing.T, node *localcluster.Node, database string) *client.Client {
	cluster, err := client.New(client.Options{URLs: []string{node.URL()}, DisableLeaderTracking: true, Database: database})
	require.NoError(t, err)
	t.Cleanup(cluster.Close)
	return cluster
}

func formatFirstValue(result client.Result, err error) (string, error) {
	if len(result.Rows) == 0 {
		return "", err
	}
	return fmt.Sprint(result.Rows[0][0]), err
}

func connectGoClient(t *testing.T, node *localcluster.Node, database string) connection {
	cluster := newGoClient(t, node, database)
	var open *client.Transaction
	rollBack := func() {
		if open != nil {
			open.Rollback()
		}
		open = nil
	}
	run := func(ctx context.Context, sql string) (_ string, err error) {
		switch {
		case sql == "BEGIN":
			open, err = cluster.Begin(ctx, client.TransactionOptions{})
		case sql == "COMMIT":
			err, open = open.Commit(ctx), nil
		case sql == "ROLLBACK":
			rollBack()
		case open != nil:
			return formatFirstValue(open.Run(ctx, client.NewStatement(sql)))
		default:
			return formatFirstValue(cluster.Execute(ctx, sql))
		}
		return "", err
	}
	return connection{run, rollBack}
}

// connectShell sends the statements from BEGIN on as one script, when the transaction or the session ends.
func connectShell(t *testing.T, node *localcluster.Node, database string) connection {
	cluster, script := newGoClient(t, node, ""), ""
	runScript := func(ctx context.Context) (string, error) {
		var output strings.Builder
		session, err := shell.New(cluster, shell.Options{Database: database, Format: "csv", Output: &output, Messages: io.Discard})
		require.NoError(t, err)
		err = session.RunScript(ctx, strings.NewReader(script))
		_, value, _ := strings.Cut(output.String(), "\n")
		script = ""
		return strings.TrimSpace(value), err
	}
	run := func(ctx context.Context, sql string) (string, error) {
		if script += sql + ";\n"; strings.HasPrefix(script, "BEGIN") && sql != "COMMIT" && sql != "ROLLBACK" {
			return "", nil
		}
		return runScript(ctx)
	}
	return connection{run, func() { _, _ = runScript(t.Context()) }}
}
