package snapshot

import (
	"context"
	"io"

	"golang.org/x/sync/errgroup"

	"quorate/internal/storage/pagestore"
)

// pipeline runs stages that are connected by bounded channels. The first error stops all of them.
type pipeline struct {
	*errgroup.Group
	ctx context.Context
}

// newPipeline returns a pipeline that closes connection when it stops, which interrupts blocked I/O.
func newPipeline(ctx context.Context, connection io.Closer) pipeline {
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	return pipeline{group, ctx}
}

func sendValue[Value any](ctx context.Context, channel chan<- Value, value Value) error {
	select {
	case channel <- value:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func receiveChannelValue[Value any](ctx context.Context, channel <-chan Value) (value Value, err error) {
	select {
	case value = <-channel:
		return value, nil
	case <-ctx.Done():
		return value, ctx.Err()
	}
}

// startGroupStage emits the groups of selected.
func startGroupStage(p pipeline, selected stripe) <-chan pagestore.Group {
	outputs := make(chan pagestore.Group)
	p.Go(func() error {
		defer close(outputs)
		for group := range selected.getGroups() {
			if err := sendValue(p.ctx, outputs, group); err != nil {
				return err
			}
		}
		return nil
	})
	return outputs
}

// startSerialStage transforms inputs one at a time and buffers up to queueLength results.
func startSerialStage[Input, Output any](
	p pipeline, inputs <-chan Input, queueLength int, transform func(Input) (Output, error),
) <-chan Output {
	outputs := make(chan Output, queueLength)
	p.Go(func() error {
		defer close(outputs)
		for input := range inputs {
			output, err := transform(input)
			if err == nil {
				err = sendValue(p.ctx, outputs, output)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return outputs
}

// startParallelStage transforms up to workerCount inputs at once and keeps their order.
func startParallelStage[Input, Output any](
	p pipeline, inputs <-chan Input, workerCount int, transform func(Input) (Output, error),
) <-chan Output {
	type result struct {
		output Output
		err    error
	}
	// Each of the two serial stages holds one future besides those in the queue.
	futures := startSerialStage(p, inputs, workerCount-2, func(input Input) (chan result, error) {
		future := make(chan result, 1)
		p.Go(func() error {
			output, err := transform(input)
			future <- result{output, err}
			return nil
		})
		return future, nil
	})
	return startSerialStage(p, futures, 0, func(future chan result) (Output, error) {
		completed := <-future
		return completed.output, completed.err
	})
}
