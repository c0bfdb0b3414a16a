package httpapi

import (
	"bufio"
	"cmp"
	"context"
	"net/http"
	"strings"

	"github.com/valyala/fasthttp"

	"quorate/api"
	"quorate/internal/query"
	"quorate/internal/query/change"
	"quorate/internal/service"
)

func (s *Server) buildChangeRoutes() []route {
	return []route{
		{http.MethodGet, "/changes", api.RoleRead, s.serveChanges},
		{http.MethodPost, "/changes/confirm", api.RoleRead, newChangeHandler(s.confirmSlot)},
		{http.MethodGet, "/changes/slots", api.RoleMonitor, newListHandler(s.options.Changes.ListSlots)},
		{http.MethodPost, "/changes/slots", api.RoleWrite, newDocumentHandler(s.createSlot)},
		{http.MethodDelete, "/changes/slots", api.RoleWrite, newDocumentHandler(s.dropSlot)},
	}
}

func (s *Server) createSlot(ctx context.Context, request *fasthttp.RequestCtx, _ *urlParameters) (any, error) {
	var slot api.Slot
	if err := readDocument(request, &slot); err != nil {
		return nil, err
	}
	slot.Database = cmp.Or(slot.Database, query.DefaultDatabase)
	for index, name := range slot.Tables {
		if slot.Database != query.DefaultDatabase && !strings.Contains(name, ".") {
			slot.Tables[index] = "public." + name
		}
	}
	created, err := s.options.Changes.CreateSlot(ctx, change.Slot{Name: slot.Name, Database: slot.Database, Tables: slot.Tables, Consumer: slot.Consumer})
	return api.Slot{
		Name: created.Name, Database: created.Database, Tables: created.Tables, Consumer: created.Consumer,
		Position: s.options.Changes.GetPosition(&created, created.ConfirmedIndex).String(),
	}, err
}

func (s *Server) dropSlot(ctx context.Context, request *fasthttp.RequestCtx, _ *urlParameters) (any, error) {
	return struct{}{}, s.options.Changes.DropSlot(ctx, string(request.QueryArgs().Peek("name")))
}

func (s *Server) confirmSlot(ctx context.Context, confirmation api.SlotConfirmation) error {
	position, err := change.ParsePosition(confirmation.Position)
	if err != nil {
		return err
	}
	return s.options.Changes.ConfirmSlot(ctx, confirmation.Slot, position)
}

// serveChanges streams one line of JSON for each event, until the client leaves or an error line ends the stream.
func (s *Server) serveChanges(request *fasthttp.RequestCtx, _ api.Role) (err error) {
	encoder := &changeEncoder{changes: s.options.Changes}
	if err := encoder.parameters.parse(request.QueryArgs()); err != nil {
		return err
	}
	arguments := request.QueryArgs()
	start := service.ChangeRequest{SlotName: string(arguments.Peek("slot")), HasSnapshot: arguments.Has("snapshot")}
	if arguments.Has("after") && start.HasSnapshot {
		return query.NewError(query.ClassInvalid, "the URL parameters after and snapshot exclude each other")
	} else if arguments.Has("after") {
		if start.After, err = change.ParsePosition(string(arguments.Peek("after"))); err != nil {
			return err
		}
	}
	stream, err := s.options.Changes.OpenChanges(getRoundTrip(request).context, start)
	if err != nil {
		return err
	}
	if encoder.slot = stream.Slot(); encoder.slot.Plugin != "" {
		return query.NewError(query.ClassInvalid, "slot %s belongs to PostgreSQL's logical replication", start.SlotName)
	}
	request.SetContentType("application/x-ndjson")
	request.Response.Header.Set("X-Accel-Buffering", "no") // nginx would otherwise hold the lines back.
	request.SetBodyStreamWriter(func(output *bufio.Writer) {
		encoder.output = bufio.NewWriterSize(flushingWriter{output}, chunkBytes)
		encoder.writeFailure(stream.Run(context.Background(), func(event *change.Event) error {
			if s.drain.IsDraining() {
				return query.NewError(query.ClassUnavailable, "the node is stopping")
			}
			return encoder.writeEvent(event)
		}))
	})
	return nil
}

// flushingWriter lets a larger buffer than fasthttp's decide the size of the writes.
type flushingWriter struct{ output *bufio.Writer }

func (w flushingWriter) Write(content []byte) (int, error) {
	byteCount, err := w.output.Write(content)
	return byteCount, cmp.Or(err, w.output.Flush())
}
