package forward

import (
	"bufio"
	"net"
	"time"
)

// A call may run for any time, and one stream can fail while Raft's connections work. Each end therefore
// sends heartbeats, and closes a stream on which no byte has arrived for readTimeout.
const (
	heartbeatInterval = 500 * time.Millisecond
	readTimeout       = 3 * time.Second
)

// scheduleHeartbeat sends a heartbeat after each heartbeatInterval until w is closed.
func (w *frameWriter) scheduleHeartbeat() {
	time.AfterFunc(heartbeatInterval, func() {
		w.mutex.Lock()
		if _, err := w.enqueueAndUnlock(frameHeader{kind: frameHeartbeat}, nil); err == nil {
			w.scheduleHeartbeat()
		}
	})
}

// timeoutReader applies readTimeout to each read, so a large frame may take longer.
type timeoutReader struct{ conn net.Conn }

func newStreamReader(conn net.Conn) *bufio.Reader {
	return bufio.NewReaderSize(timeoutReader{conn}, ioBufferBytes)
}

func (r timeoutReader) Read(destination []byte) (int, error) {
	_ = r.conn.SetReadDeadline(time.Now().Add(readTimeout)) // It fails only on a closed stream, which Read reports.
	return r.conn.Read(destination)
}
