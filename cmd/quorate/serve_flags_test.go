package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"quorate/internal/consensus/membership"
	"quorate/internal/harness/require"
	"quorate/internal/node/server"
)

const memberArguments = "--cluster-name freight --node-id n2 --join 127.0.0.1:4002,127.0.0.2:4002 "

// parseServeArguments builds the configuration of `quorate serve` and opens no listener.
func parseServeArguments(arguments string) (server.Config, error) {
	var parsed serveFlags
	flags := pflag.NewFlagSet("serve", pflag.ContinueOnError)
	parsed.register(flags)
	if err := flags.Parse(strings.Fields(arguments)); err != nil {
		return server.Config{}, err
	}
	if err := applyEnvironment(flags); err != nil {
		return server.Config{}, err
	}
	return parsed.buildConfig()
}

func TestServeDerivesAdvertisedAddresses(t *testing.T) {
	for arguments, expected := range map[string]membership.Addresses{
		"":                             {HTTP: "127.0.0.1:4001", Peer: "127.0.0.1:4002", Postgres: "127.0.0.1:4003"},
		"--http-addr [::1]:80":         {HTTP: "[::1]:80", Peer: "[::1]:81", Postgres: "[::1]:82"},
		"--insecure --http-addr :4001": {HTTP: "localhost:4001", Peer: "localhost:4002", Postgres: "localhost:4003"},
		memberArguments + "--insecure --http-addr :4001 --advertise-peer-addr db2:9": {HTTP: "db2:4001", Peer: "db2:9", Postgres: "db2:4003"},
	} {
		if config, err := parseServeArguments(arguments); err != nil || config.Node.Addresses != expected {
			t.Errorf("serve %s: addresses = %+v with error %v, expected %+v", arguments, config.Node.Addresses, err, expected)
		}
	}
}

func TestServeRefusesInvalidFlagsByName(t *testing.T) {
	for arguments, expected := range map[string]string{
		"--cluster-name freight":                       "--join",
		"--bootstrap-expect 3":                         "--join",
		"--node-id n1 --join 127.0.0.1:4002":           "--cluster-name",
		"--cluster-name freight --join 127.0.0.1:4002": "--node-id",
		"--accept-data-loss --archive-url file:///a --cluster-name freight --node-id n1 --join 127.0.0.1:4002": "recover --force",
		"--node-id ../n1":                   "--node-id",
		"--http-addr 127.0.0.1:0":           "--http-addr",
		"--http-addr 127.0.0.1:65534":       "--postgres-addr",
		"--postgres-addr 0.0.0.0:4003":      "--insecure",
		"--memory-mib 200":                  "raise --memory-mib",
		"--memory-mib 1024 --cache-mib 900": "lower --cache-mib",
		"--cache-mib -1":                    "--cache-mib",
		"--max-log-mib 9223372036854775807": "--max-log-mib",
		"--election-timeout 1ms":            "--election-timeout",
		"--checkpoint-interval 0s":          "--checkpoint-interval",
		"--log-level verbose":               "--log-level",
		"--log-format xml":                  "--log-format",

		memberArguments + "--join 127.0.0.3":                                 "--join",
		memberArguments + "--insecure --http-addr :4001":                     "--advertise-http-addr",
		memberArguments + "--peer-addr :4002 --advertise-peer-addr db2:4002": "--insecure",
	} {
		if _, err := parseServeArguments(arguments); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("serve %s: error = %v, expected one that names %s", arguments, err, expected)
		}
	}
}

func TestServeRequiresAuthenticationOutsideLoopbackOrWithAPassword(t *testing.T) {
	path := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(path, []byte(strings.Repeat("0123456789abcdef", 4)), 0o600))
	for arguments, expected := range map[string]bool{
		"":                             false,
		"--http-addr :4001 --insecure": false,
		"--http-addr :4001 --cluster-secret-file " + path: true,
		"--insecure --admin-password-file " + path:        true,
	} {
		if config, err := parseServeArguments(arguments); err != nil || config.Node.RequireAuthentication != expected {
			t.Errorf("serve %s: RequireAuthentication = %t with error %v, expected %t",
				arguments, config.Node.RequireAuthentication, err, expected)
		}
	}
}

func TestEnvironmentSetsOnlyOmittedFlags(t *testing.T) {
	t.Setenv("QUORATE_CLUSTER_NAME", "freight")
	t.Setenv("QUORATE_NODE_ID", "from-environment")
	t.Setenv("QUORATE_JOIN", "127.0.0.1:4002, 127.0.0.2:4002")
	config, err := parseServeArguments("--node-id from-flag")
	actual := config.Node
	if err != nil || actual.ClusterName != "freight" || actual.NodeID != "from-flag" ||
		!slices.Equal(actual.Join, []string{"127.0.0.1:4002", "127.0.0.2:4002"}) {
		t.Errorf("configuration = %+v with error %v", actual, err)
	}
	t.Setenv("QUORATE_CACHE_MIB", "1GB")
	if _, err := parseServeArguments(""); err == nil || !strings.Contains(err.Error(), "QUORATE_CACHE_MIB") {
		t.Errorf("error = %v, expected one that names QUORATE_CACHE_MIB", err)
	}
}
