package main

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"quorate/api"
	"quorate/client"
)

func init() { registerCommand(newJobCommand) }

func newJobCommand() *cobra.Command {
	cancelJob := func(command *cobra.Command, cluster *client.Client, arguments []string) error {
		return printSuccess(command, cluster.CancelJob(command.Context(), arguments[0]), "Job %s has ended.", arguments[0])
	}
	return newCommandGroup("job", "Follow and cancel index builds, batched statements and other long operations",
		newReportCommand("list", "List the running jobs with their progress, oldest first", (*client.Client).ListJobs, printJobs),
		newClientCommand("cancel ID", "Roll back a job, or stop a batched statement after its last batch", cobra.ExactArgs(1), cancelJob))
}

func printJobs(output io.Writer, jobs []api.Job) {
	printTable(output, "ID\tKIND\tPHASE\tPROGRESS\tAGE\tTIME LEFT\tROWS\tSTATEMENT", jobs, func(job api.Job) []any {
		return []any{
			job.ID, job.Kind, job.Phase, fmt.Sprintf("%.0f%%", 100*job.Progress), time.Since(job.StartedAt).Round(time.Second),
			job.FormatTimeLeft(), job.RowsAffected, replaceUnprintable(cmp.Or(job.SQL, "-")),
		}
	})
}
