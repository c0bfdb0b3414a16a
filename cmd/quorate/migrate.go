package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/cli/migration"
)

func init() { registerCommand(newMigrateCommand) }

type migrateFlags struct {
	printsSchema bool
	schemaPath   string
}

func newMigrateCommand() *cobra.Command {
	var flags migrateFlags
	command := newClientCommand("migrate DATABASE", "Copy the tables of the database quorate into a new PostgreSQL database",
		cobra.MaximumNArgs(1), flags.runMigration)
	command.Long = command.Short + ".\n\nStop the application's writes first. The source is not changed, and every value of the copy is verified.\n" +
		"After a failure the new database is dropped."
	command.Example = "  quorate migrate billing\n  quorate migrate --print-schema > billing.sql\n  quorate migrate billing --schema billing.sql"
	command.Flags().BoolVar(&flags.printsSchema, "print-schema", false, "only print the converted definitions, for editing")
	command.Flags().StringVar(&flags.schemaPath, "schema", "", "use the definitions in `FILE`, an edited result of --print-schema")
	command.MarkFlagsMutuallyExclusive("print-schema", "schema")
	return command
}

func (f *migrateFlags) runMigration(command *cobra.Command, cluster *client.Client, arguments []string) error {
	if len(arguments) == 0 && !f.printsSchema {
		return errors.New("name the new database, or pass --print-schema")
	}
	schema, err := f.loadSchema(command.Context(), cluster)
	switch {
	case err != nil:
		return err
	case f.printsSchema:
		_, err := fmt.Fprint(command.OutOrStdout(), schema)
		return err
	case len(schema.Problems) > 0:
		return fmt.Errorf("nothing was copied, because these definitions have no automatic conversion:\n\n%s\n\n"+
			"Save the output of --print-schema, complete it, and pass it as --schema", strings.Join(schema.Problems, "\n\n"))
	}
	for _, note := range schema.Notes {
		fmt.Fprintln(command.OutOrStdout(), "Note:", note)
	}
	run := migration.Migration{Cluster: cluster, Database: arguments[0], Schema: schema, Output: command.OutOrStdout()}
	if err := run.Run(command.Context()); err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "The database %s is ready. The database quorate is unchanged.\n", arguments[0])
	return nil
}

func (f *migrateFlags) loadSchema(ctx context.Context, cluster *client.Client) (*migration.Schema, error) {
	if f.schemaPath == "" {
		return migration.ConvertSchema(ctx, cluster)
	}
	content, err := os.ReadFile(f.schemaPath)
	if err != nil {
		return nil, err
	}
	return migration.ParseSchema(string(content))
}
