package faults

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"quorate/api"
	"quorate/client"
	"quorate/internal/harness/faults/history"
	"quorate/internal/security"
)

const (
	applicationUser     = "application"
	productionMemoryMiB = 384

	archiveDirectoryName = "archive"
	archiveKeyFileName   = "archive-key"
)

// buildArchiveArguments returns the flags that select the archive of the cluster in directory.
func buildArchiveArguments(directory string) []string {
	return []string{
		"--archive-url", "file://" + filepath.Join(directory, archiveDirectoryName),
		"--archive-key-file", filepath.Join(directory, archiveKeyFileName),
	}
}

func buildProductionArguments(directory string) []string {
	return append(buildArchiveArguments(directory), "--archive-checkpoint-interval", "20s", "--memory-mib", strconv.Itoa(productionMemoryMiB))
}

// startProductionNodes creates the archive, starts the nodes and adds applicationUser.
func (t *trial) startProductionNodes(ctx context.Context) (err error) {
	t.network.peerTLS, err = security.NewPeerTLS(security.PeerTLSOptions{SecretFile: t.cluster.SecretPath()})
	err = errors.Join(err, os.Mkdir(filepath.Join(t.cluster.Directory(), archiveDirectoryName), 0o700),
		os.WriteFile(filepath.Join(t.cluster.Directory(), archiveKeyFileName), []byte(security.GenerateSecret()), 0o600))
	if err != nil {
		return err
	}
	if err := t.cluster.StartNodes(); err != nil {
		return err
	}
	t.applicationPassword = rand.Text()
	return t.retryAdministration(ctx, func(ctx context.Context, nodeClient *client.Client) error {
		return nodeClient.PutUser(ctx, api.User{Name: applicationUser, Role: "dml"}, t.applicationPassword)
	})
}

// getApplicationOptions returns the client options of the workloads, which need no administrator.
func (t *trial) getApplicationOptions() client.Options {
	options := t.cluster.GetClientOptions()
	if t.options.IsProduction {
		options.User, options.Password = applicationUser, t.applicationPassword
	}
	return options
}

// checkPeakMemory compares the peak resident set size of each running process with productionMemoryMiB.
func (t *trial) checkPeakMemory() error {
	if !t.options.IsProduction {
		return nil
	}
	for _, node := range t.listRunningNodes() {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.ProcessID()))
		_, field, _ := strings.Cut(string(status), "VmHWM:")
		var peakKiB int
		if err == nil {
			_, err = fmt.Sscan(field, &peakKiB)
		}
		if err != nil {
			return errors.Join(fmt.Errorf("read the peak memory of node %s: %w", node.ID, err), node.CheckUnexpectedExit())
		}
		if peakKiB > productionMemoryMiB<<10 {
			return fmt.Errorf("%w: node %s used %d KiB with --memory-mib %d", history.ErrViolation, node.ID, peakKiB, productionMemoryMiB)
		}
		t.counters.addCount("checks/peak-memory", 1)
	}
	return nil
}
