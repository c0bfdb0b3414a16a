package hrana

import (
	"encoding/json"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/service"
)

func TestRecreatedUserCannotContinueAStream(t *testing.T) {
	server, _ := newTestServer()
	defer server.Close()
	serveCall := func(verifier, body string) ([]byte, error) {
		ctx := service.WithClient(t.Context(), &service.Client{VerifierDigest: service.ComputeVerifierDigest(verifier)})
		return server.Serve(ctx, newCall(body), nil, nil)
	}
	body, err := serveCall("first", formatPipeline("", formatStatement("BEGIN"), formatStatement("DELETE FROM t")))
	require.NoError(t, err)
	var response struct{ Baton string }
	require.NoError(t, json.Unmarshal(body, &response))

	commit := formatPipeline(response.Baton, formatStatement("COMMIT"))
	_, err = serveCall("second", commit)
	require.ErrorIs(t, err, errStreamExpired)
	_, err = serveCall("first", commit)
	require.NoError(t, err)
}
