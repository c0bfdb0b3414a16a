package hrana

import (
	"context"
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"quorate/internal/harness/require"
)

func TestBeginIsRefusedOnceTheListenerMayClose(t *testing.T) {
	server, node := newTestServer()
	if !server.RefuseResidentStreams() {
		t.Fatal("RefuseResidentStreams = false without a stream")
	}
	response, baton := sendPipeline(t, server, "", formatStatement("BEGIN"), formatStatement("DELETE FROM t"))
	if !strings.Contains(response, "shutting down") || baton != "" || node.writeCount > 0 {
		t.Errorf("response %s after %d writes, expected a refusal without a baton", response, node.writeCount)
	}
	expectNoResources(t, server, node)
}

// relayingNode passes each relayed call to owner, and then calls afterCall.
type relayingNode struct {
	fakeNode
	owner     *Server
	afterCall func()
}

func (*relayingNode) Incarnation() string { return "other" }

func (n *relayingNode) RelayCall(ctx context.Context, _ string, request, response any) error {
	encoded, err := json.Marshal(request)
	if err != nil || ctx.Err() != nil {
		return context.Canceled
	}
	answer, err := n.owner.serveRelayedCall(ctx, encoded)
	*response.(*relayedResponse) = answer.(relayedResponse)
	n.afterCall()
	return err
}

type fakeSocket struct{ isClosed bool }

func (s *fakeSocket) HasPeerClosed() bool { return s.isClosed }

func TestRelayClosesTheStreamOfAClientThatHasLeft(t *testing.T) {
	for _, trigger := range []string{"none", "socket", "context"} {
		for _, isCursor := range []bool{false, true} {
			owner, node := newTestServer()
			_, baton := sendPipeline(t, owner, "", formatStatement("BEGIN"))
			ctx, cancel := context.WithCancel(t.Context())
			socket := &fakeSocket{}
			relay := &relayingNode{owner: owner, afterCall: func() {
				if socket.isClosed = trigger == "socket"; trigger == "context" {
					cancel()
				}
			}}
			call := newCall(formatPipeline(baton, formatStatement("SELECT 1")))
			if call.IsCursor, call.Socket = isCursor, socket; isCursor {
				call.Body = []byte(`{"baton":"` + baton + `","batch":{"steps":[{"stmt":{"sql":"SELECT 1"}}]}}`)
			}
			_, err := NewServer(relay, relay, nil).Serve(ctx, call, nil, nil)
			require.NoError(t, err)
			if isOpen := node.openCount.Load() > 0; isOpen != (trigger == "none") {
				t.Errorf("trigger %s, isCursor %t: isOpen = %t", trigger, isCursor, isOpen)
			}
			cancel()
			owner.Close()
		}
	}
}

func TestClientThatLostAnAnswerClosesItsStreamWithTheUsedBaton(t *testing.T) {
	const closeRequest = `{"type":"close"}`
	owner, node := newTestServer()
	relay := &relayingNode{owner: owner, afterCall: func() {}}
	for _, server := range []*Server{owner, NewServer(relay, relay, nil)} {
		_, usedBaton := sendPipeline(t, owner, "", formatStatement("BEGIN"))
		sendPipeline(t, owner, usedBaton, formatStatement("SELECT 1"))
		foreignCall := newCall(formatPipeline(usedBaton, closeRequest))
		foreignCall.User.Name = "other"
		calls := []*Call{foreignCall, newCall(formatPipeline(usedBaton, formatStatement("COMMIT"), closeRequest)), newCall(formatPipeline(usedBaton, closeRequest))}
		for index, call := range calls {
			_, err := server.Serve(t.Context(), call, nil, nil)
			require.ErrorIs(t, err, errStreamExpired)
			if isOpen := node.openCount.Load() > 0; isOpen != (index < len(calls)-1) {
				t.Errorf("isOpen = %t after %s", isOpen, call.Body)
			}
		}
	}
	expectNoResources(t, owner, node)
}

func TestClientThatLeavesWithoutReadingItsAnswerEndsItsTransaction(t *testing.T) {
	server, node := newTestServer()
	defer server.Close()
	_, baton := sendPipeline(t, server, "", formatStatement("BEGIN"))
	call, socket := newCall(formatPipeline(baton, formatStatement("SELECT 1"))), &fakeSocket{}
	call.Socket = socket
	_, err := server.Serve(t.Context(), call, nil, nil)
	require.NoError(t, err)
	var violation error
	if socket.isClosed = true; node.openCount.Load() > 0 {
		violation = errors.New("the transaction stays open until its idle timeout")
	}
	require.KnownBug(t, "core-20", violation)
}

// callbackSocket runs within a call, before its stream is stored.
type callbackSocket func()

func (s callbackSocket) HasPeerClosed() bool { s(); return false }

func TestCloseDuringACallEndsTheStreamAfterIt(t *testing.T) {
	server, node := newTestServer()
	_, baton := sendPipeline(t, server, "", formatStatement("BEGIN"))
	call := newCall(formatPipeline(baton, formatStatement("SELECT 1")))
	call.Socket = callbackSocket(func() {
		_, err := server.Serve(t.Context(), newCall(formatPipeline(baton, `{"type":"close"}`)), nil, nil)
		require.ErrorIs(t, err, errStreamExpired)
	})
	_, err := server.Serve(t.Context(), call, nil, nil)
	require.NoError(t, err)
	expectNoResources(t, server, node)
}
