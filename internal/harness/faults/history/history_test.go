package history

import (
	"errors"
	"strings"
	"testing"

	"quorate/api"
)

// expectVerdict expects no error if expectedText is empty, and otherwise a violation that contains it.
func expectVerdict(t *testing.T, name string, err error, expectedText string) {
	t.Helper()
	if (expectedText == "") != (err == nil) ||
		(err != nil && (!errors.Is(err, ErrViolation) || !strings.Contains(err.Error(), expectedText))) {
		t.Errorf("%s: error = %v, expected %q", name, err, expectedText)
	}
}

var (
	first      = Call{Start: 1, End: 2, Outcome: Acknowledged}
	second     = Call{Start: 3, End: 4, Outcome: Acknowledged}
	third      = Call{Start: 5, End: 6, Outcome: Acknowledged}
	unanswered = Call{Start: 1, End: 2, Outcome: Unknown}
	refused    = Call{Start: 1, End: 2, Outcome: NotExecuted}
)

func TestRegisterChecker(t *testing.T) {
	const violation = "not linearizable"
	for name, tested := range map[string]struct {
		operations   []RegisterOperation
		expectedText string
	}{
		"concurrent read":       {[]RegisterOperation{{first, 1, nil, "a"}, {first, 1, new(""), ""}, {second, 1, new("a"), ""}}, ""},
		"independent keys":      {[]RegisterOperation{{first, 1, nil, "a"}, {second, 2, new(""), ""}}, ""},
		"late unanswered write": {[]RegisterOperation{{unanswered, 1, nil, "a"}, {second, 1, new(""), ""}, {third, 1, new("a"), ""}}, ""},
		"stale read":            {[]RegisterOperation{{first, 1, nil, "a"}, {second, 1, new(""), ""}}, violation},
		"observed write undone": {
			[]RegisterOperation{{unanswered, 1, nil, "a"}, {second, 1, new("a"), ""}, {third, 1, new(""), ""}},
			violation,
		},
		"refused write observed": {[]RegisterOperation{{refused, 1, nil, "a"}, {second, 1, new("a"), ""}}, violation},
		"two swaps of one value": {[]RegisterOperation{{first, 1, new(""), "a"}, {first, 1, new(""), "b"}}, violation},
	} {
		expectVerdict(t, name, CheckRegisters(tested.operations), tested.expectedText)
	}
}

func TestTransactionChecker(t *testing.T) {
	appendA, appendB, readEmpty1, readEmpty2 := Step{1, nil, "a"}, Step{2, nil, "b"}, Step{1, new(""), ""}, Step{2, new(""), ""}
	for name, tested := range map[string]struct {
		transactions               []Transaction
		list1, list2, expectedText string
	}{
		"serial": {
			[]Transaction{{first, []Step{readEmpty2, appendA}}, {first, []Step{{1, new("a "), ""}, appendB}}},
			"a ",
			"b ",
			"",
		},
		"late unanswered": {
			[]Transaction{{unanswered, []Step{appendA}}, {second, []Step{readEmpty1}}, {unanswered, []Step{appendB}}},
			"a ",
			"",
			"",
		},
		"write skew": {
			[]Transaction{{first, []Step{readEmpty2, appendA}}, {first, []Step{readEmpty1, appendB}}},
			"a ",
			"b ",
			"read-write",
		},
		"lost update": {
			[]Transaction{{first, []Step{{1, new(""), "a"}}}, {first, []Step{{1, new(""), "b"}}}},
			"b ",
			"",
			"lost write",
		},
		"fractured read": {
			[]Transaction{{first, []Step{appendA, appendB}}, {first, []Step{{1, new("a "), ""}, readEmpty2}}},
			"a ",
			"b ",
			"cycle",
		},
		"stale read": {
			[]Transaction{{first, []Step{appendA}}, {second, nil}, {third, []Step{readEmpty1}}},
			"a ",
			"",
			"real-time",
		},
		"write cycle": {
			[]Transaction{{first, []Step{appendA, appendB}}, {first, []Step{{1, nil, "c"}, {2, nil, "d"}}}},
			"a c ",
			"d b ",
			"write-write",
		},
		"partial commit":       {[]Transaction{{unanswered, []Step{appendA, appendB}}}, "a ", "", "lost write"},
		"refused but executed": {[]Transaction{{refused, []Step{appendA}}}, "a ", "", "not executed"},
		"duplicate":            {[]Transaction{{first, []Step{appendA}}}, "a a ", "", "twice"},
		"unknown element":      {nil, "a ", "", "no transaction"},
		"dirty read":           {[]Transaction{{refused, []Step{appendA}}, {first, []Step{{1, new("a "), ""}}}}, "", "", "not a prefix"},
		"own write invisible":  {[]Transaction{{first, []Step{appendA, readEmpty1}}}, "a ", "", "own element"},
		"own writes reordered": {[]Transaction{{first, []Step{appendA, {1, nil, "c"}}}}, "c a ", "", "own element"},
	} {
		expectVerdict(t, name, CheckTransactions(tested.transactions, map[int64]string{1: tested.list1, 2: tested.list2}),
			tested.expectedText)
	}
}

