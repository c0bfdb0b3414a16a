package archive_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

const s3Identities = `{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
	"credentials": [{"accessKey": "test-access-key", "secretKey": "test-secret-key"}]}]}`

// startS3Server starts SeaweedFS with one bucket, and returns the environment that selects it as the archive.
func startS3Server(t *testing.T) (server *os.Process, environment []string) {
	if _, err := exec.LookPath("weed"); err != nil {
		clustertest.SkipOrFail(t, "install SeaweedFS and put weed on the PATH")
	}
	host := clustertest.New(t, localcluster.Options{NodeCount: 1}).Nodes()[0].Host() // A reserved loopback address.
	directory := t.TempDir()
	identitiesPath := filepath.Join(directory, "identities.json")
	require.NoError(t, os.WriteFile(identitiesPath, []byte(s3Identities), 0o600))
	command := exec.Command("weed", "server", "-dir", directory, "-ip", host, "-master.peers=none", "-master.telemetry=false",
		"-master.volumeSizeLimitMB=256", "-volume.max=50", "-volume.minFreeSpace=0", "-filer.localSocket=filer.sock",
		"-s3", "-s3.config", identitiesPath, "-s3.port.iceberg=0", "-s3.localSocket=s3.sock")
	// The address does not separate two servers, because each also creates sockets named after its ports.
	s3Port := 11000 + 4*rand.IntN(2900)
	for offset, component := range []string{"s3", "master", "volume", "filer"} {
		command.Args = append(command.Args, fmt.Sprintf("-%s.port=%d", component, s3Port+offset))
		t.Cleanup(func() { os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", component, 10000+s3Port+offset)) })
	}
	address := net.JoinHostPort(host, strconv.Itoa(s3Port))
	command.Dir, command.Env = directory, []string{"HOME=" + directory, "TMPDIR=" + directory}
	process, err := localcluster.StartProcess(command, filepath.Join(directory, "server.log"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = process.Stop(context.Background(), syscall.SIGKILL) })

	s3, err := minio.New(address, &minio.Options{
		Creds: credentials.NewStaticV4("test-access-key", "test-secret-key", ""), Region: "us-east-1", MaxRetries: 1,
	})
	require.NoError(t, err)
	ctx := clustertest.NewContext(t)
	require.WaitUntil(t, clustertest.Timeout, "SeaweedFS stores an object", func() bool {
		_ = s3.MakeBucket(ctx, "backups", minio.MakeBucketOptions{})
		_, err := s3.PutObject(ctx, "backups", "freight/README", strings.NewReader("x"), 1, minio.PutObjectOptions{})
		return err == nil
	})
	return command.Process, []string{
		"QUORATE_ARCHIVE_URL=s3://backups/freight?endpoint=http://" + address,
		"AWS_ACCESS_KEY_ID=test-access-key", "AWS_SECRET_ACCESS_KEY=test-secret-key",
	}
}
