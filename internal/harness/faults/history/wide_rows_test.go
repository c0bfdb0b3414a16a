package history

import (
	"errors"
	"testing"

	"quorate/internal/harness/require"
)

func TestWideRowModelRejectsWrongResults(t *testing.T) {
	model := WideRowModel{Owner: 1}
	first, second := WideRow{1, 2, BuildPayload(1)}, WideRow{4, 1, BuildPayload(4)}
	require.NoError(t, model.RecordIncrement(0, 1, true))
	require.NoError(t, model.CheckScan(0, 2, []WideRow{first, second}))
	for name, err := range map[string]error{
		"missing row":          model.CheckScan(0, 2, []WideRow{first}),
		"row of another owner": model.CheckScan(0, 2, []WideRow{first, {5, 1, BuildPayload(5)}}),
		"stale counter":        model.CheckScan(0, 2, []WideRow{{1, 1, first.Payload}, second}),
		"changed payload":      model.CheckScan(0, 2, []WideRow{first, {4, 1, first.Payload}}),
		"duplicated increment": model.RecordIncrement(2, 3, false),
	} {
		if !errors.Is(err, ErrViolation) {
			t.Errorf("%s: error = %v, expected ErrViolation", name, err)
		}
	}
}
