package localcluster

import (
	"context"
	"sync"
	"time"

	"quorate/api"
	"quorate/client"
)

const historyPollInterval = 200 * time.Millisecond

// FollowHistory calls handle, on another goroutine, for each membership event that commits from
// now on. stop waits for the last call.
func (c *Cluster) FollowHistory(ctx context.Context, handle func(api.MembershipEvent)) (stop func(), err error) {
	clusterClient, err := client.New(c.GetClientOptions())
	if err != nil {
		return nil, err
	}
	var handledIndex uint64
	pollEvents := func(handle func(api.MembershipEvent)) error {
		events, err := clusterClient.GetHistory(ctx)
		previousIndex := handledIndex
		for _, event := range events {
			if event.Index > previousIndex {
				handle(event)
				handledIndex = event.Index
			}
		}
		return err
	}
	if err := pollEvents(func(api.MembershipEvent) {}); err != nil {
		return nil, err
	}
	var group sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	group.Go(func() {
		defer clusterClient.Close()
		for ctx.Err() == nil {
			_ = pollEvents(handle) // The next poll catches up after an outage.
			time.Sleep(historyPollInterval)
		}
	})
	return func() { cancel(); group.Wait() }, nil
}
