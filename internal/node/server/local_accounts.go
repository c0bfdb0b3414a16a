package server

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"quorate/internal/node"
	"quorate/internal/protocol/pgwire/wire"
	"quorate/internal/security"
	"quorate/internal/sql/sqlstate"
)

const (
	// A refused client has refusalTimeout to read the reason. Beyond maxRefusalCount at once, it gets none.
	refusalTimeout  = time.Second
	maxRefusalCount = 16
	sslRequest      = "\x00\x00\x00\x08\x04\xd2\x16\x2f"
)

// accountListener refuses the other accounts of the host while the cluster has no users, because every
// client is then an administrator.
type accountListener struct {
	net.Listener
	member       *node.Node
	writeRefusal refusalWriter
	refusalSlots *semaphore.Weighted
}

// refusalWriter answers the first request of a client in its protocol.
type refusalWriter func(connection net.Conn, message string, isRetryable bool)

// restrictAccounts returns listener itself if config requires credentials or admits everyone.
func restrictAccounts(listener net.Listener, member *node.Node, config node.Config, writeRefusal refusalWriter) net.Listener {
	if config.RequireAuthentication || config.IsInsecure {
		return listener
	}
	return &accountListener{listener, member, writeRefusal, semaphore.NewWeighted(maxRefusalCount)}
}

func (l *accountListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil || l.member.HasStoredUsers() { // The last administrator cannot be removed.
			return connection, err
		}
		if err = security.VerifyLocalPeer(connection); err == nil {
			return connection, nil
		}
		if l.refusalSlots.TryAcquire(1) {
			go l.refuseClient(connection, err)
		} else {
			connection.Close()
		}
	}
}

func (l *accountListener) refuseClient(connection net.Conn, cause error) {
	defer l.refusalSlots.Release(1)
	defer connection.Close()
	_ = connection.SetDeadline(time.Now().Add(refusalTimeout))
	message := fmt.Sprintf("%v. A node without users serves only its own account and root: "+
		"run `quorate user add` as one of them, or start the node with --insecure", cause)
	l.writeRefusal(connection, message, !l.member.HasCurrentUsers())
	_, _ = io.Copy(io.Discard, connection) // Closing with unread input would reset the connection.
}

func readFirstBytes(connection net.Conn) string {
	buffer := make([]byte, len(sslRequest))
	length, _ := io.ReadFull(connection, buffer)
	return string(buffer[:length])
}

func writeHTTPRefusal(connection net.Conn, message string, isRetryable bool) {
	readFirstBytes(connection)
	status, class := http.StatusForbidden, "forbidden"
	if isRetryable {
		status, class = http.StatusServiceUnavailable, "unavailable"
	}
	body, _ := json.Marshal(map[string]string{"error": message, "class": class})
	fmt.Fprintf(connection, "HTTP/1.1 %d %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\nConnection: close\r\n\r\n%s",
		status, http.StatusText(status), len(body), body)
}

func writePostgresRefusal(connection net.Conn, message string, isRetryable bool) {
	if readFirstBytes(connection) == sslRequest {
		_, _ = io.WriteString(connection, "N")
		readFirstBytes(connection)
	}
	code := sqlstate.InvalidAuthorization
	if isRetryable {
		code = sqlstate.NotExecuted
	}
	_, _ = connection.Write(wire.AppendError(nil, sqlstate.NewFatal(code, "%s", message)))
}
