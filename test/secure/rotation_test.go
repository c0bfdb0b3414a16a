package secure_test

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/client"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
	"quorate/internal/platform/timeutil"
)

// TestPeerCredentialsChangeWithoutAnOutage follows "Changing the peer credential" in docs/security.md:
// first to a new secret, and then to a private CA.
func TestPeerCredentialsChangeWithoutAnOutage(t *testing.T) {
	t.Parallel()
	var environment []string
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 3, Secure: true, ChooseEnvironment: func(string) []string { return environment }})
	runner, ctx, directory := commandRunner{t, cluster}, clustertest.NewContext(t), t.TempDir()
	runner.expectSuccess("", "sql", "CREATE TABLE writes (id INTEGER PRIMARY KEY)")
	oldSecretPath, newSecretPath := filepath.Join(directory, "old"), runner.generateSecret()
	require.NoError(t, errors.Join(os.Rename(cluster.SecretPath(), oldSecretPath), os.Rename(newSecretPath, cluster.SecretPath())))
	certificatePath, keyPath := filepath.Join(directory, "peer.pem"), filepath.Join(directory, "peer.key")
	require.NoError(t, exec.Command("openssl", "req", "-x509", "-newkey", "ed25519", "-noenc", "-subj", "/OU=freight",
		"-addext", "extendedKeyUsage=serverAuth,clientAuth", "-keyout", keyPath, "-out", certificatePath).Run())
	privateCA := []string{"QUORATE_PEER_CA_FILE=" + certificatePath, "QUORATE_PEER_CERT_FILE=" + certificatePath, "QUORATE_PEER_KEY_FILE=" + keyPath}

	options := cluster.GetClientOptions()
	options.TLSConfig.RootCAs = options.TLSConfig.RootCAs.Clone()
	options.TLSConfig.RootCAs.AppendCertsFromPEM([]byte(runner.expectSuccess("CERTIFICATE", "secret", "export-ca", cluster.SecretPath())))
	connect := func(urls ...string) *client.Client {
		options.URLs, options.RetryTimeout, options.DisableLeaderTracking = urls, clustertest.Timeout, true
		connection, err := client.New(options)
		require.NoError(t, err)
		t.Cleanup(connection.Close)
		return connection
	}
	writer, acknowledgedCount := connect(cluster.URLs()...), int64(0)
	loadContext, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	var load errgroup.Group
	load.Go(func() (err error) {
		for ; err == nil && timeutil.Sleep(loadContext, 10*time.Millisecond); acknowledgedCount++ {
			_, err = writer.Execute(ctx, "INSERT INTO writes DEFAULT VALUES")
		}
		return err
	})

	for _, environment = range [][]string{
		{"QUORATE_PREVIOUS_SECRET_FILE=" + oldSecretPath}, nil,
		append([]string{"QUORATE_PREVIOUS_SECRET_FILE=" + cluster.SecretPath()}, privateCA...), privateCA,
	} {
		for _, node := range cluster.Nodes() { // A node becomes ready only beside peers that are still at the previous step.
			require.NoError(t, errors.Join(node.Terminate(ctx), node.Start()))
			probe := connect(node.URL())
			require.NoError(t, localcluster.WaitUntil(ctx, cluster.Nodes(), func() error { return probe.CheckReady(ctx) }))
		}
	}
	stopLoad()
	require.NoError(t, load.Wait())
	result, err := writer.Query(ctx, "SELECT count(*) FROM writes")
	if err != nil || result.Rows[0][0] != acknowledgedCount {
		t.Fatalf("rows = %v with error %v, expected %d", result.Rows, err, acknowledgedCount)
	}
}
