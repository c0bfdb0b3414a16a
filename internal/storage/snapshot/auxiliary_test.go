package snapshot

import (
	"context"
	"io"
	"net"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/storage/filesystem/memoryfs"
	"quorate/internal/storage/pagestore"
)

const stripedPageCount = 9 * pagestore.GroupSize

// serveAuxiliary returns a Dialer of source whose connection breaks after maxBytes.
func serveAuxiliary(t *testing.T, source *replica, maxBytes int64) Dialer {
	var server sync.WaitGroup
	t.Cleanup(server.Wait)
	return func(context.Context) (net.Conn, error) {
		sourceConnection, connection := net.Pipe()
		server.Go(func() { _ = Serve(t.Context(), sourceConnection, source.Store, ServeOptions{}) })
		return wrappedConnection{connection, io.LimitReader(connection, maxBytes)}, nil
	}
}

func TestAuxiliarySourcesSendTheirStripesAndPrimaryCorrectsThem(t *testing.T) {
	primary, newer, shorter := newSource(t, stripedPageCount), newSource(t, stripedPageCount), newSource(t, 7*pagestore.GroupSize)
	newer.checkpointPages(t, 11, 0, 5, 9000)
	const maxBytes = 1 << 30
	primaryReader := &io.LimitedReader{N: maxBytes}
	progress := requireCopy(t, primary, openReplica(t, memoryfs.New()), transfer{
		fetch:      FetchOptions{AuxiliarySources: []Dialer{serveAuxiliary(t, newer, maxBytes), serveAuxiliary(t, shorter, maxBytes)}},
		wrapReader: func(reader io.Reader) io.Reader { primaryReader.R = reader; return primaryReader },
	}, stripedPageCount+5)
	if primaryBytes := maxBytes - primaryReader.N; primaryBytes > progress.ReceivedBytes/2 {
		t.Fatalf("the primary source sent %d of %d bytes, expected about four ninths", primaryBytes, progress.ReceivedBytes)
	}
}

func TestTransferSurvivesFailedAuxiliarySources(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		primary := newSource(t, stripedPageCount)
		refuse := func(context.Context) (net.Conn, error) { return nil, syscall.ECONNREFUSED }
		staySilent := func(context.Context) (net.Conn, error) {
			_, connection := net.Pipe()
			return connection, nil
		}
		requireCopy(t, primary, openReplica(t, memoryfs.New()), transfer{
			fetch: FetchOptions{AuxiliarySources: []Dialer{refuse, serveAuxiliary(t, primary, 700<<10), staySilent}},
		}, stripedPageCount)
	})
}

func TestPacerSlowsTransfersOnlyWhileLatencyIsAboveItsBaseline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, pacer := newSource(t, stripedPageCount), new(Pacer)
		pacer.ObserveLatency(0, 10*time.Millisecond)
		pacer.addTransfers(1)
		measureTransfer := func(latency time.Duration) float64 {
			for range 40 {
				pacer.ObserveLatency(0, latency)
			}
			startTime := time.Now()
			requireCopy(t, source, openReplica(t, memoryfs.New()), transfer{serve: ServeOptions{Pacer: pacer}}, stripedPageCount)
			return time.Since(startTime).Seconds()
		}
		slowedSeconds := measureTransfer(20 * time.Millisecond)
		if ratio := slowedSeconds / measureTransfer(12*time.Millisecond); ratio < 1.4 || ratio > 1.8 {
			t.Fatalf("high latency made the transfer %.1f times as long, expected 1.6", ratio)
		}
	})
}

func TestPacerFollowsReadsAndBoundsTheDelayOfATransfer(t *testing.T) {
	var pacer Pacer
	pacer.ObserveLatency(time.Millisecond, 10*time.Millisecond)
	pacer.addTransfers(1)
	var delaySeconds float64
	for range 10 * time.Minute / sampleInterval {
		pacer.ObserveLatency(2*time.Millisecond, 10*time.Millisecond)
		delaySeconds += (1 - pacer.getRateFraction()) * sampleInterval.Seconds()
	}
	if delaySeconds < 6 || delaySeconds > 7 {
		t.Fatalf("slow reads delayed a long transfer by %.1f s, expected 6 to 7", delaySeconds)
	}
}
