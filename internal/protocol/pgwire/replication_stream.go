package pgwire

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"quorate/internal/postgres/settings"
	"quorate/internal/postgres/types"
	"quorate/internal/protocol/pgwire/command"
	"quorate/internal/protocol/pgwire/pgoutput"
	"quorate/internal/query/change"
	"quorate/internal/service"
	"quorate/internal/sql/sqlstate"
)

const (
	// subscriberTimeout is PostgreSQL's wal_sender_timeout. A keepalive asks for a reply after each replyInterval.
	subscriberTimeout, replyInterval = time.Minute, 5 * time.Second
	// keepaliveSpacing limits the keepalives that only report progress. A subscriber needs them to finish the copy of a table.
	keepaliveSpacing = 100 * time.Millisecond
	// maxFeedbackBytes exceeds every message that a subscriber sends during a stream.
	maxFeedbackBytes = 1 << 10
)

// streamOptions lists the options of pgoutput. No change has an origin, and there are no messages.
var streamOptions = map[string][]string{
	"proto_version": {"1", "2", "3", "4"}, "publication_names": nil, "binary": nil, "streaming": nil, "messages": nil, "origin": {"any", "none"}, "two_phase": falseTexts,
}

// replicationSender writes a stream on its own goroutine, while the connection reads the subscriber's feedback.
type replicationSender struct {
	server  *Server
	output  output
	encoder pgoutput.Encoder
	// isKeepaliveDue is set when the subscriber asks for one.
	isKeepaliveDue                  atomic.Bool
	keepaliveIndex                  uint64
	keepaliveTime, replyRequestTime time.Time
}

func (s *replicationSender) sendEvent(event *change.Event) (err error) {
	if s.server.isClosing.Load() || s.server.drain.IsDraining() {
		return newShutdownError()
	}
	if event.Kind != change.KindProgress {
		if s.output.buffer, err = s.encoder.AppendEvent(s.output.buffer, event); err != nil {
			return err
		}
		return s.output.flushIfFull()
	}
	now := time.Now()
	requestsReply := now.Sub(s.replyRequestTime) >= replyInterval
	if s.isKeepaliveDue.Swap(false) || requestsReply || event.Index > s.keepaliveIndex && now.Sub(s.keepaliveTime) >= keepaliveSpacing {
		s.output.buffer, s.keepaliveIndex, s.keepaliveTime = s.encoder.AppendKeepalive(s.output.buffer, event.Index, requestsReply), event.Index, now
		if requestsReply {
			s.replyRequestTime = now
		}
	}
	if len(s.output.buffer) == 0 {
		return nil
	}
	return s.output.flushWithTimeout(writeTimeout)
}

// startReplication returns nil once the subscriber has ended the stream. Any failure after its start ends the connection.
func (c *connection) startReplication(parsed *command.Replication) error {
	publications, err := parsed.ListPublicationNames()
	if err == nil {
		err = checkReplicationOptions(parsed.Options, streamOptions)
	}
	if err == nil {
		_, err = c.findReplicationSlot(parsed.SlotName)
	}
	if err != nil {
		return err
	}
	stream, err := c.server.options.Changes.OpenChanges(c.ctx, service.ChangeRequest{
		SlotName: parsed.SlotName, AfterIndex: change.FindIndex(parsed.StartLSN), Publications: publications,
	})
	if err != nil {
		return err
	}
	c.output.appendMessage(&pgproto3.CopyBothResponse{})
	c.flushOutput()
	sender := &replicationSender{server: c.server, output: output{socket: c.output.socket}, encoder: pgoutput.Encoder{
		Formats:  types.Context{Settings: settings.GetFormats(c.settings.Current.GetStatementSettings())},
		IsBinary: parsed.Options["binary"] != "" && !slices.Contains(falseTexts, strings.ToLower(parsed.Options["binary"])),
	}}
	ctx, cancel := context.WithCancelCause(context.Background())
	isSent := make(chan struct{})
	go func() {
		defer close(isSent)
		cancel(stream.Run(ctx, sender.sendEvent))
		_ = c.rawSocket.SetReadDeadline(time.Now())
	}()
	cancel(c.readFeedback(ctx, stream, sender))
	<-isSent
	c.setReadTimeout(0)
	if err := context.Cause(ctx); !errors.Is(err, errStreamEnded) || sender.output.flushWithTimeout(writeTimeout) != nil {
		return convertToFatal(err)
	}
	c.output.appendMessage(&pgproto3.CopyDone{})
	c.output.appendMessage(&pgproto3.CommandComplete{CommandTag: []byte("COPY 0")})
	return nil
}

var errStreamEnded = errors.New("the subscriber has ended the stream")

// readFeedback returns errStreamEnded after CopyDone.
func (c *connection) readFeedback(ctx context.Context, stream service.ChangeStream, sender *replicationSender) error {
	// A status update has the positions that are written, flushed and applied, a time and a request for a reply.
	const statusBytes, flushedOffset = 1 + 4*8 + 1, 1 + 8
	for {
		// The sender cancels ctx before it interrupts the read, so this order cannot overwrite that deadline unnoticed.
		if c.setReadTimeout(subscriberTimeout); ctx.Err() != nil {
			return ctx.Err()
		}
		switch messageType, body, err := c.reader.ReadMessage(maxFeedbackBytes); {
		case errors.Is(err, os.ErrDeadlineExceeded):
			return sqlstate.NewFatal(sqlstate.AdminShutdown, "the node is stopping, or the subscriber has been silent for %v", subscriberTimeout)
		case err != nil:
			return err
		case messageType == 'X':
			return io.EOF
		case messageType == 'c':
			return errStreamEnded
		case messageType != 'd':
			return sqlstate.NewFatal(sqlstate.ProtocolViolation, "invalid message type %q during replication", messageType)
		case len(body) == statusBytes && body[0] == 'r':
			if stream.ReportStored(change.FindIndex(binary.BigEndian.Uint64(body[flushedOffset:]))); body[statusBytes-1] != 0 {
				sender.isKeepaliveDue.Store(true)
			}
		}
	}
}
