package archive_test

import (
	"io/fs"
	"strings"
	"testing"
	"time"

	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
	"quorate/internal/storage/objectstore"
)

func TestS3ServerRefusesASecondCreateAndReportsItsTime(t *testing.T) {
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
	if storeTime, err := store.GetModificationTime(ctx, "claims/1"); err != nil || time.Since(storeTime).Abs() > time.Hour {
		t.Errorf("modification time = %v with error %v, expected the present", storeTime, err)
	}
	_, err = store.GetModificationTime(ctx, "claims/2")
	require.ErrorIs(t, err, fs.ErrNotExist)
}
