package access

import (
	"strings"
	"testing"

	"quorate/api"
	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/service"
)

func TestCommitNeedsTheRoleOfEveryStatement(t *testing.T) {
	for _, test := range []struct {
		sql        string
		commitRole api.Role
		isDenied   bool
	}{
		{"SELECT 1", api.RoleRead, false},
		{"INSERT INTO t VALUES (1)", api.RoleRead, true},
		{"INSERT INTO t VALUES (1)", api.RoleDML, false},
		{"CREATE TABLE t (a)", api.RoleDML, true},
		{"CREATE TABLE duplicate (a)", api.RoleDML, false},
		{"CREATE TABLE t (a)", api.RoleWrite, false},
	} {
		f := newFixture(t)
		ctx := newClientContext(t, api.RoleAdmin)
		open, err := f.Begin(ctx, service.TransactionOptions{})
		require.NoError(t, err)
		require.NoError(t, open.Run(ctx, &query.Statement{SQL: test.sql}, &query.Collector{}))
		err = open.Commit(newClientContext(t, test.commitRole), "")
		if (err != nil) != test.isDenied || strings.Contains(f.log.String(), "denied") != test.isDenied {
			t.Errorf("commit of %q with role %s: error = %v, expected isDenied = %t; log: %s", test.sql, test.commitRole, err, test.isDenied, &f.log)
		}
	}
}
