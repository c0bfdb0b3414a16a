package archive_test

import (
	"io/fs"
	"strings"
	"testing"

	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
	"quorate/internal/storage/objectstore"
)

func TestS3ServerRefusesASecondCreate(t *testing.T) {
	_, environment := startS3Server(t)
	for _, variable := range environment[1:] {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
	store, err := objectstore.Open(strings.TrimPrefix(environment[0], "QUORATE_ARCHIVE_URL="))
	require.NoError(t, err)
	ctx := clustertest.NewContext(t)
	require.NoError(t, store.Create(ctx, "claims/1", []byte("first")))
	require.ErrorIs(t, store.Create(ctx, "claims/1", []byte("second")), fs.ErrExist)
}
