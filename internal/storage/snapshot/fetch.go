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
	// AuxiliarySources share the work of the primary source. Their failures only slow the transfer.
	AuxiliarySources []Dialer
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
	stream      *stream
	auxiliaries []*auxiliarySource
	store       *pagestore.Store
	options     FetchOptions
	importer    *pagestore.Import
	progress    Progress
}

// transferredGroup is a group and the messages that hold its records.
type transferredGroup struct {
	*pagestore.IncomingGroup
	replies     []*message
	recordCount int64
}

// transferStep is one part of the exchange about group with the source at the other end of source.
type transferStep func(group *transferredGroup, source *stream) error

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
	if errors.Is(err, pagestore.ErrNoSpace) { // The next attempt can use the space of the old checkpoint's garbage.
		err = errors.Join(err, r.store.ReclaimSpace(ctx))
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
	r.connectAuxiliaries(description.PageCounts)
	allGroups := startGroupStage(r.pipeline, stripe{count: 1, pageCounts: description.PageCounts})
	groups := startParallelStage(r.pipeline, allGroups, receiverWorkerCount, r.inspectGroup)
	if len(r.auxiliaries) > 0 {
		groups = r.startExchange(groups, r.askAuxiliary)
	}
	for group := range r.startExchange(groups, r.askPrimary) {
		if err := r.storeGroup(group); err != nil {
			return err
		}
	}
	return nil
}

// startExchange emits each of groups once a source has answered its hashes.
func (r *receiver) startExchange(
	groups <-chan *transferredGroup, askSource func(transferStep) func(*transferredGroup) (*transferredGroup, error),
) <-chan *transferredGroup {
	requested := startSerialStage(r.pipeline, groups, windowGroupCount, askSource(r.sendHashes))
	received := startSerialStage(r.pipeline, requested, 0, askSource(receivePages))
	return startParallelStage(r.pipeline, received, receiverWorkerCount, askSource(verifyPages))
}

func (r *receiver) askPrimary(step transferStep) func(*transferredGroup) (*transferredGroup, error) {
	return func(group *transferredGroup) (*transferredGroup, error) { return group, step(group, r.stream) }
}

func (r *receiver) requestDescription() (pagestore.Description, error) {
	sent := newMessage(kindRequest)
	sent.content = appendRequest(sent.content, request{minimumIndex: r.options.MinimumIndex})
	if err := r.stream.sendMessage(r.ctx, sent); err != nil {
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

func (r *receiver) inspectGroup(group pagestore.Group) (*transferredGroup, error) {
	return &transferredGroup{IncomingGroup: r.importer.InspectGroup(group)}, nil
}

func (r *receiver) sendHashes(group *transferredGroup, source *stream) error {
	sent := newMessage(kindHashes)
	sent.content = appendGroup(sent.content, group.Group)
	for _, hash := range group.LocalHashes() {
		sent.content = appendHash(sent.content, hash)
	}
	return source.sendMessage(r.ctx, sent)
}

func receivePages(group *transferredGroup, source *stream) error {
	reply, err := source.receiveMessage(kindPages)
	if err == nil {
		group.replies = append(group.replies, reply)
	}
	return err
}

func verifyPages(group *transferredGroup, _ *stream) error {
	pages, err := decodePages(group.replies[len(group.replies)-1].payload(), group.Group)
	if err != nil {
		return err
	}
	for _, page := range pages {
		if len(page.Record) > 0 {
			group.recordCount++
		}
	}
	return group.SetPages(pages)
}

func (r *receiver) storeGroup(group *transferredGroup) error {
	if err := r.importer.StoreGroup(group.IncomingGroup); err != nil {
		return err
	}
	r.progress.CompletedPages += int64(group.PageCount)
	r.progress.ReceivedPages += group.recordCount
	for _, reply := range group.replies {
		r.progress.ReceivedBytes += int64(len(reply.content))
		reply.release()
	}
	if r.options.OnProgress != nil {
		r.options.OnProgress(r.progress)
	}
	return nil
}
