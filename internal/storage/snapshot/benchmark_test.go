package snapshot

import (
	"errors"
	"flag"
	"net"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"quorate/internal/harness/require"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

var benchmarkMebibytes = flag.Int64("transfer-mib", 256, "size of the uncompressed pages in BenchmarkTransfer")

func openDiskReplica(b *testing.B) *replica {
	return &replica{Store: pagestoretest.OpenStore(b, pagestore.Options{CacheBytes: 16 << 20, CheckpointBytesPerSecond: pagestoretest.Unpaced})}
}

func transferOverLoopback(b *testing.B, source, destination *replica) Progress {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	defer listener.Close()
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(b, err)
	sourceConnection, err := listener.Accept()
	require.NoError(b, err)
	var server errgroup.Group
	server.Go(func() error {
		return Serve(b.Context(), sourceConnection, source.Store, ServeOptions{})
	})
	progress, err := fetchFromConnection(b.Context(), connection, destination)
	require.NoError(b, errors.Join(err, server.Wait()))
	return progress
}

func getResourceUsage(b *testing.B) (processorTime time.Duration, peakMebibytes float64) {
	var usage unix.Rusage
	require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), float64(usage.Maxrss) / 1024
}

// BenchmarkTransfer runs both ends of an unpaced transfer in one process, on real files.
func BenchmarkTransfer(b *testing.B) {
	source, identical := openDiskReplica(b), openDiskReplica(b)
	source.checkpointPages(b, sourceIndex, 0, uint32(*benchmarkMebibytes<<20/pagestore.PageSize), 1)
	transferOverLoopback(b, source, identical)
	for _, name := range []string{"empty", "identical"} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(*benchmarkMebibytes << 20)
			startTime, _ := getResourceUsage(b)
			for b.Loop() {
				destination := identical
				if name == "empty" {
					destination = openDiskReplica(b)
				}
				b.ReportMetric(float64(transferOverLoopback(b, source, destination).ReceivedBytes)/(1<<20), "wire-MiB")
			}
			endTime, peakMebibytes := getResourceUsage(b)
			b.ReportMetric((endTime-startTime).Seconds()/float64(b.N), "cpu-s/op")
			b.ReportMetric(peakMebibytes, "peak-RSS-MiB")
		})
	}
}
