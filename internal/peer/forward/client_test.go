package forward

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"reflect"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
)

func TestConcurrentCallsReceiveTheirOwnResults(t *testing.T) {
	f := newFixture(t)
	var callers sync.WaitGroup
	for caller := range 32 {
		callers.Go(func() {
			for round := range 60 {
				expected := bytes.Repeat([]byte{byte(caller), byte(round)}, 1<<(round%18))
				var results query.Collector
				logIndex, err := f.Execute(t.Context(), newRequest("echo", query.NewBlob(expected)), &results)
				if err != nil || logIndex != fakeLogIndex || !bytes.Equal(results.Results[0].Rows[0][0].Bytes(), expected) {
					t.Errorf("caller %d, round %d: log index %d, error %v or a wrong row", caller, round, logIndex, err)
				}
			}
		})
	}
	callers.Wait()
}

func TestErrorsDescriptionsAndJSONArriveUnchanged(t *testing.T) {
	f := newFixture(t)
	for _, err := range []error{executeSQL(t.Context(), f, sqlFail), f.Call(t.Context(), sqlFail, nil, nil)} {
		if !reflect.DeepEqual(err, errFake) {
			t.Errorf("error %#v, expected %#v", err, errFake)
		}
	}
	expected, _ := f.database.Describe(t.Context(), &query.Statement{SQL: "SELECT 1"})
	if actual, err := f.Describe(t.Context(), &query.Statement{SQL: "SELECT 1"}); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("description %+v with error %v, expected %+v", actual, err, expected)
	}
	var response map[string]int
	if err := f.Call(t.Context(), "resize", 7, &response); err != nil || response["resize"] != 7 {
		t.Errorf("response %v with error %v, expected resize: 7", response, err)
	}
}

func TestCallsInFlightFailWithExactClasses(t *testing.T) {
	for name, interrupt := range map[string]func(*fixture){"broken": (*fixture).breakConnections, "closed": (*fixture).Close} {
		t.Run(name, func(t *testing.T) {
			runWithSimulatedClock(t, func(t *testing.T) {
				f, ctx := newFixture(t), t.Context()
				running, committing, idle := f.beginTransaction(t), f.beginTransaction(t), f.beginTransaction(t)
				read := startCall(func() error { return f.Query(ctx, newRequest(sqlBlock), nil) })
				write := startCall(func() error { return executeSQL(ctx, f, sqlBlock) })
				statement := startCall(func() error { return running.Run(ctx, &query.Statement{SQL: sqlBlock}, nil) })
				commit := startCall(func() error { return committing.Commit(ctx, sqlBlock) })
				synctest.Wait()
				interrupt(f)
				synctest.Wait()

				expectClass(t, "read", <-read, query.ClassUnavailable)
				expectClass(t, "sent write", <-write, query.ClassOutcomeUnknown)
				expectClass(t, "statement", <-statement, query.ClassUnavailable)
				expectClass(t, "sent commit", <-commit, query.ClassOutcomeUnknown)
				expectClass(t, "unsent commit", idle.Commit(ctx, ""), query.ClassUnavailable)
				expectCount(t, "rollbackCount", &f.database.rollbackCount, 2)
				expectCount(t, "runningCount", &f.database.runningCount, 0)
				if err := executeSQL(ctx, f, "echo"); name == "closed" {
					expectClass(t, "write after Close", err, query.ClassUnavailable)
				} else if err != nil {
					t.Errorf("write on a new connection: %v", err)
				}
			})
		})
	}
}

func TestWriteQueuedBehindStalledWriteIsUnavailable(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		unreadConn, _ := net.Pipe()
		client := NewClient(func(context.Context) (net.Conn, error) { return unreadConn, nil }, 1)
		stalled := startCall(func() error { return executeSQL(t.Context(), client, "first") })
		synctest.Wait()
		queued := startCall(func() error { return executeSQL(t.Context(), client, "second") })
		synctest.Wait()
		client.Close()
		expectClass(t, "stalled write", <-stalled, query.ClassOutcomeUnknown)
		expectClass(t, "queued write", <-queued, query.ClassUnavailable)
	})
}

func TestFailedDialIsUnavailable(t *testing.T) {
	client := NewClient(func(context.Context) (net.Conn, error) { return nil, syscall.ECONNREFUSED }, 1)
	defer client.Close()
	expectClass(t, "write", executeSQL(t.Context(), client, "echo"), query.ClassUnavailable)
}

