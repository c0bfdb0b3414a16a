package drivers

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"quorate/internal/harness/require"
)

const (
	debianPython = "/usr/bin/python3"
	debianJDBC   = "/usr/share/java/postgresql.jar"
)

var (
	sqlStateExpression = regexp.MustCompile(`(?:ERROR|FATAL):  ([0-9A-Z]{5}):`)
	// pgbench prints no SQLSTATE, so its retryable failures are recognized by their messages.
	retryableExpression = regexp.MustCompile(`connection to server|server closed the connection|backend died|SSL SYSCALL|SSL error|run it again|leader|outcome`)
)

// runCommand returns the standard output. The error includes the standard error.
func runCommand(ctx context.Context, input string, arguments ...string) (string, error) {
	var errorOutput strings.Builder
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stdin, command.Stderr, command.Env = strings.NewReader(input), &errorOutput, append(os.Environ(), "LC_ALL=C")
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", arguments[0], err, &errorOutput)
	}
	return string(output), nil
}

// runScript runs psql or pgbench, neither of which reconnects, and returns its line "result ...".
func runScript(ctx context.Context, script string, arguments ...string) (string, error) {
	output, err := runCommand(ctx, script, arguments...)
	if err == nil {
		if strings.Contains(output, "number of failed transactions: 1") {
			return "", &driverError{"40001", output}
		}
		_, result, _ := strings.Cut(output, "result ")
		result, _, _ = strings.Cut(result, "\n")
		return result, nil
	}
	if match := sqlStateExpression.FindStringSubmatch(err.Error()); match != nil {
		return "", &driverError{match[1], err.Error()}
	}
	if retryableExpression.MatchString(err.Error()) {
		return "", &driverError{message: err.Error()}
	}
	return "", err
}

// readScript returns the script of psql and pgbench. It joins the statements of the first
// transaction with "\;" into one simple query, or with a pipeline into one extended request.
func readScript(t *testing.T, isSimple bool) string {
	script, err := os.ReadFile("testdata/freight.sql")
	require.NoError(t, err)
	if isSimple {
		return strings.NewReplacer(`\startpipeline`, "", `\endpipeline`, "").Replace(string(script))
	}
	return strings.ReplaceAll(string(script), `\;`, ";")
}

// getVariables returns the flags that define the variables of the script.
func (i iteration) getVariables(flag, quote string) []string {
	return []string{
		flag, fmt.Sprint("id=", i.clientID), flag, fmt.Sprint("number=", i.number),
		flag, "track_key=" + quote + i.getKey("track") + quote, flag, "bill_key=" + quote + i.getKey("bill") + quote,
	}
}

func startPsql(t *testing.T, connectionURL string) runner {
	script := strings.Replace(readScript(t, true), `\shell echo`, `\echo`, 1)
	return func(ctx context.Context, current iteration) (string, error) {
		arguments := []string{"psql", "-Xq", "-v", "ON_ERROR_STOP=1", "-v", "VERBOSITY=verbose", "-d", connectionURL}
		return runScript(ctx, script, append(arguments, current.getVariables("-v", "'")...)...)
	}
}

func newPgbenchDriver(protocol string) driver {
	return driver{"pgbench-" + protocol, []string{"pgbench", "--version"}, func(t *testing.T, connectionURL string) runner {
		script, quote := readScript(t, protocol == "simple"), ""
		if protocol == "simple" {
			quote = "'"
		}
		return func(ctx context.Context, current iteration) (string, error) {
			arguments := append([]string{"pgbench", "-n", "-t", "1", "-M", protocol, "-f", "-"}, current.getVariables("-D", quote)...)
			return runScript(ctx, script, append(arguments, connectionURL)...)
		}
	}}
}

// newProgramStarter runs a program that takes the URL as its last argument. For each input line
// "CLIENT_ID NUMBER" it prints the values that it read, or "error SQLSTATE MESSAGE".
func newProgramStarter(name string, arguments ...string) func(*testing.T, string) runner {
	return func(t *testing.T, connectionURL string) runner {
		command := exec.CommandContext(t.Context(), name, append(arguments, connectionURL)...)
		command.Stderr = t.Output()
		input, err := command.StdinPipe()
		require.NoError(t, err)
		output, err := command.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() })
		lines := bufio.NewScanner(output)
		return func(ctx context.Context, current iteration) (string, error) {
			defer context.AfterFunc(ctx, func() { _ = command.Process.Kill() })()
			if _, err := fmt.Fprintln(input, current.clientID, current.number); err != nil || !lines.Scan() {
				return "", errors.Join(fmt.Errorf("%s has exited", name), ctx.Err())
			}
			if failure, found := strings.CutPrefix(lines.Text(), "error "); found {
				sqlState, message, _ := strings.Cut(failure, " ")
				return "", &driverError{sqlState, message}
			}
			return lines.Text(), nil
		}
	}
}
