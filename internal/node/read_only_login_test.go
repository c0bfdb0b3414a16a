package node

import (
	"testing"

	"quorate/api"
	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/service"
)

// A follower without a quorum cannot know whether the majority has deleted the user.
func TestReadOnlyTransactionOfAUserRunsOnlyWhileItsLoginIsConfirmed(t *testing.T) {
	leader, followers := startUpgradedCluster(t)
	origin, clerk := followers[0], api.User{Name: "clerk", Role: api.RoleRead}
	require.NoError(t, leader.putUser(administrator, testPassword))
	require.NoError(t, leader.putUser(clerk, testPassword))
	origin.expectItemCount(0)
	credential, _ := leader.GetCredential(clerk.Name)
	ctx := service.WithClient(t.Context(),
		&service.Client{User: clerk.Name, Role: clerk.Role, VerifierDigest: service.ComputeVerifierDigest(credential.Verifier)})
	open, err := origin.Begin(ctx, service.TransactionOptions{ReadOnly: true})
	require.NoError(t, err)
	defer open.Rollback()
	statement := &query.Statement{SQL: "SELECT count(*) FROM items"}

	followers[1].takeLeadership()
	require.NoError(t, open.Run(ctx, statement, &query.Collector{}))
	leader.stop()
	followers[1].stop()
	var collector query.Collector
	if err := open.Run(ctx, statement, &collector); err == nil || len(collector.Results) > 0 {
		t.Errorf("Run = %v, %v; expected a refusal", collector.Results, err)
	}
}
