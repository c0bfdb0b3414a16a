package objectstore

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"quorate/internal/harness/require"
)

func openMockBucket(t *testing.T, handler http.HandlerFunc, parameters ...string) Store {
	listener, err := net.Listen("tcp", "127.18.0.1:0")
	require.NoError(t, err)
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler}}
	server.Start()
	t.Cleanup(server.Close)
	t.Setenv("AWS_ACCESS_KEY_ID", "test-access-key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test-secret-key")
	store, err := Open("s3://backups?region=us-east-1&endpoint=" + server.URL + strings.Join(parameters, ""))
	require.NoError(t, err)
	return store
}

func TestUploadHasTheChecksumThatObjectLockRequires(t *testing.T) {
	store := openMockBucket(t, func(response http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Content-MD5") != "kAFQmDzST7DWlj99KOF/cg==" {
			response.WriteHeader(http.StatusBadRequest)
		}
	})
	require.NoError(t, store.Put(t.Context(), "name", []byte("abc")))
}

func TestUploadsHaveTheStorageClassAndKeyOfTheURL(t *testing.T) {
	store := openMockBucket(t, func(response http.ResponseWriter, request *http.Request) {
		if request.Header.Get("X-Amz-Storage-Class") != "STANDARD_IA" || request.Header.Get("X-Amz-Server-Side-Encryption") != "aws:kms" ||
			request.Header.Get("X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id") != "alias/backups" {
			response.WriteHeader(http.StatusForbidden)
		}
	}, "&storage-class=STANDARD_IA&kms-key=alias/backups")
	require.NoError(t, store.Put(t.Context(), "name", nil))
	require.NoError(t, store.Create(t.Context(), "name", nil))
	if _, err := Open("s3://backups?endpoint=http://127.18.0.1&storage-class=GLACIER"); err == nil {
		t.Error("a storage class without immediate reads was accepted")
	}
}

func TestLongListingIsReturnedInPages(t *testing.T) {
	store := openMockBucket(t, func(response http.ResponseWriter, request *http.Request) {
		fmt.Fprint(response, "<ListBucketResult>")
		for number := range listPageSize + 2 {
			if key := fmt.Sprintf("log/%04d", number); key > request.URL.Query().Get("start-after") {
				fmt.Fprintf(response, "<Contents><Key>%s</Key></Contents>", key)
			}
		}
		fmt.Fprint(response, "</ListBucketResult>")
	})
	for startAfter, expectedCount := range map[string]int{"": listPageSize, "0999": 2} {
		names, hasMore, err := store.List(t.Context(), "log", startAfter)
		if err != nil || len(names) != expectedCount || hasMore != (startAfter == "") {
			t.Errorf("after %q: %d names, hasMore = %t, error %v; expected %d names", startAfter, len(names), hasMore, err, expectedCount)
		}
	}
}
