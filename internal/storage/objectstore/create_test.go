package objectstore

import (
	"io/fs"
	"net/http"
	"testing"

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

func TestCreateIsConditionalWhereTheServerPermitsIt(t *testing.T) {
	for statusCode, expected := range map[int]error{http.StatusPreconditionFailed: fs.ErrExist, http.StatusNotImplemented: nil} {
		store := openMockBucket(t, func(response http.ResponseWriter, request *http.Request) {
			if request.Header.Get("If-None-Match") == "*" {
				response.WriteHeader(statusCode)
			}
		})
		require.ErrorIs(t, store.Create(t.Context(), "name", []byte("abc")), expected)
	}
}
