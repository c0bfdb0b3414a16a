package scheduler

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quorate/internal/harness/require"
)

const testTimeout = time.Minute

func connectPair(t *testing.T) (server *Conn, client net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	server, err = Accept(listener, nil)
	require.NoError(t, err)
	t.Cleanup(func() {
		client.Close()
		server.Close()
	})
	return server, client
}

func startTask(function func() error) <-chan error {
	result := make(chan error, 1)
	go Run(PriorityClient, func() { result <- function() })
	return result
}

func startGoroutine(function func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- function() }()
	return result
}

var starters = map[string]func(func() error) <-chan error{"task": startTask, "goroutine": startGoroutine}

func expectResult(t *testing.T, result <-chan error, expected error) {
	t.Helper()
	select {
	case actual := <-result:
		if !errors.Is(actual, expected) {
			t.Fatalf("result = %v, expected %v", actual, expected)
		}
	case <-time.After(testTimeout):
		t.Fatalf("no result after %v, expected %v", testTimeout, expected)
	}
}

func TestEchoBeyondTheSocketBuffersArrivesWhole(t *testing.T) {
	expected := make([]byte, 24<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	for name, start := range starters {
		server, client := connectPair(t)
		echo := start(func() error {
			received, err := io.ReadAll(server)
			if err == nil {
				_, err = server.Write(received)
			}
			return errors.Join(err, server.CloseWrite())
		})
		_, err := client.Write(expected)
		require.NoError(t, errors.Join(err, client.(*net.TCPConn).CloseWrite()))
		if actual, err := io.ReadAll(client); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("%s: received %d bytes with error %v, expected the %d that were sent", name, len(actual), err, len(expected))
		}
		expectResult(t, echo, nil)
	}
}

func TestWaitingReadEndsOnDeadlineCloseAndEndOfStream(t *testing.T) {
	for _, start := range starters {
		for expected, interrupt := range map[error]func(server *Conn, client net.Conn) error{
			os.ErrDeadlineExceeded: func(server *Conn, _ net.Conn) error { return server.SetReadDeadline(time.Now().Add(time.Millisecond)) },
			net.ErrClosed:          func(server *Conn, _ net.Conn) error { return server.Close() },
			io.EOF:                 func(_ *Conn, client net.Conn) error { return client.Close() },
		} {
			server, client := connectPair(t)
			require.NoError(t, server.SetReadDeadline(time.Now().Add(time.Hour)))
			result := start(func() error {
				_, err := server.Read(make([]byte, 1))
				return err
			})
			require.WaitUntil(t, testTimeout, "the read waits", func() bool { return server.input.signal.waiter.Load() != nil })
			require.NoError(t, interrupt(server, client))
			expectResult(t, result, expected)
		}
	}
}

func TestWriteToAClientThatDoesNotReadEndsAtItsDeadline(t *testing.T) {
	server, _ := connectPair(t)
	require.NoError(t, server.SetWriteDeadline(time.Now().Add(50*time.Millisecond)))
	expectResult(t, startTask(func() error {
		_, err := server.Write(make([]byte, 64<<20))
		return err
	}), os.ErrDeadlineExceeded)
}

func TestCancellationEndsAWait(t *testing.T) {
	for _, start := range starters {
		for _, wait := range []func(context.Context) error{new(Event).Wait, new(Signal).Wait} {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
			expectResult(t, start(func() error { return wait(WrapContext(ctx)) }), context.DeadlineExceeded)
			cancel()
		}
	}
}

// Pauses let the workers poll, sleep and retire between the notifications, none of which may be lost.
func TestSignalsBetweenTasksAndGoroutinesAreNeverLost(t *testing.T) {
	const pairCount, exchangeCount = 16, 2000
	var results []<-chan error
	for pair := range pairCount {
		var request, response Signal
		startPartner, random := []func(func() error) <-chan error{startTask, startGoroutine}[pair%2], rand.New(rand.NewPCG(1, uint64(pair)))
		results = append(results, startTask(func() (err error) {
			for count := 0; count < exchangeCount && err == nil; count++ {
				err = request.Wait(t.Context())
				response.Notify()
			}
			return err
		}), startPartner(func() (err error) {
			for count := 0; count < exchangeCount && err == nil; count++ {
				if random.IntN(100) == 0 {
					time.Sleep(time.Duration(random.IntN(3000)) * time.Microsecond)
				}
				request.Notify()
				err = response.Wait(t.Context())
			}
			return err
		}))
	}
	for _, result := range results {
		expectResult(t, result, nil)
	}
}

func TestTasksThatBlockOrComputeDoNotStopTheOthers(t *testing.T) {
	var startedCount atomic.Int32
	var isFinished atomic.Bool
	var mutex sync.RWMutex
	mutex.Lock()
	defer mutex.Unlock()
	defer isFinished.Store(true)
	count := getPool().maxWorkerCount + 1
	for range count {
		go Run(PriorityClient, func() {
			startedCount.Add(1)
			mutex.RLock()
		})
		go Run(PriorityClient, func() {
			for startedCount.Add(1); !isFinished.Load(); {
			}
		})
	}
	require.WaitUntil(t, testTimeout, "every task has started", func() bool { return startedCount.Load() == 2*count })
	server, client := connectPair(t)
	require.NoError(t, client.Close())
	expectResult(t, startTask(func() error {
		_, err := server.Read(make([]byte, 1))
		return err
	}), io.EOF)
}

func TestSilentClientsHoldNoHandshakePermit(t *testing.T) {
	var startedCount atomic.Int32
	for range processorCount + 1 {
		server, _ := connectPair(t)
		startGoroutine(func() error {
			return server.RunHandshake(func() error {
				startedCount.Add(1)
				_, err := server.Read(make([]byte, 1))
				return err
			})
		})
	}
	require.WaitUntil(t, testTimeout, "every handshake has started", func() bool { return int(startedCount.Load()) > processorCount })
}

func TestIdlePoolShrinksToOneSleepingWorker(t *testing.T) {
	p := getPool()
	for range p.maxWorkerCount {
		p.startWorker()
	}
	require.WaitUntil(t, testTimeout, "one worker sleeps", func() bool { return p.workerCount.Load() == 1 && p.sleepingCount.Load() == 1 })
}

// BenchmarkSuspension measures two waits, each with its notification.
func BenchmarkSuspension(b *testing.B) {
	var request, response Signal
	go Run(PriorityClient, func() {
		for request.Wait(b.Context()) == nil {
			response.Notify()
		}
	})
	Run(PriorityClient, func() {
		for range b.N {
			request.Notify()
			_ = response.Wait(context.Background())
		}
	})
}

func TestWaitForAHandshakePermitEndsAtTheDeadline(t *testing.T) {
	for range processorCount {
		permit := handshakeLimiter.StartHandshake(0)
		t.Cleanup(permit.Finish)
		permit.Acquire(time.After(0))
	}
	server, _ := connectPair(t)
	require.NoError(t, server.SetDeadline(time.Now().Add(10*time.Millisecond)))
	expectResult(t, startGoroutine(func() error { return server.RunHandshake(func() error { return nil }) }), os.ErrDeadlineExceeded)
}
