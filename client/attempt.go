package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"sync/atomic"
	"time"

	"quorate/api"
)

const (
	leaderHeader      = "X-Quorate-Leader"
	maxErrorBodyBytes = 64 << 10
)

// call is one logical request, which may take several attempts.
type call struct {
	method, path   string
	body           []byte    // A JSON document, or nil.
	stream         io.Reader // Replaces body.
	idempotencyKey string
	// hasGeneratedKey says that no earlier call had idempotencyKey. See keySource.reviewFirstRefusal.
	hasGeneratedKey, hasRenewedMark bool
	handleGeneratedKey              func(idempotencyKey string) // May be nil.
	// retrySinceIndex, if positive, is a log index that precedes every attempt that may run.
	retrySinceIndex uint64
	// sentClusterID is the cluster ID of the last attempt, and markedClusterID that of the first with an unknown outcome.
	sentClusterID, markedClusterID string
	// isResumed marks a call that continues the retries of an earlier call, with its retrySinceIndex.
	isResumed    bool
	changesState bool
	// isLocal marks a call that any live node answers, so that waiting for a leader is pointless.
	isLocal bool
	// omitsClusterID lets a listed node answer although it is empty or has another cluster ID.
	omitsClusterID bool
	// isSpread marks a read that goes to the nodes in turn.
	isSpread bool
	// prefersFollower makes a spread call skip the turn of the leader.
	prefersFollower bool
	// isProbe marks a call whose response time is never that of a statement.
	isProbe bool
	// isCheapToResend lets an attempt leave a silent node after the adaptive timeout.
	isCheapToResend    bool
	silentAttemptCount atomic.Int32
	// node received the last attempt of Client.send.
	node *endpoint
	// isConsumed is set once data has moved from or to the caller, which rules out a retry.
	isConsumed atomic.Bool
	// readResponse consumes a response with status 200. An error that is not an *Error counts as a
	// broken connection.
	readResponse func(*http.Response) error
}

// sendWatchedRequest sends call once to node, and cancels it if node becomes silent.
func (c *Client) sendWatchedRequest(ctx context.Context, node *endpoint, call *call) *Error {
	attemptContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if !c.options.DisableRetries {
		watchdog := time.AfterFunc(node.getProbeDelay(0), func() { c.watchLiveness(attemptContext, node, call, cancel) })
		defer watchdog.Stop()
	}
	// The type of the error cannot prove that nothing was sent: net/http may send a request, lose
	// the connection, and then report the failure of its own second dial.
	var wasConnected atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { wasConnected.Store(true) }}
	err := c.exchangeMessages(httptrace.WithClientTrace(attemptContext, trace), node, call)
	if err == nil {
		return nil
	}
	if failure, found := errors.AsType[*Error](err); found {
		if failure.Class == ClassOutcomeUnknown && !call.changesState {
			failure.Class = ClassUnavailable
		}
		return failure
	}
	switch {
	case call.changesState && wasConnected.Load():
		return newError(ClassOutcomeUnknown, "outcome unknown: %s: %w", node.url, err)
	case ctx.Err() != nil:
		return newError(ClassCanceled, "%s: %w", node.url, ctx.Err())
	case errors.As(err, new(*tls.CertificateVerificationError)), errors.As(err, new(tls.RecordHeaderError)):
		return newError(ClassInvalid, "%s: %w", node.url, err)
	default:
		return newError(ClassUnavailable, "%s: %w", node.url, err)
	}
}

func (c *Client) exchangeMessages(ctx context.Context, node *endpoint, call *call) error {
	body, contentType := io.Reader(bytes.NewReader(call.body)), "application/json"
	if call.stream != nil {
		body, contentType = call.stream, "application/octet-stream"
	}
	request, err := http.NewRequestWithContext(ctx, call.method, node.url+call.path, body)
	if err != nil {
		return newError(ClassInvalid, "build request: %w", err)
	}
	request.Header.Set("Content-Type", contentType)
	if call.idempotencyKey != "" {
		request.Header.Set("Idempotency-Key", call.idempotencyKey)
		request.GetBody = nil // Otherwise this header makes net/http resend on its own.
	}
	if call.retrySinceIndex > 0 {
		request.Header.Set(api.RetrySinceHeader, strconv.FormatUint(call.retrySinceIndex, 10))
	}
	if c.options.Password != "" {
		request.SetBasicAuth(c.options.User, c.options.Password)
	}
	if known := c.cluster.Load(); known != nil && (!node.isListed || !call.omitsClusterID) {
		// Another cluster, also a recovered one, may hold the write without its key through a restore.
		if marked := call.markedClusterID; marked != "" && marked != known.id {
			return newError(ClassInvalid, "cluster %s, which received the write, has been replaced by cluster %s", marked, known.id)
		}
		call.sentClusterID = known.id
		request.Header.Set(api.ClusterIDHeader, known.id)
	}
	startTime := time.Now()
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	node.responseCount.Add(1)
	if response.Close && response.StatusCode == http.StatusOK {
		node.recordRequestToLeave()
	}
	// A slower response may be that of a long statement. Its probe has measured the node instead.
	if elapsed := time.Since(startTime); call.isProbe || elapsed < node.getProbeDelay(0) {
		node.recordResponseTime(elapsed)
	}
	if response.StatusCode != http.StatusOK {
		return readErrorResponse(response)
	}
	if !call.omitsClusterID {
		if err := c.recordClusterHeaders(response.Header); err != nil {
			return err
		}
	}
	if hint := response.Header.Get(leaderHeader); hint != "" && !c.options.DisableLeaderTracking {
		c.router.followLeader(node, hint)
	}
	return call.readResponse(response)
}

// readErrorResponse trusts only a node's own error document to say that a request was not
// executed. A proxy's 5xx status proves nothing.
func readErrorResponse(response *http.Response) error {
	body, err := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes))
	if err != nil {
		return fmt.Errorf("read response with status %s: %w", response.Status, err)
	}
	var document struct {
		Error errorDocument `json:"error_v2"`
		Code  string        `json:"code"` // Only in libSQL's protocol.
	}
	if json.Unmarshal(body, &document) == nil && document.Error.Class != "" {
		failure := document.Error.convertToError()
		failure.isStreamExpired = document.Code == "STREAM_EXPIRED"
		return failure
	}
	err = fmt.Errorf("unexpected status %s: %.200q", response.Status, bytes.TrimSpace(body))
	if response.StatusCode < http.StatusInternalServerError && response.StatusCode != http.StatusRequestTimeout {
		return newError(ClassInvalid, "%w", err)
	}
	return err
}

func discardBody(response *http.Response) error {
	_, err := io.Copy(io.Discard, response.Body)
	return err
}
