package snapshot

import (
	"context"
	"time"

	"quorate/internal/storage/pagestore"
)

// checkpointWindow is the number of groups of a checkpoint that the receiver requests ahead.
const checkpointWindow = 64

// answeredGroup is a group of a checkpoint and the message with its records.
type answeredGroup struct {
	*pagestore.IncomingGroup
	reply                  *message
	recordCount, byteCount int64
}

// fetchCheckpoint copies the checkpoint of a source of release 0.5.0, which sets the rate.
func (r *receiver) fetchCheckpoint(ctx context.Context, address string) error {
	connection, err := r.options.Dial(ctx, address)
	if err != nil {
		return err
	}
	defer connection.Close()
	p, peer := newPipeline(ctx, connection), newStream(connection, r.options.IdleTimeout)
	p.Go(func() error {
		description, err := r.requestCheckpoint(p.ctx, peer)
		if err == nil {
			err = r.beginPass(p.ctx, description)
		}
		if err != nil {
			return err
		}
		startTime := time.Now()
		for stored := range r.startCheckpointStages(p, peer, description.PageCounts) {
			r.countGroup(stored.IncomingGroup, stored.recordCount)
			r.progress.ReceivedBytes += stored.byteCount
			r.progress.Sources = []SourceProgress{{address, r.progress.ReceivedBytes}}
			r.options.OnProgress(r.progress)
			if err := r.saveProgressIfDue(); err != nil {
				return err
			}
		}
		r.progress.Passes = []PassSummary{{time.Since(startTime), r.progress.ReceivedPages}}
		return nil
	})
	return p.Wait()
}

func (r *receiver) requestCheckpoint(ctx context.Context, peer *stream) (pagestore.Description, error) {
	sent := newMessage(kindRequest)
	sent.content = appendRequest(sent.content, request{version: checkpointVersion, minimumIndex: r.minimumIndex})
	if err := peer.sendMessage(ctx, sent); err != nil {
		return pagestore.Description{}, err
	}
	description, err := receiveValue(peer, kindDescription, decodeDescription)
	if err == nil {
		err = verifyIndex(description, r.minimumIndex)
	}
	if err == nil {
		err = r.options.Validate(description)
	}
	if err == nil {
		err = r.options.OnFinalPass(description)
	}
	return description, err
}

// startCheckpointStages requests the groups in ascending order, and emits each once it is stored.
func (r *receiver) startCheckpointStages(p pipeline, peer *stream, pageCounts pagestore.PageCounts) <-chan *answeredGroup {
	groups := startGroupStage(p, stripe{count: 1, pageCounts: pageCounts})
	inspected := startParallelStage(p, groups, inspectorCount, func(group pagestore.Group) (*answeredGroup, error) {
		return &answeredGroup{IncomingGroup: r.importer.InspectGroup(group)}, nil
	})
	requested := startSerialStage(p, inspected, checkpointWindow, func(group *answeredGroup) (*answeredGroup, error) {
		return group, peer.sendMessage(p.ctx, encodeHashes(kindHashes, group.Group, group.LocalHashes()))
	})
	answered := startSerialStage(p, requested, 0, func(group *answeredGroup) (_ *answeredGroup, err error) {
		group.reply, err = peer.receiveMessage(kindPages)
		return group, err
	})
	return startParallelStage(p, answered, storeWorkerCount, func(group *answeredGroup) (*answeredGroup, error) {
		defer group.reply.release()
		group.byteCount = int64(len(group.reply.content))
		pages, err := decodePages(group.reply.payload(), group.Group)
		if err == nil {
			err = group.SetPages(pages)
		}
		if err != nil {
			return nil, err
		}
		group.recordCount = countRecords(pages)
		return group, r.importer.StoreGroup(group.IncomingGroup)
	})
}
