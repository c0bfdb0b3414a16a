package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/time/rate"

	"quorate/internal/storage/pagestore"
)

// windowGroupCount is the number of groups that the receiver requests ahead, to hide the round trip.
const windowGroupCount = 64

// FetchOptions configures Fetch. The zero value of a field selects its default.
type FetchOptions struct {
	// MinimumIndex is the lowest acceptable index of the source's checkpoint.
	MinimumIndex uint64
	// Validate is called before any page is transferred. Its error ends the transfer.
	Validate func(description pagestore.Description) error
	// OnProgress is called after each group of pages, never concurrently.
	OnProgress  func(progress Progress)
	IdleTimeout time.Duration
}

// Progress describes how far a transfer has come.
type Progress struct {
	Index          uint64 // The index of the source's checkpoint.
	TotalPages     int64
	CompletedPages int64 // Pages that were received, reused or are unwritten.
	ReceivedPages  int64
	ReceivedBytes  int64
}

// receiver is the receiving side of one transfer.
type receiver struct {
	pipeline
	stream   *stream
	store    *pagestore.Store
	options  FetchOptions
	importer *pagestore.Import
	progress Progress
}

// receivedGroup is a group and the message that holds its records.
type receivedGroup struct {
	*pagestore.IncomingGroup
	message     *message
	recordCount int64
}

// Fetch copies the checkpoint that Serve offers on connection, atomically installs it as the latest
// version and last checkpoint of store, and closes connection. It transfers only the pages that store
// lacks or has corrupt. After an error the versions of store are unchanged, and the next Fetch, from
// any source, reuses the pages that arrived. The writer of store must be idle during the call.
func Fetch(ctx context.Context, connection net.Conn, store *pagestore.Store, options FetchOptions) (Progress, error) {
	defer connection.Close()
	r := &receiver{
		pipeline: newPipeline(ctx, connection),
		stream:   newStream(connection, cmp.Or(options.IdleTimeout, DefaultIdleTimeout), rate.Inf),
		store:    store,
		options:  options,
	}
	r.Go(r.receiveCheckpoint)
	err := r.Wait()
	if err = cmp.Or(ctx.Err(), err); err == nil {
		err = r.importer.Install(ctx)
	}
	if r.importer != nil {
		err = errors.Join(err, r.importer.Close())
	}
	if err != nil {
		return r.progress, fmt.Errorf("fetch snapshot: %w", err)
	}
	return r.progress, nil
}

func (r *receiver) receiveCheckpoint() error {
	description, err := r.requestDescription()
	if err != nil {
		return err
	}
	r.progress.Index = description.Index
	for _, pageCount := range description.PageCounts {
		r.progress.TotalPages += int64(pageCount)
	}
	if r.importer, err = r.store.BeginImport(r.ctx, description); err != nil {
		return err
	}
	inspected := startParallelStage(r.pipeline, startGroupStage(r.pipeline, description.PageCounts), receiverWorkerCount, r.inspectGroup)
	requested := startSerialStage(r.pipeline, inspected, windowGroupCount, r.sendHashes)
	received := startSerialStage(r.pipeline, requested, 0, r.receivePages)
	for group := range startParallelStage(r.pipeline, received, receiverWorkerCount, verifyPages) {
		if err := r.storeGroup(group); err != nil {
			return err
		}
	}
	return nil
}

func (r *receiver) requestDescription() (pagestore.Description, error) {
	request := newMessage(kindRequest)
	request.content = appendRequest(request.content, r.options.MinimumIndex)
	if err := r.stream.sendMessage(r.ctx, request); err != nil {
		return pagestore.Description{}, err
	}
	description, err := receiveValue(r.stream, kindDescription, decodeDescription)
	if err == nil {
		err = verifyIndex(description, r.options.MinimumIndex)
	}
	if err == nil && r.options.Validate != nil {
		err = r.options.Validate(description)
	}
	return description, err
}

func (r *receiver) inspectGroup(group pagestore.Group) (*pagestore.IncomingGroup, error) {
	return r.importer.InspectGroup(group), nil
}

func (r *receiver) sendHashes(group *pagestore.IncomingGroup) (*pagestore.IncomingGroup, error) {
	request := newMessage(kindHashes)
	request.content = appendGroup(request.content, group.Group)
	for _, hash := range group.LocalHashes() {
		request.content = appendHash(request.content, hash)
	}
	return group, r.stream.sendMessage(r.ctx, request)
}

func (r *receiver) receivePages(group *pagestore.IncomingGroup) (receivedGroup, error) {
	reply, err := r.stream.receiveMessage(kindPages)
	return receivedGroup{IncomingGroup: group, message: reply}, err
}

func verifyPages(group receivedGroup) (receivedGroup, error) {
	pages, err := decodePages(group.message.payload(), group.Group)
	if err != nil {
		return group, err
	}
	for _, page := range pages {
		if len(page.Record) > 0 {
			group.recordCount++
		}
	}
	return group, group.SetPages(pages)
}

func (r *receiver) storeGroup(group receivedGroup) error {
	defer group.message.release()
	if err := r.importer.StoreGroup(group.IncomingGroup); err != nil {
		return err
	}
	r.progress.CompletedPages += int64(group.PageCount)
	r.progress.ReceivedPages += group.recordCount
	r.progress.ReceivedBytes += int64(len(group.message.content))
	if r.options.OnProgress != nil {
		r.options.OnProgress(r.progress)
	}
	return nil
}
