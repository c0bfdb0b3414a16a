package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"quorate/client"
)

// newReportCommand returns a command that fetches a document and prints it as text or as JSON. It
// then fails if one of checks does.
func newReportCommand[T any](
	name, summary string, fetch func(*client.Client, context.Context) (T, error), printText func(io.Writer, T), checks ...func(T) error,
) *cobra.Command {
	var printsJSON bool
	command := newClientCommand(name, summary, cobra.NoArgs, func(command *cobra.Command, cluster *client.Client, _ []string) error {
		document, err := fetch(cluster, command.Context())
		if err == nil && printsJSON {
			err = printJSON(command.OutOrStdout(), document)
		} else if err == nil {
			printText(command.OutOrStdout(), document)
		}
		for index := 0; index < len(checks) && err == nil; index++ {
			err = checks[index](document)
		}
		return err
	})
	command.Flags().BoolVar(&printsJSON, "json", false, "print JSON")
	return command
}

func printJSON(output io.Writer, document any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(document)
}

// printTable prints one aligned line for each of rows. Tabs separate the titles in header.
func printTable[T any](output io.Writer, header string, rows []T, listCells func(T) []any) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, header)
	for _, row := range rows {
		fmt.Fprintf(table, "%v"+strings.Repeat("\t%v", strings.Count(header, "\t"))+"\n", listCells(row)...)
	}
	table.Flush()
}

func formatBytes[T int64 | uint64 | float64](byteCount T) string {
	value, text := float64(byteCount), fmt.Sprintf("%.0f B", float64(byteCount))
	for _, unit := range []string{"KiB", "MiB", "GiB", "TiB"} {
		if value /= 1024; value >= 1 {
			text = fmt.Sprintf("%.1f %s", value, unit)
		}
	}
	return text
}

// newProgressBar returns a bar that is visible only on a terminal. totalBytes is -1 if unknown.
func newProgressBar(command *cobra.Command, description string, totalBytes int64) *progressbar.ProgressBar {
	output := command.ErrOrStderr()
	if !isTerminal(output) {
		output = io.Discard
	}
	return progressbar.NewOptions64(totalBytes,
		progressbar.OptionSetWriter(output), progressbar.OptionSetDescription(description), progressbar.OptionShowBytes(true),
		progressbar.OptionShowCount(), progressbar.OptionUseIECUnits(true), progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionClearOnFinish())
}

// printSuccess prints one line unless err is set, and returns err.
func printSuccess(command *cobra.Command, err error, format string, arguments ...any) error {
	if err == nil {
		fmt.Fprintf(command.OutOrStdout(), format+"\n", arguments...)
	}
	return err
}
