package orms

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

type object = map[string]any

// testStream is a minimal client of the protocol.
type testStream struct {
	t      *testing.T
	client *http.Client
	url    string
	header http.Header
	baton  *string
}

func openStream(t *testing.T, url string) *testStream {
	return &testStream{t: t, client: http.DefaultClient, url: url, header: http.Header{}}
}

func (s *testStream) postDocument(path string, document object) (status int, body []byte) {
	s.t.Helper()
	document["baton"] = s.baton
	encoded, err := json.Marshal(document)
	require.NoError(s.t, err)
	request, err := http.NewRequestWithContext(clustertest.NewContext(s.t), http.MethodPost, s.url+path, bytes.NewReader(encoded))
	require.NoError(s.t, err)
	request.Header = s.header
	response, err := s.client.Do(request)
	require.NoError(s.t, err)
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	require.NoError(s.t, err)
	return response.StatusCode, body
}

type protocolError struct {
	Code         string
	ExtendedCode string `json:"extended_code"`
}

type statementResult struct {
	Rows [][]struct{ Value any }
}

// summarizeResult returns an error's extended code, the rows as text, "ok" without rows, or "-" if skipped.
func summarizeResult(result *statementResult, failure *protocolError) string {
	switch {
	case failure != nil:
		return failure.ExtendedCode
	case result == nil:
		return "-"
	case len(result.Rows) == 0:
		return "ok"
	default:
		return strings.NewReplacer("[", "", "]", "", "{", "", "}", "", " ", ",").Replace(fmt.Sprint(result.Rows))
	}
}

// sendPipeline returns the summaries of the results, or the status and code of a refusal. A request that is
// a string is the SQL of an execute request.
func (s *testStream) sendPipeline(requests ...any) string {
	s.t.Helper()
	for index, request := range requests {
		if sql, isSQL := request.(string); isSQL {
			requests[index] = newExecute(object{"sql": sql})
		}
	}
	status, body := s.postDocument("/v3/pipeline", object{"requests": requests})
	var document struct {
		protocolError
		Baton   *string
		Results []struct {
			Error    *protocolError
			Response struct {
				Result struct {
					statementResult
					StepResults []*statementResult `json:"step_results"`
					StepErrors  []*protocolError   `json:"step_errors"`
				}
			}
		}
	}
	require.NoError(s.t, json.Unmarshal(body, &document))
	if status != http.StatusOK {
		return fmt.Sprint(status, " ", document.Code)
	}
	s.baton = document.Baton
	var summaries []string
	for _, entry := range document.Results {
		result := entry.Response.Result
		if result.StepResults == nil {
			summaries = append(summaries, summarizeResult(&result.statementResult, entry.Error))
		}
		for index := range result.StepResults {
			summaries = append(summaries, summarizeResult(result.StepResults[index], result.StepErrors[index]))
		}
	}
	return strings.Join(summaries, " ")
}

func (s *testStream) expectResults(expected string, requests ...any) {
	s.t.Helper()
	if actual := s.sendPipeline(requests...); actual != expected {
		s.t.Fatalf("results = %.400q, expected %q", actual, expected)
	}
}

// expectFragment checks the JSON text of the response to one request, and keeps the stream's baton.
func (s *testStream) expectFragment(fragment string, request object) {
	s.t.Helper()
	if _, body := s.postDocument("/v2/pipeline", object{"requests": []any{request}}); !bytes.Contains(body, []byte(fragment)) {
		s.t.Fatalf("response = %s, expected it to contain %s", body, fragment)
	}
}

func newExecute(statement object) object { return object{"type": "execute", "stmt": statement} }
func newSequence(sql string) object      { return object{"type": "sequence", "sql": sql} }
func newBatch(steps ...object) object {
	return object{"type": "batch", "batch": object{"steps": steps}}
}
func newSuccess(stepIndex int) object   { return object{"type": "ok", "step": stepIndex} }
func newNegation(operand object) object { return object{"type": "not", "cond": operand} }

func newStep(sql string, condition object) object {
	return object{"stmt": object{"sql": sql}, "condition": condition}
}

// newTransactionBatch returns what the batch method of @libsql/client sends.
func newTransactionBatch(begin string, statements ...string) object {
	steps := []object{newStep(begin, nil)}
	for index, sql := range append(statements, "COMMIT") {
		steps = append(steps, newStep(sql, newSuccess(index)))
	}
	return newBatch(append(steps, newStep("ROLLBACK", newNegation(newSuccess(len(steps)-1))))...)
}
