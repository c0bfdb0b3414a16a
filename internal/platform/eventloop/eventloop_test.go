package eventloop

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quorate/internal/platform/descriptor"
	"quorate/internal/platform/scheduling"
)

const testTimeout = time.Minute

func TestMain(m *testing.M) {
	descriptor.ClientConnectionCount.Add(minConnectionCount)
	os.Exit(m.Run())
}

func connectPair(t *testing.T) (server *Conn, client net.Conn) {
	t.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, dialError := net.Dial("tcp", listener.Addr().String())
	socket, acceptError := listener.AcceptTCP()
	if err := errors.Join(dialError, acceptError, client.SetDeadline(time.Now().Add(testTimeout))); err != nil {
		t.Fatal(err)
	}
	server = NewConn(socket)
	t.Cleanup(func() { server.Close(); client.Close() })
	return server, client
}

func waitForNewEvent(ctx context.Context) error {
	var event scheduling.Event
	event.Initialize()
	go event.Set()
	return event.Wait(ctx)
}

// serveAttached runs serve on a goroutine that has just attached, and delivers its result.
func serveAttached(server *Conn, serve func() error) <-chan error {
	result, attached := make(chan error, 1), make(chan struct{})
	go func() {
		defer server.Detach()
		for server.task == nil {
			_ = waitForNewEvent(server.Context())
		}
		close(attached)
		result <- serve()
	}()
	<-attached
	return result
}

func expectResult(t *testing.T, result <-chan error, expected error) {
	t.Helper()
	select {
	case actual := <-result:
		if !errors.Is(actual, expected) {
			t.Errorf("result is %v, expected %v", actual, expected)
		}
	case <-time.After(testTimeout):
		t.Errorf("no result, expected %v", expected)
	}
}

func TestStreamIsIntactAcrossAttachmentsAndDetachments(t *testing.T) {
	var clients sync.WaitGroup
	var attachedReadCount atomic.Int64
	for seed := range uint8(16) {
		server, client := connectPair(t)
		result := serveAttached(server, func() error {
			buffer, random := make([]byte, 1000), rand.New(rand.NewPCG(uint64(seed), 0))
			for {
				count, err := server.Read(buffer)
				if server.task != nil {
					attachedReadCount.Add(1)
				}
				if random.IntN(100) == 0 {
					server.Detach()
				}
				if err = errors.Join(err, waitForNewEvent(server.Context())); err == nil {
					_, err = server.Write(buffer[:count])
				}
				if err != nil {
					return err
				}
			}
		})
		clients.Go(func() {
			source := rand.NewChaCha8([32]byte{seed})
			for round := range 200 {
				expected := make([]byte, []int{1, 999, 1000, 1001, 3000}[round%5])
				actual := make([]byte, len(expected))
				_, _ = source.Read(expected)
				_, writeError := client.Write(expected)
				if _, err := io.ReadFull(client, actual); err != nil || !bytes.Equal(actual, expected) {
					t.Errorf("seed %d, round %d: the echo differs; errors: %v, %v", seed, round, writeError, err)
					break
				}
			}
			client.Close()
			expectResult(t, result, io.EOF)
		})
	}
	if clients.Wait(); attachedReadCount.Load() == 0 {
		t.Error("no read ran on a loop")
	}
}

func TestConnectionLeavesItsLoopWhileProcessorsAreLimited(t *testing.T) {
	server, client := connectPair(t)
	defer isLimited.Store(false)
	result := serveAttached(server, func() error {
		isLimited.Store(true)
		for range 2 * maxAttachDelay {
			if err := waitForNewEvent(server.Context()); err != nil || server.task != nil {
				return errors.Join(err, errors.New("the connection is attached"))
			}
		}
		_, err := server.Read(make([]byte, 1))
		return err
	})
	if _, err := client.Write([]byte{1}); err != nil {
		t.Fatal(err)
	}
	expectResult(t, result, nil)
}

func TestAttachedReadEndsOnDeadlineCloseAndEndOfStream(t *testing.T) {
	for expected, interrupt := range map[error]func(*Conn, net.Conn) error{
		os.ErrDeadlineExceeded: func(server *Conn, _ net.Conn) error { return server.SetReadDeadline(time.Now()) },
		net.ErrClosed:          func(server *Conn, _ net.Conn) error { return server.Close() },
		io.EOF:                 func(_ *Conn, client net.Conn) error { return client.Close() },
	} {
		for delay := range 20 {
			server, client := connectPair(t)
			result := serveAttached(server, func() error {
				_, err := server.Read(make([]byte, 1))
				return err
			})
			time.Sleep(time.Duration(delay) * 10 * time.Microsecond) // Varies the interleaving.
			if err := interrupt(server, client); err != nil {
				t.Fatal(err)
			}
			expectResult(t, result, expected)
		}
	}
}

func TestWriteBeyondSocketBufferArrivesWhole(t *testing.T) {
	server, client := connectPair(t)
	expected := make([]byte, 16<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	result := serveAttached(server, func() error {
		_, err := server.Write(expected)
		return errors.Join(err, server.CloseWrite())
	})
	if actual, err := io.ReadAll(client); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("received %d bytes with error %v, expected the %d bytes written", len(actual), err, len(expected))
	}
	expectResult(t, result, nil)
}

func TestCanceledContextEndsAttachedWait(t *testing.T) {
	server, _ := connectPair(t)
	ctx, cancel := context.WithCancel(server.Context())
	var event scheduling.Event
	event.Initialize()
	result := serveAttached(server, func() error { return event.Wait(ctx) })
	cancel()
	expectResult(t, result, context.Canceled)
}

func TestBlockedTasksDoNotStopTheirLoops(t *testing.T) {
	unblocked := make(chan struct{})
	var results []<-chan error
	for range 2 * runtime.GOMAXPROCS(0) { // Each loop must attach a task after another one has blocked.
		server, _ := connectPair(t)
		results = append(results, serveAttached(server, func() error {
			<-unblocked
			return waitForNewEvent(server.Context())
		}))
	}
	close(unblocked)
	for _, result := range results {
		expectResult(t, result, nil)
	}
}

func TestDetachedContextNeverAttaches(t *testing.T) {
	server, _ := connectPair(t)
	ctx := scheduling.Detach(server.Context())
	for range 2 * maxAttachDelay {
		if err := waitForNewEvent(ctx); err != nil || server.task != nil {
			t.Fatalf("wait returned %v with task %v, expected neither", err, server.task)
		}
	}
}