func TestLedgerChecker(t *testing.T) {
	var ledger Ledger
	transfer, balances := Transfer{Client: 3, Source: 0, Destination: 1, Sequence: 1, Amount: 5}, []int64{-5, 5, 0, 0, 0, 0, 0, 0}
	expectVerdict(t, "first attempt", ledger.RecordTransfer(transfer, 1), "")
	expectVerdict(t, "replayed result", ledger.RecordTransfer(transfer, 1), "")
	expectVerdict(t, "retry ran again", ledger.RecordTransfer(transfer, 2), "ran twice")
	expectVerdict(t, "pending transfer applied", ledger.CheckAudit(3, true, 2, balances), "")
	expectVerdict(t, "surplus transfer", ledger.CheckAudit(3, false, 2, balances), "counter 2")
	expectVerdict(t, "lost transfer", ledger.CheckAudit(3, true, 0, balances), "counter 0")
	expectVerdict(t, "partial transfer", ledger.CheckAudit(3, false, 1, balances[1:]), "sum 5")
	expectVerdict(t, "final balances", ledger.CheckFinalBalances(balances), "")
	expectVerdict(t, "wrong final balances", ledger.CheckFinalBalances(make([]int64, AccountCount)), "final balances")
}

func TestViewChecker(t *testing.T) {
	original := api.Member{NodeID: "n1", Incarnation: "a", PeerAddress: "host1", Role: api.MemberVoter}
	successor := api.Member{NodeID: "n1", Incarnation: "b", PeerAddress: "host2", Role: api.MemberLearner}
	newView := func(clusterID string, index uint64, members ...api.Member) api.Members {
		return api.Members{ClusterID: clusterID, Index: index, Members: members}
	}
	newStatus := func(member api.Member) api.Status {
		return api.Status{Incarnation: member.Incarnation, Members: []api.MemberStatus{{Member: member}}}
	}
	previous, next := newView("c", 5, original), newView("c", 6, successor)
	expectVerdict(t, "replacement", CheckView(previous, next), "")
	expectVerdict(t, "duplicate identity", CheckView(previous, newView("c", 6, original, successor)), "once")
	expectVerdict(t, "second cluster", CheckView(previous, newView("d", 6, original)), "cluster ID")
	expectVerdict(t, "stale view", CheckView(next, previous), "stale")
	expectVerdict(t, "fork", CheckView(previous, newView("c", 5, successor)), "two views")
	expectVerdict(t, "member serves", CheckServingProcess(previous, previous, newStatus(original)), "")
	expectVerdict(t, "replaced meanwhile", CheckServingProcess(previous, next, newStatus(original)), "")
	expectVerdict(t, "superseded process serves", CheckServingProcess(next, next, newStatus(original)), "served a read")

	standIn := newStatus(api.Member{NodeID: "n1", Incarnation: "b", Role: api.MemberVoter})
	standIn.ClusterID, standIn.CommitIndex = previous.ClusterID, previous.Index
	expectVerdict(t, "voter of an uncommitted view", CheckServingProcess(previous, previous, standIn), "")
	withOldReport := standIn
	withOldReport.State, withOldReport.Members = api.StateFollower, newStatus(original).Members
	expectVerdict(t, "follower with an old report", CheckServingProcess(previous, previous, withOldReport), "served a read")
	if !MayAwaitOwnRow(previous, withOldReport) || MayAwaitOwnRow(next, withOldReport) {
		t.Error("MayAwaitOwnRow must hold only for a follower that has committed the sampled view")
	}
	for name, change := range map[string]func(*api.Status){
		"voter of an earlier view": func(status *api.Status) { status.CommitIndex-- },
		"voter of another leader":  func(status *api.Status) { status.Leader = "n2" },
		"voter of another cluster": func(status *api.Status) { status.ClusterID = "d" },
		"process without a row":    func(status *api.Status) { status.Members = nil },
	} {
		status := standIn
		change(&status)
		expectVerdict(t, name, CheckServingProcess(previous, previous, status), "served a read")
	}
}
