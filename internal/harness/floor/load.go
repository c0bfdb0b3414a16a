package floor

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/harness/workload/generator"
)

// responseTimeout ends a measurement whose nodes do not answer.
const responseTimeout = 30 * time.Second

// Load describes the Poisson arrivals of one client machine, whose connections are spread over Addresses.
type Load struct {
	Addresses           []string
	Rate, WriteFraction float64
	ConnectionCount     int
	Warmup, Duration    time.Duration
}

// Result holds the latencies from the scheduled times.
type Result struct {
	Reads  generator.Distribution `json:"reads"`
	Writes generator.Distribution `json:"writes"`
}

type arrival struct {
	time                time.Time
	isWrite, isMeasured bool
}

// Measure runs load against the nodes of RunNode.
func Measure(ctx context.Context, load Load) (Result, error) {
	if len(load.Addresses) == 0 || load.Rate <= 0 || load.ConnectionCount <= 0 {
		return Result{}, fmt.Errorf("%d addresses, rate %g and %d connections must all be positive", len(load.Addresses), load.Rate, load.ConnectionCount)
	}
	var connections []net.Conn
	for number := range load.ConnectionCount {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", load.Addresses[number%len(load.Addresses)])
		if err != nil {
			return Result{}, err
		}
		defer connection.Close()
		connections = append(connections, connection)
	}
	var mutex sync.Mutex
	histograms := map[bool]*generator.Histogram{false: {}, true: {}}
	arrivals := make(chan arrival, load.ConnectionCount)
	group, groupContext := errgroup.WithContext(ctx)
	for _, connection := range connections {
		group.Go(func() error {
			return sendRequests(connection, arrivals, func(answered arrival, latency time.Duration) {
				mutex.Lock()
				defer mutex.Unlock()
				histograms[answered.isWrite].AddDuration(latency)
			})
		})
	}
	scheduleArrivals(groupContext, load, arrivals)
	err := group.Wait()
	return Result{histograms[false].GetDistribution(), histograms[true].GetDistribution()}, err
}

func scheduleArrivals(ctx context.Context, load Load, arrivals chan<- arrival) {
	defer close(arrivals)
	startTime := time.Now().Add(load.Warmup)
	for next := time.Now(); next.Sub(startTime) < load.Duration; next = next.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / load.Rate)) {
		for time.Now().Before(next) {
			sleepPrecisely(time.Until(next))
		}
		select {
		case arrivals <- arrival{next, rand.Float64() < load.WriteFraction, next.After(startTime)}:
		case <-ctx.Done():
			return
		}
	}
}

func sendRequests(connection net.Conn, arrivals <-chan arrival, record func(arrival, time.Duration)) error {
	buffer := make([]byte, readResponseBytes)
	for next := range arrivals {
		kind, responseBytes := kindRead, readResponseBytes
		if next.isWrite {
			kind, responseBytes = kindWrite, writeResponseBytes
		}
		_ = connection.SetDeadline(next.time.Add(responseTimeout)) // It fails only on a closed connection, as the write then does.
		if _, err := connection.Write(appendMessage(buffer[:0], kind, 0, 0, requestBytes-headerBytes)); err != nil {
			return err
		}
		if _, err := io.ReadFull(connection, buffer[:responseBytes]); err != nil {
			return err
		}
		if next.isMeasured {
			record(next, time.Since(next.time))
		}
	}
	return nil
}

// WriteText prints the latencies in milliseconds.
func (r Result) WriteText(output io.Writer) {
	for index, latency := range []generator.Distribution{r.Reads, r.Writes} {
		fmt.Fprintf(output, "%-7s %d requests; p50 %.2f, p99 %.2f, p99.9 %.2f, max %.1f ms\n",
			[]string{"reads:", "writes:"}[index], latency.Count, latency.P50, latency.P99, latency.P999, latency.Maximum)
	}
}
