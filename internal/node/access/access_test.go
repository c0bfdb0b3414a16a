package access

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"quorate/api"
	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/security/audit"
	"quorate/internal/service"
)

var errDuplicate = query.NewError(query.ClassSQL, "the value 'confidential' exists")

// fakeNode fails each statement that names the table duplicate. It is also its own transaction.
type fakeNode struct {
	service.Node
	commitError error
	received    []query.Statement
}

func (n *fakeNode) Run(_ context.Context, statement *query.Statement, results query.ResultWriter) error {
	n.received = append(n.received, *statement)
	if strings.Contains(statement.SQL, "duplicate") {
		return results.EndStatement(query.Outcome{Error: errDuplicate})
	}
	return results.EndStatement(query.Outcome{})
}

func (n *fakeNode) Execute(ctx context.Context, request *query.Request, results query.ResultWriter) (_ uint64, err error) {
	for index := 0; index < len(request.Statements) && err == nil; index++ {
		err = n.Run(ctx, &request.Statements[index], results)
	}
	return 1, err
}

func (n *fakeNode) Begin(context.Context, service.TransactionOptions) (service.Transaction, error) {
	return n, nil
}
func (n *fakeNode) Commit(context.Context, string) error          { return n.commitError }
func (*fakeNode) Rollback()                                       {}
func (*fakeNode) PutUser(context.Context, api.User, string) error { return errDuplicate }

type fixture struct {
	*Node
	inner *fakeNode
	log   bytes.Buffer
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{inner: &fakeNode{}}
	auditLog, err := audit.Open(audit.Options{DataDirectory: t.TempDir(), Handler: slog.NewJSONHandler(&f.log, nil)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, auditLog.Close()) })
	f.Node = &Node{Node: f.inner, Audit: auditLog}
	return f
}

func newClientContext(t *testing.T, role api.Role) context.Context {
	return service.WithClient(t.Context(), &service.Client{User: "clerk", Role: role})
}

func (f *fixture) executeStatements(t *testing.T, role api.Role, isAtomic bool, texts ...string) {
	request := query.Request{Atomic: isAtomic}
	for _, sql := range texts {
		request.Statements = append(request.Statements, query.Statement{SQL: sql})
	}
	_, err := f.Execute(newClientContext(t, role), &request, &query.Collector{})
	require.NoError(t, err)
}

// expectRecords consumes the audit log. Each element of expected is the event, outcome and SQL of a record.
func (f *fixture) expectRecords(t *testing.T, expected ...string) {
	t.Helper()
	var actual []string
	for decoder := json.NewDecoder(&f.log); decoder.More(); {
		var record struct{ Event, Outcome, SQL string }
		require.NoError(t, decoder.Decode(&record))
		if record.Outcome != "" {
			actual = append(actual, fmt.Sprintf("%s %s: %s", record.Event, record.Outcome, record.SQL))
		}
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("audit records = %q, expected %q", actual, expected)
	}
}

func TestRoleDecidesWhetherSchemaChangesAreDenied(t *testing.T) {
	for role, expectedEvent := range map[api.Role]string{api.RoleRead: "denied", api.RoleDML: "denied", api.RoleWrite: "schema", "": "schema"} {
		f := newFixture(t)
		f.executeStatements(t, role, false, "ANALYZE", "DROP TABLE t")
		opened, err := f.Begin(t.Context(), service.TransactionOptions{})
		require.NoError(t, err)
		require.NoError(t, opened.Run(newClientContext(t, role), &query.Statement{SQL: "REINDEX"}, &query.Collector{}))
		for _, statement := range f.inner.received {
			if statement.DeniesSchemaChange != (expectedEvent == "denied") {
				t.Errorf("role %q: DeniesSchemaChange of %q = %t", role, statement.SQL, statement.DeniesSchemaChange)
			}
		}
		f.expectRecords(t, expectedEvent+" ok: DROP TABLE t")
	}
}

