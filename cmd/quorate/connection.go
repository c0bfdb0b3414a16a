package main

import (
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"quorate/api"
	"quorate/client"
	"quorate/internal/security"
)

// connectionFlags say how a client command reaches a cluster. No flag holds a secret, because every
// user of a host can read a process's arguments.
type connectionFlags struct {
	urls                       []string
	user, passwordFile, caFile string
	retryTimeout               time.Duration
	contextsFile, contextName  string
	urlFlag                    *pflag.Flag
}

func addConnectionFlags(flags *pflag.FlagSet) *connectionFlags {
	connection := &connectionFlags{}
	flags.StringSliceVar(&connection.urls, "url", []string{"127.0.0.1:4001"}, "HTTP `URL` of a node, or several separated by commas")
	flags.StringVar(&connection.user, "user", api.DefaultUser, "user `NAME`")
	flags.StringVar(&connection.passwordFile, "password-file", "",
		"`FILE` with the user's password (default: the variable QUORATE_PASSWORD)")
	flags.StringVar(&connection.caFile, "ca-file", "",
		"PEM `FILE` of the CA that signs the nodes' certificates (default: the system's CAs)")
	flags.DurationVar(&connection.retryTimeout, "retry-timeout", 10*time.Second, "how long to retry while the cluster is unavailable")
	flags.StringVar(&connection.contextsFile, "contexts", "", "YAML `FILE` with the connection flags of named clusters")
	flags.StringVar(&connection.contextName, "context", "", "`NAME` of a cluster in --contexts")
	connection.urlFlag = flags.Lookup("url")
	return connection
}

// getClientOptions uses only the given URLs, because the addresses that nodes advertise are often
// unreachable from an operator's machine.
func (f *connectionFlags) getClientOptions() (options client.Options, err error) {
	if f.contextName != "" {
		if f, err = f.selectContext(); err != nil {
			return options, err
		}
	}
	if strings.Contains(strings.Join(f.urls, ""), "@") {
		return options, errors.New("--url must not contain credentials; use --user with --password-file or QUORATE_PASSWORD")
	}
	options = client.Options{
		URLs: f.urls, User: f.user, Password: os.Getenv("QUORATE_PASSWORD"), RetryTimeout: f.retryTimeout, DisableLeaderTracking: true,
	}
	if f.passwordFile != "" {
		if options.Password, err = security.ReadPasswordFile(f.passwordFile); err != nil {
			return options, fmt.Errorf("--password-file: %w", err)
		}
	}
	if f.caFile != "" {
		options.TLSConfig = &tls.Config{}
		if options.TLSConfig.RootCAs, err = security.ReadCAFile(f.caFile); err != nil {
			return options, fmt.Errorf("--ca-file: %w", err)
		}
	}
	return options, nil
}

// clientAction is the body of a command that talks to a cluster.
type clientAction func(command *cobra.Command, cluster *client.Client, arguments []string) error

// newClientCommand returns a command with the connection flags that runs action.
func newClientCommand(use, summary string, validateArguments cobra.PositionalArgs, action clientAction) *cobra.Command {
	command := &cobra.Command{Use: use, Short: summary, Args: validateArguments}
	connection := addConnectionFlags(command.Flags())
	command.RunE = func(command *cobra.Command, arguments []string) error {
		options, err := connection.getClientOptions()
		if err != nil {
			return err
		}
		cluster, err := client.New(options)
		if err != nil {
			return err
		}
		defer cluster.Close()
		return addConnectionHint(action(command, cluster, arguments))
	}
	return command
}

func addConnectionHint(err error) error {
	if _, found := errors.AsType[*tls.CertificateVerificationError](err); found {
		return fmt.Errorf("%w (check --ca-file; `quorate secret export-ca` prints the CA of a cluster secret)", err)
	}
	if client.GetErrorClass(err) == client.ClassUnauthenticated {
		return fmt.Errorf("%w (check --user, and --password-file or QUORATE_PASSWORD)", err)
	}
	return err
}

// newCommandGroup returns a command that only holds subcommands. An unknown one is an error.
func newCommandGroup(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs}
	group.RunE = func(*cobra.Command, []string) error { return group.Help() }
	group.AddCommand(subcommands...)
	return group
}
