package objectstore

import (
	"fmt"
	"io/fs"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"quorate/internal/harness/require"
)

func TestCreateKeepsAnExistingFile(t *testing.T) {
	store, ctx := newDirectoryStore(t.TempDir()), t.Context()
	require.NoError(t, store.Create(ctx, "claims/1", []byte("first")))
	require.ErrorIs(t, store.Create(ctx, "claims/1", []byte("second")), fs.ErrExist)
	if content, err := store.Get(ctx, "claims/1"); string(content) != "first" {
		t.Fatalf("content = %q with error %v, expected the first", content, err)
	}
}

func writeS3Error(response http.ResponseWriter, statusCode int, code, message string) {
	response.WriteHeader(statusCode)
	fmt.Fprintf(response, "<Error><Code>%s</Code><Message>%s</Message></Error>", code, message)
}

func TestCreateIsUnconditionalOnlyIfTheServerRefusesTheCondition(t *testing.T) {
	for _, test := range []struct {
		statusCode                    int
		code, message                 string
		objectExists, expectedToStore bool
		expectedError                 string
	}{
		{statusCode: 412, code: "PreconditionFailed", objectExists: true, expectedError: fs.ErrExist.Error()},
		{statusCode: 400, code: "IncompleteBody", message: "short body", expectedError: "short body"},
		{statusCode: 400, code: "BadDigest", message: "wrong digest", expectedError: "wrong digest"},
		{statusCode: 400, code: "InvalidArgument", message: "wrong argument", expectedError: "wrong argument"},
		{statusCode: 409, code: "ConditionalRequestConflict", message: "concurrent write", expectedError: "concurrent write"},
		{statusCode: 501, code: "NotImplemented", expectedToStore: true},
		{statusCode: 400, code: "NotImplemented", expectedToStore: true},
		{statusCode: 400, code: "InvalidArgument", message: "Unsupported header If-None-Match", expectedToStore: true},
		{statusCode: 501, code: "NotImplemented", objectExists: true, expectedError: fs.ErrExist.Error()},
	} {
		var isStored atomic.Bool
		store := openMockBucket(t, func(response http.ResponseWriter, request *http.Request) {
			switch {
			case request.Header.Get("If-None-Match") == "*":
				writeS3Error(response, test.statusCode, test.code, test.message)
			case request.Method == http.MethodPut:
				isStored.Store(true)
			case test.objectExists:
				response.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			default:
				writeS3Error(response, http.StatusNotFound, "NoSuchKey", "")
			}
		})
		err := store.Create(t.Context(), "name", []byte("abc"))
		if isStored.Load() != test.expectedToStore || (err == nil) != test.expectedToStore || !strings.Contains(fmt.Sprint(err), test.expectedError) {
			t.Errorf("%+v: isStored = %t with error %v", test, isStored.Load(), err)
		}
	}
}

func TestCreateRepeatsTheConditionAfterAConflict(t *testing.T) {
	var requestCount atomic.Int64
	store := openMockBucket(t, func(response http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) == 1 {
			writeS3Error(response, http.StatusConflict, "ConditionalRequestConflict", "")
		} else if request.Header.Get("If-None-Match") == "*" {
			writeS3Error(response, http.StatusPreconditionFailed, "PreconditionFailed", "")
		}
	})
	require.ErrorIs(t, store.Create(t.Context(), "name", []byte("abc")), fs.ErrExist)
}