func TestEachSchemaChangeOfRequestIsRecordedWithItsOutcome(t *testing.T) {
	f := newFixture(t)
	texts := []string{"SELECT 'DROP TABLE a'; /* ; */ CREATE VIEW v AS SELECT 'confidential';", "DROP TABLE duplicate"}
	f.executeStatements(t, api.RoleWrite, false, texts...)
	f.expectRecords(t, "schema ok: CREATE VIEW v AS SELECT ?", "schema sql: DROP TABLE duplicate")
	f.LogsLiterals = true
	f.executeStatements(t, api.RoleWrite, true, texts...)
	f.expectRecords(t, "schema sql: CREATE VIEW v AS SELECT 'confidential'", "schema sql: DROP TABLE duplicate")
}

func TestSchemaChangeOfTransactionIsRecordedWhenItsOutcomeIsKnown(t *testing.T) {
	for outcome, commitError := range map[string]error{"ok": nil, "rolled_back": nil, "conflict": query.ErrSchemaChanged} {
		f, ctx := newFixture(t), newClientContext(t, api.RoleWrite)
		f.inner.commitError = commitError
		opened, err := f.Begin(ctx, service.TransactionOptions{})
		require.NoError(t, err)
		for _, sql := range []string{"DROP TABLE t", "DROP TABLE duplicate"} {
			require.NoError(t, opened.Run(ctx, &query.Statement{SQL: sql}, &query.Collector{}))
		}
		f.expectRecords(t, "schema sql: DROP TABLE duplicate")
		if outcome != "rolled_back" {
			require.ErrorIs(t, opened.Commit(ctx, ""), commitError)
		}
		opened.Rollback()
		f.expectRecords(t, "schema "+outcome+": DROP TABLE t")
	}
}

func TestUserChangeIsRecordedWithoutPasswordOrErrorText(t *testing.T) {
	f := newFixture(t)
	require.ErrorIs(t, f.PutUser(t.Context(), api.User{Name: "clerk"}, "confidential"), errDuplicate)
	if strings.Contains(f.log.String(), "confidential") {
		t.Errorf("the audit log holds a password or an error text: %s", &f.log)
	}
	f.expectRecords(t, "user sql: ")
}

// crashingTransaction panics in Commit, because the embedded interface is nil.
type crashingTransaction struct{ service.Transaction }

func (crashingTransaction) Run(context.Context, *query.Statement, query.ResultWriter) error {
	return nil
}

func TestOperationIsRecordedEvenIfTheNodeCrashesDuringIt(t *testing.T) {
	ctx, drop := newClientContext(t, api.RoleAdmin), query.Statement{SQL: "DROP TABLE t"}
	for index, operation := range []func(*Node) error{
		func(n *Node) error { return n.PutUser(ctx, api.User{}, "") },
		func(n *Node) error { return n.DeleteUser(ctx, "") },
		func(n *Node) error { return n.ChangeMembers(ctx, api.MemberChange{}) },
		func(n *Node) error { return n.TransferLeadership(ctx, "") },
		func(n *Node) error { return n.CancelJob(ctx, "") },
		func(n *Node) error { return n.CancelQuery(ctx, "") },
		func(n *Node) error { _, err := n.Restore(ctx, nil, true); return err },
		func(n *Node) error {
			_, err := n.Execute(ctx, &query.Request{Statements: []query.Statement{drop}}, nil)
			return err
		},
		func(n *Node) error {
			opened := &transaction{Transaction: crashingTransaction{}, node: n}
			require.NoError(t, opened.Run(ctx, &drop, nil))
			return opened.Commit(ctx, "")
		},
	} {
		f := newFixture(t)
		f.Node.Node = nil // Every call of the node panics.
		func() {
			defer func() { _ = recover() }()
			t.Errorf("operation %d returned %v, expected a panic", index, operation(f.Node))
		}()
		if !strings.Contains(f.log.String(), `"user":"clerk"`) {
			t.Errorf("operation %d left no audit record", index)
		}
	}
}
