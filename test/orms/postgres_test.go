package orms

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

// application is a running program that follows testdata/postgres/README.md.
type application struct {
	name        string
	command     *exec.Cmd
	input       io.Writer
	output      *bufio.Reader
	errorOutput bytes.Buffer
}

// TestPostgresApplications wipes the leader while each application has an open transaction on a follower.
func TestPostgresApplications(t *testing.T) {
	const javaScriptDirectory = "testdata/postgres/javascript"
	python := cmp.Or(os.Getenv("QUORATE_TEST_PYTHON"), "python3")
	_, moduleError := os.Stat(javaScriptDirectory + "/node_modules")
	if errors.Join(moduleError, exec.Command(python, "-c", "import alembic, django, psycopg").Run(), exec.Command("ruby", "-ractive_record", "-rpg", "-e0").Run()) != nil {
		clustertest.SkipOrFail(t, "install ruby-activerecord and ruby-pg; set QUORATE_TEST_PYTHON to a Python with django, alembic and psycopg; "+
			"run npm ci --ignore-scripts in "+javaScriptDirectory)
	}
	ctx, cluster := clustertest.NewContext(t), clustertest.Start(t, localcluster.Options{NodeCount: 3})
	leader, followers, err := cluster.FindVoters(ctx)
	require.NoError(t, err)
	var applications []*application
	for index, program := range [][]string{
		{"django", "testdata/postgres/django", python, "-B", "main.py"},
		{"sqlalchemy", "testdata/postgres", python, "-B", "sqlalchemy_application.py"},
		{"active_record", "testdata/postgres", "ruby", "active_record_application.rb"},
		{"gorm", "testdata/go", "go", "run", "./postgres"},
		{"prisma", javaScriptDirectory, "node", "prisma.js"},
		{"knex", javaScriptDirectory, "node", "knex.js"},
	} {
		node := followers[index%len(followers)]
		_, err := connectToDatabase(t, node, "postgres").Exec(ctx, "CREATE DATABASE "+program[0])
		require.NoError(t, err)
		applications = append(applications, startApplication(t, program[0], formatDatabaseURL(node, program[0]), program[1], program[2:]))
	}
	for _, running := range applications {
		running.expectLines(t, "duplicate refused", "waiting")
	}

	currentLeader, _, err := cluster.FindVoters(ctx)
	require.NoError(t, err)
	if currentLeader != leader { // The cluster moves the leadership away from a slow node.
		require.NoError(t, clustertest.NewClient(t, cluster).TransferLeadership(ctx, leader.ID))
	}
	require.NoError(t, errors.Join(leader.Wipe(), leader.Start()))
	for _, running := range applications {
		_, err := io.WriteString(running.input, "\n")
		require.NoError(t, err)
	}
	for _, running := range applications {
		running.expectLines(t, "Rotterdam 700.71", "amount customer_id id status")
		if err := running.command.Wait(); err != nil {
			t.Fatalf("%s: %v\n%s", running.name, err, &running.errorOutput)
		}
	}

	require.NoError(t, cluster.WaitForFullStrength(ctx))
	for _, finished := range applications {
		const expected = "100.10 paid, 200.20 paid, 300.30 open, 400.41 open"
		var actual string
		err := connectToDatabase(t, leader, finished.name).QueryRow(ctx, "SELECT string_agg(amount || ' ' || status, ', ' ORDER BY id) FROM invoices").Scan(&actual)
		if actual != expected {
			t.Errorf("invoices of %s on the wiped node = %q with error %v, expected %q", finished.name, actual, err, expected)
		}
	}
}

func formatDatabaseURL(node *localcluster.Node, database string) string {
	return "postgres://quorate@" + node.PostgresAddress() + "/" + database
}

func connectToDatabase(t *testing.T, node *localcluster.Node, database string) *pgx.Conn {
	connection, err := pgx.Connect(clustertest.NewContext(t), formatDatabaseURL(node, database))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close(t.Context()) })
	return connection
}

func startApplication(t *testing.T, name, databaseURL, directory string, arguments []string) *application {
	a := &application{name: name, command: exec.CommandContext(clustertest.NewContext(t), arguments[0], arguments[1:]...)}
	a.command.Dir, a.command.Stderr = directory, &a.errorOutput
	a.command.Env = append(os.Environ(), "DATABASE_URL="+databaseURL, "CGO_ENABLED=0", "PYTHONUNBUFFERED=1")
	input, inputError := a.command.StdinPipe()
	output, outputError := a.command.StdoutPipe()
	require.NoError(t, errors.Join(inputError, outputError, a.command.Start()))
	t.Cleanup(func() { _ = input.Close() }) // It ends a child of "go run".
	a.input, a.output = input, bufio.NewReader(output)
	return a
}

func (a *application) expectLines(t *testing.T, expectedLines ...string) {
	t.Helper()
	for _, expected := range expectedLines {
		actual, err := a.output.ReadString('\n')
		if err != nil {
			t.Fatalf("%s ended with %v before the line %q:\n%s", a.name, a.command.Wait(), expected, &a.errorOutput)
		}
		if actual = strings.TrimSpace(actual); actual != expected {
			t.Fatalf("%s printed %q, expected %q", a.name, actual, expected)
		}
	}
}
