package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"quorate/internal/harness/bench/wide"
)

// maximumPostgresConnectionCount excludes the cases for which PostgreSQL's users would add a pooler.
const maximumPostgresConnectionCount = 2000

// WideOptions are the parameters of MeasureWide.
type WideOptions struct {
	CaseNames []string
	// NodeCounts are cluster sizes. Those after the first run only wide.ScalingCase.
	NodeCounts  []int
	TicketCount int64
}

// WideResult is the outcome of MeasureWide.
type WideResult struct {
	Outcomes []wide.Outcome `json:"outcomes"`
}

// ListWideCases returns the names that WideOptions.CaseNames accepts.
func ListWideCases() (names []string) {
	for _, wideCase := range wide.Cases {
		names = append(names, wideCase.Name)
	}
	return names
}

// MeasureWide runs the cases on local Quorate clusters, and on PostgreSQL if its prefix is set.
func MeasureWide(ctx context.Context, options Options, w WideOptions) (result WideResult, err error) {
	if err := checkNames("case", w.CaseNames, ListWideCases()); err != nil {
		return result, err
	}
	if w.TicketCount < wide.MinimumTicketCount || w.TicketCount > wide.MaximumTicketCount {
		return result, fmt.Errorf("row count %d is outside the range %d to %d",
			w.TicketCount, wide.MinimumTicketCount, wide.MaximumTicketCount)
	}
	systemNames := []string{systemQuorate}
	if options.Postgres.Prefix != "" {
		systemNames = []string{systemPostgres, systemQuorate}
	}
	for sizeIndex, nodeCount := range w.NodeCounts {
		cases := w.listCases(sizeIndex)
		for index := 0; index < len(systemNames) && len(cases) > 0 && err == nil; index++ {
			systemOptions := options.selectLocalSystem(systemNames[index],
				fmt.Sprintf("%s-%d", strings.ToLower(systemNames[index]), nodeCount))
			systemOptions.Cluster.NodeCount, systemOptions.Postgres.connectionCount = nodeCount, maximumPostgresConnectionCount
			suite := &wide.Suite{TicketCount: w.TicketCount, Duration: options.Duration, Seed: options.Seed}
			err = useSystem(ctx, systemOptions, func(s *system) error { return s.measureWideCases(ctx, suite, cases, &result) })
		}
	}
	return result, errors.Join(err, options.saveJSON("wide.json", result))
}

func (w WideOptions) listCases(sizeIndex int) (cases []wide.Case) {
	for _, wideCase := range wide.Cases {
		if !slices.Contains(w.CaseNames, wideCase.Name) || sizeIndex > 0 && wideCase.Name != wide.ScalingCase {
			continue
		}
		if sizeIndex > 0 {
			wideCase.Name += fmt.Sprintf(" on %d nodes", w.NodeCounts[sizeIndex])
		}
		cases = append(cases, wideCase)
	}
	return cases
}

func (s *system) measureWideCases(ctx context.Context, suite *wide.Suite, cases []wide.Case, result *WideResult) error {
	if err := suite.LoadTables(ctx, s.database); err != nil {
		return err
	}
	if err := s.waitForReplicas(ctx); err != nil {
		return err
	}
	for _, wideCase := range cases {
		endpoints, err := s.listEndpoints(ctx)
		if err != nil {
			return err
		}
		for _, endpoint := range endpoints {
			if ctx.Err() != nil || !wideCase.IsSupportedBy(endpoint) ||
				s.cluster == nil && wideCase.ConnectionCount > maximumPostgresConnectionCount {
				continue
			}
			caseContext, cancel := context.WithTimeout(ctx, suite.Duration+s.options.RecoveryTimeout)
			outcome := suite.MeasureCase(caseContext, wideCase, endpoint)
			cancel()
			s.options.printProgress("  %-22s %-15s %s %s", outcome.Case, outcome.Endpoint, formatOutcome(outcome), outcome.Error)
			result.Outcomes = append(result.Outcomes, outcome)
		}
	}
	return ctx.Err()
}

func (s *system) listEndpoints(ctx context.Context) ([]wide.Endpoint, error) {
	if s.cluster == nil {
		return []wide.Endpoint{wide.NewPgxEndpoint(systemPostgres, s.postgresURL)}, nil
	}
	leader, followers, err := s.findVoters(ctx)
	if err != nil {
		return nil, err
	}
	options := s.cluster.GetClientOptions()
	endpoints := []wide.Endpoint{wide.NewPgxEndpoint("pgx", leader.PostgresURL()), wide.NewHTTPEndpoint("HTTP", leader.URL(), options)}
	if len(followers) > 0 {
		endpoints = append(endpoints,
			wide.NewPgxEndpoint("pgx forwarded", followers[0].PostgresURL()),
			wide.NewHTTPEndpoint("HTTP forwarded", followers[0].URL(), options))
	}
	return endpoints, nil
}

func formatOutcome(outcome wide.Outcome) string {
	if outcome.Error != "" {
		return "failed"
	}
	text := fmt.Sprintf("%.0f (%.1f)", outcome.PerSecond, outcome.Latency.P99)
	if outcome.ConflictCount > 0 {
		text += fmt.Sprintf(" %.0f%%", 100*float64(outcome.ConflictCount)/float64(outcome.ConflictCount+outcome.Latency.Count))
	}
	return text
}

// Check returns an error unless every case completed with the right answers.
func (r WideResult) Check() (err error) {
	for _, outcome := range r.Outcomes {
		if outcome.Error != "" {
			err = errors.Join(err, fmt.Errorf("%s on %s: %s", outcome.Case, outcome.Endpoint, outcome.Error))
		}
	}
	return err
}

// WriteText prints one row for each case and one column for each endpoint.
func (r WideResult) WriteText(output io.Writer) {
	var labels, endpoints []string
	cells := map[[2]string]string{}
	for _, outcome := range r.Outcomes {
		label := outcome.Case + "\t" + outcome.Unit
		if !slices.Contains(labels, label) {
			labels = append(labels, label)
		}
		if !slices.Contains(endpoints, outcome.Endpoint) {
			endpoints = append(endpoints, outcome.Endpoint)
		}
		cells[[2]string{label, outcome.Endpoint}] = formatOutcome(outcome)
	}
	table := newTable(output)
	fmt.Fprintf(table, "\nUnits per second (p99 latency in ms), and the share of transactions that were retried\ncase\tunit\t%s\n",
		strings.Join(endpoints, "\t"))
	for _, label := range labels {
		fmt.Fprint(table, label)
		for _, endpoint := range endpoints {
			fmt.Fprint(table, "\t", cmp.Or(cells[[2]string{label, endpoint}], "-"))
		}
		fmt.Fprintln(table)
	}
	table.Flush()
	writeVerdict(output, r.Check())
}
