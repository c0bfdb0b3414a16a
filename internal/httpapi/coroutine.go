package httpapi

import (
	"iter"
	"net"

	"github.com/valyala/fasthttp"
)

// coroutine runs the data requests of one connection. The node pushes rows, but fasthttp pulls a
// streamed body after the handler has returned, so a request must be able to pause in mid-result.
// A coroutine switch bypasses the scheduler. The zero value is ready for use.
type coroutine struct {
	exchange *exchange
	next     func() (struct{}, bool)
	stop     func()
}

// resume runs current until it has a chunk to send or is complete.
func (c *coroutine) resume(current *exchange) {
	if c.next == nil {
		c.next, c.stop = iter.Pull(c.runExchanges)
	}
	c.exchange = current
	c.next()
	c.exchange = nil
}

func (c *coroutine) runExchanges(yield func(struct{}) bool) {
	for {
		c.exchange.run(yield)
		if !yield(struct{}{}) {
			return
		}
	}
}

// terminate makes a paused request fail, and returns once it has.
func (c *coroutine) terminate() {
	if c.stop != nil {
		c.stop()
	}
	*c = coroutine{}
}

func stopCoroutineOnClose(accepted net.Conn, state fasthttp.ConnState) {
	if state == fasthttp.StateClosed {
		closed := getConnection(accepted)
		closed.coroutine.terminate()
		closed.socket.Detach()
	}
}
