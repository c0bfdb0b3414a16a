package faults

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"quorate/client"
	"quorate/internal/harness/faults/history"
)

type object = map[string]any

// libSQLError is the failure of a request or of a batch step in libSQL's protocol, Hrana.
type libSQLError struct {
	Code, Message string
	ExtendedCode  string `json:"extended_code"`
}

func (e *libSQLError) Error() string { return e.Code + ": " + e.Message }

// classifyCode follows the table of error codes in docs/libsql.md. A batch must never get SQLITE_BUSY.
func (e *libSQLError) classifyCode() (outcome history.Outcome, isExpected bool) {
	switch e.Code {
	case "UNAVAILABLE", "OVERLOADED", "SQLITE_INTERRUPT":
		return history.NotExecuted, true
	case "SQLITE_CONSTRAINT":
		return history.NotExecuted, e.ExtendedCode == "SQLITE_CONSTRAINT_CHECK"
	}
	return history.Unknown, e.Code == "OUTCOME_UNKNOWN"
}

type libSQLResponse struct {
	libSQLError // Set unless the HTTP status is 200.
	Baton       string
	Results     []struct {
		Error    *libSQLError
		Response struct{ Result libSQLBatchResult }
	}
}

type libSQLBatchResult struct {
	StepErrors  []*libSQLError `json:"step_errors"`
	StepResults []*struct {
		Rows [][]struct{ Value string }
	} `json:"step_results"`
}

// encodeLibSQLBatch builds the pipeline that the libSQL clients' batch method sends. Parameters must be
// strings or integers.
func encodeLibSQLBatch(statements []client.Statement) ([]byte, error) {
	var steps []object
	var previousStepSucceeded object
	for index, statement := range slices.Concat([]client.Statement{{SQL: "BEGIN"}}, statements, []client.Statement{{SQL: "COMMIT"}}) {
		arguments := []object{}
		for _, parameter := range statement.Parameters {
			typeName := "integer"
			if _, isText := parameter.(string); isText {
				typeName = "text"
			}
			arguments = append(arguments, object{"type": typeName, "value": fmt.Sprint(parameter)})
		}
		steps = append(steps, object{"condition": previousStepSucceeded, "stmt": object{"sql": statement.SQL, "args": arguments}})
		previousStepSucceeded = object{"type": "ok", "step": index}
	}
	steps = append(steps, object{"condition": object{"type": "not", "cond": previousStepSucceeded}, "stmt": object{"sql": "ROLLBACK"}})
	return json.Marshal(object{"requests": []object{{"type": "batch", "batch": object{"steps": steps}}, {"type": "close"}}})
}

func (s *session) runLibSQLBatch(ctx context.Context, idempotencyKey string, statements []client.Statement) ([]string, error) {
	body, err := encodeLibSQLBatch(statements)
	if err != nil {
		return nil, err
	}
	header := http.Header{}
	if idempotencyKey != "" {
		header.Set("Idempotency-Key", idempotencyKey)
	}
	document, err := s.sendPipeline(ctx, header, body)
	if err != nil {
		return nil, err
	}
	return document.Results[0].Response.Result.getFirstValues(len(statements))
}

// sendPipeline returns an error unless the first request of the pipeline in body has succeeded.
func (s *session) sendPipeline(ctx context.Context, header http.Header, body []byte) (document libSQLResponse, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.httpURL+"/v2/pipeline", bytes.NewReader(body))
	if err != nil {
		return document, err
	}
	maps.Copy(request.Header, header)
	request.Header.Set("Content-Type", "application/json")
	response, err := s.sendHTTPRequest(request)
	if err != nil {
		return document, err
	}
	defer response.Body.Close()
	if err := json.NewDecoder(response.Body).Decode(&document); err != nil {
		return document, err
	}
	if len(document.Results) == 0 {
		return document, &document.libSQLError
	}
	if failure := document.Results[0].Error; failure != nil {
		return document, failure
	}
	return document, nil
}

// sendStreamRequest continues the stream of baton, or opens one if baton is empty. Without an answer, it
// returns baton again.
func (s *session) sendStreamRequest(ctx context.Context, baton string, header http.Header, request object) (nextBaton string, err error) {
	pipeline := object{"requests": []object{request}}
	if baton != "" {
		pipeline["baton"] = baton
	}
	body, err := json.Marshal(pipeline)
	if err != nil {
		return baton, err
	}
	document, err := s.sendPipeline(ctx, header, body)
	return cmp.Or(document.Baton, baton), err
}

func (s *session) executeOnStream(ctx context.Context, baton string, header http.Header, sql string) (nextBaton string, err error) {
	return s.sendStreamRequest(ctx, baton, header, object{"type": "execute", "stmt": object{"sql": sql}})
}

func (s *session) closeStream(baton string) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_, _ = s.sendStreamRequest(ctx, baton, nil, object{"type": "close"}) // The idle timeout covers a failure.
}

func (r libSQLBatchResult) getFirstValues(statementCount int) ([]string, error) {
	for _, failure := range r.StepErrors {
		if failure != nil {
			return nil, failure
		}
	}
	if slices.Index(r.StepResults, nil) != statementCount+2 {
		return nil, &libSQLError{Message: "a batch without step_errors must have step_results for all steps except ROLLBACK"}
	}
	values := make([]string, statementCount)
	for index := range values {
		if rows := r.StepResults[1+index].Rows; len(rows) > 0 {
			values[index] = rows[0][0].Value
		}
	}
	return values, nil
}

// runLibSQLInteractive uses the Go client's transactions, which are Hrana streams and resolve a lost COMMIT.
func (s *session) runLibSQLInteractive(ctx context.Context, isReadOnly bool, body func(statementRunner) error) error {
	err := s.http.RunTransaction(ctx, client.TransactionOptions{ReadOnly: isReadOnly}, func(transaction *client.Transaction) error {
		return body(func(statement client.Statement) (string, error) {
			result, err := transaction.Run(ctx, statement)
			return formatFirstValue(result), err
		})
	})
	// A conflict is a refusal only here: a single request must never get one.
	if failure, isFound := errors.AsType[*client.Error](err); isFound && failure.Class == client.ClassConflict {
		return fmt.Errorf("%w: %s", errNotCommitted, failure.Message)
	}
	return err
}
