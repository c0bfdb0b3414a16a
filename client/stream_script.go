package client

import (
	"fmt"
	"slices"

	"quorate/client/internal/script"
)

const scriptSavepoint = "quorate_client_script"

// streamScript is a text of several statements in a transaction, as a batch of libSQL's protocol.
type streamScript struct {
	steps []object
	// resultIndex is the index in steps of the script's last statement.
	resultIndex int
	// hasSavepoint says that the last two steps undo a failed script. A script that uses savepoints
	// itself cannot be enclosed in one.
	hasSavepoint bool
}

// batchDocument is the result of a batch.
type batchDocument struct {
	StepResults []*statementDocument `json:"step_results"`
	StepErrors  []*errorDocument     `json:"step_errors"`
}

// newStreamScript returns nil unless statement is a script without parameters.
func newStreamScript(statement Statement) *streamScript {
	if len(statement.Parameters)+len(statement.NamedParameters) > 0 {
		return nil
	}
	batch := &streamScript{hasSavepoint: true}
	var texts []string
	for part := range script.Split(statement.SQL) {
		texts, batch.hasSavepoint = append(texts, part.Text), batch.hasSavepoint && !part.UsesSavepoint()
	}
	if len(texts) < 2 {
		return nil
	}
	if batch.resultIndex = len(texts) - 1; batch.hasSavepoint {
		texts = slices.Concat([]string{"SAVEPOINT " + scriptSavepoint}, texts, []string{"RELEASE " + scriptSavepoint})
		batch.resultIndex++
	}
	batch.steps = []object{{"stmt": object{"sql": texts[0]}}}
	for previousIndex, text := range texts[1:] {
		batch.addStep(text, newSuccessCondition(previousIndex))
	}
	if batch.hasSavepoint {
		batch.addStep("ROLLBACK TO "+scriptSavepoint, object{"type": "not", "cond": newSuccessCondition(len(texts) - 1)})
		batch.addStep("RELEASE "+scriptSavepoint, newSuccessCondition(len(texts)))
	}
	return batch
}

func newSuccessCondition(stepIndex int) object { return object{"type": "ok", "step": stepIndex} }

func (s *streamScript) addStep(sql string, condition object) {
	s.steps = append(s.steps, object{"stmt": object{"sql": sql}, "condition": condition})
}

// selectOutcome returns the result of the last statement, or the first failure. isPartial says that statements
// before the failure have not been undone.
func (s *streamScript) selectOutcome(batch *batchDocument) (result *statementDocument, failure *errorDocument, isPartial bool, err error) {
	if len(batch.StepResults) != len(s.steps) {
		return nil, nil, false, fmt.Errorf("read response: %d results for %d steps", len(batch.StepResults), len(s.steps))
	}
	for index, failure := range batch.StepErrors {
		if failure != nil {
			return nil, failure, index > 0 && (!s.hasSavepoint || batch.StepResults[len(s.steps)-1] == nil), nil
		}
	}
	if result = batch.StepResults[s.resultIndex]; result == nil {
		err = fmt.Errorf("read response: step %d has neither a result nor an error", s.resultIndex)
	}
	return result, nil, false, err
}
