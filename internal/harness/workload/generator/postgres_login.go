package generator

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/xdg-go/scram"
)

// connectSecurely exchanges the same messages with a secured Quorate node as pgconn, with a full TLS handshake.
// But login derives its key once, whereas pgconn runs PBKDF2 for each connection, on the servers' processors.
func connectSecurely(ctx context.Context, address string, config *pgconn.Config, login *scram.Client) (*pgconn.PgConn, error) {
	socket, err := dialSocket(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	stopWatching := context.AfterFunc(ctx, func() { socket.Close() })
	stream := tls.Client(socket, config.TLSConfig)
	if err = requestTLS(socket); err == nil {
		err = startSession(pgproto3.NewFrontend(stream, stream), config, login.NewConversation())
	}
	if !stopWatching() {
		err = ctx.Err()
	}
	if err != nil {
		socket.Close()
		return nil, err
	}
	return pgconn.Construct(&pgconn.HijackedConn{Conn: stream, Config: config, TxStatus: 'I', ParameterStatuses: map[string]string{}})
}

func requestTLS(socket net.Conn) error {
	request, err := new(pgproto3.SSLRequest).Encode(nil)
	if err != nil {
		return err
	}
	if _, err := socket.Write(request); err != nil {
		return err
	}
	var answer [1]byte
	if _, err := io.ReadFull(socket, answer[:]); err != nil || answer[0] == 'S' {
		return err
	}
	return fmt.Errorf("the answer to SSLRequest is %q, expected 'S'", answer[0])
}

func startSession(frontend *pgproto3.Frontend, config *pgconn.Config, conversation *scram.ClientConversation) error {
	frontend.Send(&pgproto3.StartupMessage{
		ProtocolVersion: pgproto3.ProtocolVersion30, Parameters: map[string]string{"user": config.User, "database": config.Database},
	})
	for {
		if err := frontend.Flush(); err != nil {
			return err
		}
		message, err := frontend.Receive()
		var reply string
		switch message := message.(type) {
		case *pgproto3.AuthenticationSASL:
			reply, err = conversation.Step("")
			frontend.Send(&pgproto3.SASLInitialResponse{AuthMechanism: "SCRAM-SHA-256", Data: []byte(reply)})
		case *pgproto3.AuthenticationSASLContinue:
			reply, err = conversation.Step(string(message.Data))
			frontend.Send(&pgproto3.SASLResponse{Data: []byte(reply)})
		case *pgproto3.AuthenticationSASLFinal:
			_, err = conversation.Step(string(message.Data))
		case *pgproto3.ErrorResponse:
			err = pgconn.ErrorResponseToPgError(message)
		case *pgproto3.ReadyForQuery:
			return nil
		}
		if err != nil {
			return err
		}
	}
}
