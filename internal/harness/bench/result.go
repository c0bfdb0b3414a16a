package bench

import (
	"errors"
	"fmt"
	"strings"

	"quorate/api"
	"quorate/internal/harness/workload"
	"quorate/internal/harness/workload/generator"
)

// Measurement is the outcome of one case.
type Measurement struct {
	Case Case `json:"case"`
	generator.Report
	Resources Resources `json:"resources"`
	Stages    []Stage   `json:"stages,omitempty"`
	// Hosts is set for nodes on other machines.
	Hosts        map[string]HostUsage `json:"hosts,omitempty"`
	Replacements []Replacement        `json:"replacements,omitempty"`
	Trials       []Trial              `json:"trials,omitempty"`
	// ElectionCount is the number of terms that began under the load.
	ElectionCount uint64 `json:"elections"`
	// Phases is set if a voter was missing or a maintenance operation ran. The first is the baseline.
	Phases []Phase `json:"phases,omitempty"`
	// PgbenchThroughput is set if pgbench repeated the case.
	PgbenchThroughput float64 `json:"pgbench_throughput,omitempty"`
}

// Result is the outcome of all cases on one system, and of the final checks.
type Result struct {
	System        string          `json:"system"`
	Schema        workload.Schema `json:"schema"`
	Seed          uint64          `json:"seed"`
	ShipmentCount int64           `json:"shipments"`
	DatabaseBytes int64           `json:"database_bytes,omitempty"`
	Measurements  []Measurement   `json:"measurements"`
	Audit         workload.Audit  `json:"audit"`
	// Verification is nil for PostgreSQL.
	Verification *api.Verification `json:"verification,omitempty"`
	// Errors are steps that did not complete, such as a replacement or the audit.
	Errors []string `json:"errors,omitempty"`
}

func (r *Result) addError(operation string, err error) {
	if err != nil {
		r.Errors = append(r.Errors, fmt.Sprintf("%s: %v", operation, err))
	}
}

// Check returns an error unless every step completed and every check of correctness passed. Slow
// and failed requests are measurements, not errors, as long as some request succeeded.
func (r Result) Check() error {
	var failures []error
	addFindings := func(subject string, findings workload.Findings) {
		if findings.Count > 0 {
			failures = append(failures, fmt.Errorf("%d %s, such as:\n  %s",
				findings.Count, subject, strings.Join(findings.Examples, "\n  ")))
		}
	}
	for _, message := range r.Errors {
		failures = append(failures, errors.New(message))
	}
	for _, measurement := range r.Measurements {
		addFindings("wrong answers in "+measurement.Case.String(), measurement.WrongAnswers)
		if measurement.SuccessCount() == 0 {
			failures = append(failures, fmt.Errorf("no request of %s succeeded", measurement.Case))
		}
	}
	addFindings("violations in the final state", r.Audit.Violations)
	if r.Verification != nil && !r.Verification.Consistent {
		failures = append(failures, fmt.Errorf("replicas are not proven identical at log index %d: %+v",
			r.Verification.Index, r.Verification.Replicas))
	}
	return errors.Join(failures...)
}
