package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"quorate/internal/harness/workload"
	"quorate/internal/harness/workload/generator"
)

var pgbenchProgressPattern = regexp.MustCompile(`(?m)^progress: ([0-9.]+) s, ([0-9.]+) tps`)

// getPgbenchWarmupSeconds returns the unmeasured time. The clock of pgbench runs while it connects, and
// each thread then prepares every statement of its connections with blocking calls.
func getPgbenchWarmupSeconds(connectionCount int) int { return 1 + connectionCount/150 }

func (c Case) hasPgbenchScript() bool { return c.Protocol == ProtocolPostgres && !c.isInteractive() }

// runPgbench returns the throughput of a closed-loop case with pgbench as the client. Its writes
// bypass the ledger, so it runs after the audit.
func (s *system) runPgbench(ctx context.Context, prefix string, options Options, loadCase Case) (float64, error) {
	directory, err := os.MkdirTemp("", "quorate-pgbench-")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(directory)
	arguments, err := s.writePgbenchScripts(directory, workload.Mixes[loadCase.Mix])
	if err != nil {
		return 0, err
	}
	warmupSeconds := getPgbenchWarmupSeconds(loadCase.ConnectionCount)
	arguments = append(arguments, "--progress=1", fmt.Sprint("--time=", warmupSeconds+max(int(options.Duration.Seconds()), 2)))
	output, err := s.executePgbench(ctx, prefix, options.ThreadCount, loadCase.ConnectionCount, arguments...)
	if err != nil {
		return 0, err
	}
	throughput := computePgbenchThroughput(output, warmupSeconds)
	if throughput == 0 {
		return 0, fmt.Errorf("pgbench reported no transaction after its warm-up:\n%.1000s", output)
	}
	return throughput, nil
}

// executePgbench runs pgbench with prepared statements on the primary or leader, and returns its output.
func (s *system) executePgbench(ctx context.Context, prefix string, threadCount, connectionCount int, arguments ...string) (string, error) {
	location, err := s.getPrimaryURL(ctx)
	if err != nil {
		return "", err
	}
	password, _ := location.User.Password()
	location.User = url.User(location.User.Username())
	command := exec.CommandContext(ctx, filepath.Join(prefix, "bin", "pgbench"), append(arguments,
		"--no-vacuum", "--protocol=prepared", fmt.Sprint("--client=", connectionCount),
		fmt.Sprint("--jobs=", cmp.Or(threadCount, generator.GetDefaultThreadCount())), location.String())...)
	command.Env = append(os.Environ(), "PGPASSWORD="+password)
	output, err := command.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("run pgbench: %w:\n%.1000s", err, output)
	}
	return string(output), nil
}

// computePgbenchThroughput averages the progress reports that end after the warm-up, or returns 0.
func computePgbenchThroughput(output string, warmupSeconds int) float64 {
	var transactionCount, measuredSeconds, start float64
	for _, match := range pgbenchProgressPattern.FindAllStringSubmatch(output, -1) {
		end, _ := strconv.ParseFloat(match[1], 64)
		rate, _ := strconv.ParseFloat(match[2], 64)
		if math.Round(end) > float64(warmupSeconds) {
			transactionCount, measuredSeconds = transactionCount+rate*(end-start), measuredSeconds+end-start
		}
		start = end
	}
	if measuredSeconds == 0 {
		return 0
	}
	return transactionCount / measuredSeconds
}

// getPrimaryURL returns the connection string of the local server that executes requests.
func (s *system) getPrimaryURL(ctx context.Context) (*url.URL, error) {
	if s.cluster == nil {
		return url.Parse(s.postgresURL)
	}
	leader, _, err := s.findVoters(ctx)
	if err != nil {
		return nil, err
	}
	return url.Parse(leader.PostgresURL())
}

// writePgbenchScripts returns the arguments that name the scripts and their weights.
func (s *system) writePgbenchScripts(directory string, mix workload.Mix) (arguments []string, err error) {
	for kind := range workload.KindCount {
		path := filepath.Join(directory, fmt.Sprintf("%d.sql", kind))
		script := formatPgbenchScript(kind, mix, s.ledger.Dataset(), s.database.Dialect())
		if err := os.WriteFile(path, []byte(script), 0o600); err != nil {
			return nil, err
		}
		arguments = append(arguments, fmt.Sprintf("--file=%s@%d", path, int(math.Round(10_000*mix.GetShare(kind)))))
	}
	return arguments, nil
}

// formatPgbenchScript draws a skewed rank log-uniformly, which is Zipfian with exponent 1, because
// pgbench's random_zipfian accepts no exponent below 1.001 and is slow near it.
func formatPgbenchScript(kind workload.Kind, mix workload.Mix, dataset workload.Dataset, dialect workload.Dialect) string {
	keyCount := dataset.ShipmentCount
	if kind.UsesAccount() {
		keyCount = dataset.AccountCount()
	}
	key := fmt.Sprintf("1 + permute(int(exp(random(0, 999999999) / 1e9 * ln(%[1]d))), %[1]d, %[2]d)", keyCount, dataset.Seed)
	if mix.IsUniform {
		key = fmt.Sprintf("random(1, %d)", keyCount)
	}
	values := map[workload.Parameter]string{
		workload.ParameterKey: ":key", workload.ParameterEventLocation: "'Hamburg'", workload.ParameterTimestamp: "1800000000000000",
	}
	var body string
	statements := kind.GetStatements(dialect)
	for _, statement := range statements {
		for index, parameter := range statement.Parameters {
			statement.SQL = strings.ReplaceAll(statement.SQL, fmt.Sprint("$", index+1), cmp.Or(values[parameter], "100"))
		}
		body += statement.SQL + ";\n"
	}
	if len(statements) > 1 {
		body = "\\startpipeline\n" + body + "\\endpipeline\n"
	}
	return "\\set key " + key + "\n" + body
}
