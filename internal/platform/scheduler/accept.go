package scheduler

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxAcceptorCount goroutines accept at once. A connection takes one about 90 µs, most of it after the system
	// call, and all clients of a failed node arrive together.
	maxAcceptorCount = 4
	acceptRetryDelay = 50 * time.Millisecond
)

// AcceptConnections calls start for each connection of listener, which must listen on TCP, and returns the error of
// the closed listener. It passes other errors to reportError and continues. Both functions are called concurrently.
// The connections count in openCount, which may be nil.
func AcceptConnections(listener net.Listener, openCount *atomic.Int64, start func(*Conn), reportError func(error)) error {
	var acceptors sync.WaitGroup
	closeErrors := make([]error, min(maxAcceptorCount, processorCount))
	for index := range closeErrors {
		acceptors.Go(func() {
			for closeErrors[index] == nil {
				switch conn, err := Accept(listener, openCount); {
				case err == nil:
					start(conn)
				case errors.Is(err, net.ErrClosed):
					closeErrors[index] = err
				default:
					reportError(err)
					time.Sleep(acceptRetryDelay)
				}
			}
		})
	}
	acceptors.Wait()
	return closeErrors[0]
}
