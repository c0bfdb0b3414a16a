package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"quorate/api"
	"quorate/client"
)

func init() { registerCommand(newQueryCommand) }

func newQueryCommand() *cobra.Command {
	cancelQuery := func(command *cobra.Command, cluster *client.Client, arguments []string) error {
		return printSuccess(command, cluster.CancelQuery(command.Context(), arguments[0]), "Canceled %s.", arguments[0])
	}
	return newCommandGroup("query", "Find and cancel statements on all nodes",
		newQueryReportCommand("list", "List the running statements and open transactions, oldest first", (*client.Client).ListRunningQueries,
			"ID\tAGE\tWAITING FOR\tUSER\tCLIENT\tPROTOCOL\tSTATEMENT", func(running api.Query) []any {
				return append([]any{running.ID, formatSeconds(running.Seconds), running.WaitingFor}, listOriginCells(running)...)
			}),
		newQueryReportCommand("slow", "List the recent slow statements, newest first", (*client.Client).ListSlowQueries,
			"STARTED\tDURATION\tROWS\tERROR\tUSER\tCLIENT\tPROTOCOL\tSTATEMENT", func(slow api.Query) []any {
				cells := []any{slow.StartTime.Format(time.RFC3339), formatSeconds(slow.Seconds), slow.RowCount, cmp.Or(slow.ErrorClass, "-")}
				return append(cells, listOriginCells(slow)...)
			}),
		newQueryReportCommand("stats", "Show totals for each statement, largest total time first", (*client.Client).ListQueryStatistics,
			"CALLS\tTOTAL\tMEAN\tMAX\tROWS\tERRORS\tSTATEMENT", func(totals api.QueryStatistics) []any {
				return []any{
					totals.CallCount, formatSeconds(totals.TotalSeconds), formatSeconds(totals.TotalSeconds / float64(totals.CallCount)),
					formatSeconds(totals.MaxSeconds), totals.RowCount, totals.ErrorCount, replaceUnprintable(totals.SQL),
				}
			}),
		newClientCommand("cancel ID", "Cancel a statement, or roll back a transaction", cobra.ExactArgs(1), cancelQuery))
}

func newQueryReportCommand[Entry any](
	name, summary string, fetch func(*client.Client, context.Context) (api.QueryReport[Entry], error), header string, listCells func(Entry) []any,
) *cobra.Command {
	return newReportCommand(name, summary, fetch, func(output io.Writer, report api.QueryReport[Entry]) {
		printTable(output, header, report.Queries, listCells)
		if report.OmittedCount > 0 {
			fmt.Fprintf(output, "%d more are omitted.\n", report.OmittedCount)
		}
		for _, nodeID := range slices.Sorted(maps.Keys(report.NodeErrors)) {
			fmt.Fprintf(output, "MISSING: the statements of node %s: %s\n", nodeID, report.NodeErrors[nodeID])
		}
	})
}

func listOriginCells(entry api.Query) []any {
	return []any{replaceUnprintable(cmp.Or(entry.User, "-")), entry.ClientAddress, entry.Protocol, replaceUnprintable(entry.SQL)}
}

// replaceUnprintable keeps a client's text from controlling the operator's terminal.
func replaceUnprintable(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsPrint(character) {
			return character
		}
		return unicode.ReplacementChar
	}, text)
}

func formatSeconds(seconds float64) string {
	if seconds < 1 {
		return fmt.Sprintf("%.2f ms", 1000*seconds)
	}
	return fmt.Sprintf("%.1f s", seconds)
}