func TestDeadlineCancelsTheCallOnTheLeader(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		f := newFixture(t)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		write := startCall(func() error { return executeSQL(ctx, f, sqlRollBack) })
		committed := startCall(func() error { return executeSQL(ctx, f, sqlIgnoreCancel) })
		unanswered := startCall(func() error { return executeSQL(ctx, f, sqlHang) })
		expectClass(t, "read", f.Query(ctx, newRequest(sqlBlock), nil), query.ClassCanceled)
		expectClass(t, "write that the leader rolled back", <-write, query.ClassCanceled)
		if err := <-committed; err != nil {
			t.Errorf("write that committed despite the timeout: %v", err)
		}
		expectClass(t, "write without an answer", <-unanswered, query.ClassOutcomeUnknown)
		f.database.released <- struct{}{}
		expectClass(t, "unsent write", executeSQL(ctx, f, sqlHang), query.ClassCanceled)
		synctest.Wait()
		expectCount(t, "runningCount", &f.database.runningCount, 0)
		if err := executeSQL(t.Context(), f, sqlStream); err != nil {
			t.Errorf("call on a worker whose previous call was canceled: %v", err)
		}
	})
}

func TestSlowConsumerHoldsOneWindowAndBlocksNobody(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		f, resumed, rowCount := newFixture(t), make(chan struct{}), int64(0)
		slowRead := startCall(func() error {
			return f.Query(t.Context(), newRequest(sqlStream), rowHandler(func(row []query.Value) error {
				<-resumed
				if row[0].Integer() != rowCount {
					t.Errorf("row %d arrived at index %d", row[0].Integer(), rowCount)
				}
				rowCount++
				return nil
			}))
		})
		synctest.Wait()
		if actual, limit := f.database.streamedRowCount.Load()*streamRowBytes, int64(windowBytes+3*chunkBytes); actual > limit {
			t.Errorf("leader produced %d bytes for a stalled consumer, expected at most %d", actual, limit)
		}
		otherErr := executeSQL(t.Context(), f, sqlStream)
		close(resumed)
		if err := errors.Join(otherErr, <-slowRead); err != nil || rowCount != streamRowCount {
			t.Errorf("%d rows with error %v, expected %d", rowCount, err, streamRowCount)
		}
	})
}

func TestResultWriterErrorStopsTheStream(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		f := newFixture(t)
		if err := f.Query(t.Context(), newRequest(sqlStream), rowHandler(failRow)); !errors.Is(err, syscall.EPIPE) {
			t.Errorf("error %v, expected EPIPE", err)
		}
		synctest.Wait()
		expectCount(t, "runningCount", &f.database.runningCount, 0)
	})
}

func failRow([]query.Value) error { return syscall.EPIPE }

func TestRequestsBeyondLimitsAreRefused(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		f := newFixture(t)
		oversized := newRequest("echo", query.NewBlob(make([]byte, query.MaxEncodedRequestBytes)))
		expectClass(t, "oversized request", f.Query(t.Context(), oversized, nil), query.ClassLimit)
		for range maxActiveCalls {
			startCall(func() error { return executeSQL(t.Context(), f, sqlBlock) })
		}
		synctest.Wait()
		expectClass(t, "excess request", executeSQL(t.Context(), f, "echo"), query.ClassOverloaded)
	})
}

func FuzzServe(f *testing.F) {
	seed := appendFrame(nil, frameHeader{frameBegin, 1}, []byte{0, 0})
	seed = appendFrame(seed, frameHeader{frameQuery, 2}, query.AppendRequest(nil, newRequest("echo", query.NewInteger(1))))
	seed = appendFrame(seed, frameHeader{frameCredit, 2}, []byte{9})
	seed = appendFrame(seed, frameHeader{frameCall, 3}, codec.AppendString(codec.AppendString(nil, "echo"), "1"))
	f.Add(appendFrame(seed, frameHeader{frameCommit, 4}, []byte{1}))
	f.Fuzz(func(t *testing.T, frames []byte) {
		database := &fakeDatabase{released: make(chan struct{})}
		close(database.released)
		clientConn, serverConn := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, clientConn) }()
		go func() {
			_, _ = clientConn.Write(frames)
			clientConn.Close()
		}()
		_ = Serve(t.Context(), serverConn, database, echoCall)
		expectCount(t, "beginCount", &database.beginCount, database.commitCount.Load()+database.rollbackCount.Load())
	})
}
