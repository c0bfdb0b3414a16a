package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"quorate/internal/security"
)

func init() { registerCommand(newSecretCommand) }

func newSecretCommand() *cobra.Command {
	return newCommandGroup("secret", "Create a cluster secret and export its CA certificate",
		&cobra.Command{
			Use: "generate FILE", Short: "Write a random cluster secret or password to a new file",
			Args: cobra.ExactArgs(1), RunE: generateSecret,
		},
		&cobra.Command{
			Use: "export-ca SECRET_FILE", Short: "Print the CA certificate with which clients verify the nodes",
			Args: cobra.ExactArgs(1), RunE: exportCA,
		},
	)
}

func generateSecret(_ *cobra.Command, arguments []string) error {
	file, err := os.OpenFile(arguments[0], os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, security.GenerateSecret())
	return errors.Join(err, file.Sync(), file.Close())
}

func exportCA(command *cobra.Command, arguments []string) error {
	certificate, err := security.ExportCA(arguments[0])
	if err == nil {
		_, err = command.OutOrStdout().Write(certificate)
	}
	return err
}
