package client

import (
	"encoding/hex"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"quorate/api"
	"quorate/internal/harness/require"
)

// reusedAddress is a node whose cluster can change.
type reusedAddress struct {
	*httptest.Server
	status         atomic.Pointer[api.Status]
	statementCount atomic.Int64
}

func (a *reusedAddress) setCluster(name, id string) {
	a.status.Store(&api.Status{Ready: true, ClusterName: name, ClusterID: id})
	a.statementCount.Store(0)
}

func startReusedAddress(t *testing.T) *reusedAddress {
	address := &reusedAddress{}
	address.setCluster("billing", "1")
	address.Server = httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		switch status, id := address.status.Load(), request.Header.Get(api.ClusterIDHeader); {
		case id != "" && id != status.ClusterID:
			answerWith(503, `{"error_v2":{"message":"not executed: this node is not a member of the cluster 1","class":"unavailable","reason":"wrong_cluster"}}`)(response, request)
		case !status.Ready && request.URL.Path != "/livez":
			answerWith(503, `{"error_v2":{"message":"not executed: no leader","class":"unavailable"}}`)(response, request)
		case request.Method == http.MethodGet:
			_ = json.NewEncoder(response).Encode(status)
		default:
			address.statementCount.Add(1)
			answerSuccess(response, request)
		}
	}))
	t.Cleanup(address.Close)
	return address
}

func TestClientSkipsAListedAddressOfAnotherCluster(t *testing.T) {
	for _, otherName := range []string{"staging", "billing"} {
		reused := startReusedAddress(t)
		client := openClient(t, Options{}, reused.URL, startReusedAddress(t).URL)
		require.NoError(t, executeWrite(t.Context(), client))
		reused.setCluster(otherName, "2")
		for range 4 {
			require.NoError(t, executeWrite(t.Context(), client))
			runRead(t, client)
		}
		if count := reused.statementCount.Load(); count != 0 {
			t.Errorf("the other cluster %q received %d statements", otherName, count)
		}
	}
}

func TestClientAdoptsANewClusterIDOnlyUnderTheSameName(t *testing.T) {
	reused := startReusedAddress(t)
	client := openClient(t, Options{RetryTimeout: time.Nanosecond, DisableLeaderTracking: true}, reused.URL)
	require.NoError(t, executeWrite(t.Context(), client))
	reused.setCluster("staging", "2")
	for range 2 {
		expectClass(t, executeWrite(t.Context(), client), ClassUnavailable)
	}
	reused.setCluster("billing", "3")
	runRead(t, client)
	require.NoError(t, executeWrite(t.Context(), client))
}

func TestClusterNameGuardsTheFirstRequest(t *testing.T) {
	url := startReusedAddress(t).URL
	expectClass(t, executeWrite(t.Context(), openClient(t, Options{ClusterName: "staging", DisableRetries: true}, url)), ClassUnavailable)
	require.NoError(t, executeWrite(t.Context(), openClient(t, Options{ClusterName: "billing", DisableRetries: true}, url)))
}

func newRecoveredID(previousID string) string {
	id := api.NewRecoveredClusterID(previousID)
	return hex.EncodeToString(id[:])
}

func TestAncestorsAndSiblingsAreNoLaterGeneration(t *testing.T) {
	const firstID = "0123456789abffffffff456789abcdef" // Its generation overflows.
	secondID := newRecoveredID(firstID)
	thirdID := newRecoveredID(secondID)
	if !api.IsLaterGeneration(thirdID, firstID) {
		t.Errorf("%s does not count as a later generation than %s", thirdID, firstID)
	}
	for _, id := range []string{firstID, secondID, thirdID, newRecoveredID(secondID)} {
		if api.IsLaterGeneration(id, thirdID) {
			t.Errorf("%s counts as a later generation than %s", id, thirdID)
		}
	}
}

func TestClientLeavesRunningMembersOnlyForTheirRecoveredSuccessor(t *testing.T) {
	successorID := newRecoveredID("1")
	for _, test := range []struct {
		name, otherID            string
		isMemberReady, isAdopted bool
	}{
		{"recovery", successorID, false, true},
		{"forced recovery beside a serving cluster", successorID, true, false},
		{"two recoveries", newRecoveredID(successorID), false, true},
		{"two forced recoveries beside a serving cluster", newRecoveredID(successorID), true, false},
		{"recovered unrelated cluster during an election", newRecoveredID("0123456789abcdef0123456789abcdef"), false, false},
		{"unrelated cluster during an election", "2", false, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			reused, member := startReusedAddress(t), startReusedAddress(t)
			client := openClient(t, Options{RetryTimeout: time.Second, DisableLeaderTracking: true}, reused.URL, member.URL)
			require.NoError(t, executeWrite(t.Context(), client))
			reused.setCluster("billing", test.otherID)
			member.status.Store(&api.Status{Ready: test.isMemberReady, ClusterName: "billing", ClusterID: "1"})
			err := executeWrite(t.Context(), client)
			if count := reused.statementCount.Load(); (count > 0) != test.isAdopted {
				t.Errorf("the other cluster received %d statements (error %v), expected adoption: %v", count, err, test.isAdopted)
			}
		})
	}
}
