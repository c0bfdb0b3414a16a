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

func init() {
	registerCommand(newJobCommand)
	registerCommand(func() *cobra.Command {
		return newReportCommand("retention", "List the tables whose rows expire, with their backlog", (*client.Client).ListRetentions, printRetentions)
	})
}

func newJobCommand() *cobra.Command {
	cancelJob := func(command *cobra.Command, cluster *client.Client, arguments []string) error {
		return printSuccess(command, cluster.CancelJob(command.Context(), arguments[0]), "Job %s has ended.", arguments[0])
	}
	resumeJob := func(command *cobra.Command, cluster *client.Client, arguments []string) error {
		return printSuccess(command, cluster.ResumeJob(command.Context(), arguments[0]), "Job %s is running. `quorate job list` shows its progress.", arguments[0])
	}
	return newCommandGroup("job", "Follow, resume and cancel index builds, batched statements and other long operations",
		newReportCommand("list", "List the running and paused jobs with their progress, oldest first", (*client.Client).ListJobs, printJobs),
		newClientCommand("resume ID", "Continue a paused batched statement after its last batch", cobra.ExactArgs(1), resumeJob),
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

func printRetentions(output io.Writer, retentions []api.Retention) {
	printTable(output, "DATABASE\tTABLE\tBACKLOG\tDELETED\tFAILING\tSEARCH\tERROR", retentions, func(retention api.Retention) []any {
		backlog := fmt.Sprint(retention.BacklogRows)
		if retention.HasLargerBacklog {
			backlog = "over " + backlog
		}
		return []any{
			replaceUnprintable(retention.Database), replaceUnprintable(retention.Table), backlog, retention.DeletedRows, retention.FailingRows,
			time.Duration(retention.SearchSeconds * float64(time.Second)).Round(time.Millisecond), replaceUnprintable(cmp.Or(retention.Error, "-")),
		}
	})
}
