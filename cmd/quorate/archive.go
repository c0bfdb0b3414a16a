package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"quorate/internal/storage/archive"
	"quorate/internal/storage/pagestore"
)

func init() { registerCommand(newArchiveCommand) }

func newArchiveCommand() *cobra.Command {
	var flags archiveListFlags
	list := &cobra.Command{
		Use: "list", Short: "Show the times that the archive can restore, and its largest changes", Args: cobra.NoArgs, RunE: flags.runList,
	}
	flags.register(list.Flags())
	list.Flags().Var(timeFlag{&flags.since}, "since", "show only changes from this RFC 3339 `TIME` on")
	list.Flags().Var(timeFlag{&flags.until}, "until", "show only changes up to this RFC 3339 `TIME`")
	list.Flags().Uint16Var(&flags.limit, "limit", 10, "`COUNT` of changes to show")
	list.Flags().BoolVar(&flags.showsAll, "all", false, "download the log and show every change instead of the largest")
	list.Flags().BoolVar(&flags.printsJSON, "json", false, "print JSON")
	verify := &cobra.Command{
		Use: "verify", Short: "Read the whole archive and report missing or damaged objects", Args: cobra.NoArgs, RunE: flags.runVerify,
	}
	flags.register(verify.Flags())
	return newCommandGroup("archive", "Inspect a continuous backup", list, verify)
}

type archiveListFlags struct {
	readArchiveFlags
	since, until         time.Time
	limit                uint16
	showsAll, printsJSON bool
}

// historyReport is one history in the output of `quorate archive list`.
type historyReport struct {
	History         string              `json:"history"`
	ClusterName     string              `json:"cluster_name"`
	ClusterID       string              `json:"cluster_id"`
	CheckpointCount int                 `json:"checkpoints"`
	FirstIndex      uint64              `json:"first_index"`
	LastIndex       uint64              `json:"last_index"`
	FirstTime       time.Time           `json:"first_time,omitzero"`
	LastTime        time.Time           `json:"last_time,omitzero"`
	Recoveries      []archive.Recovery  `json:"recoveries,omitempty"`
	Error           string              `json:"error,omitempty"`
	Changes         []archive.Change    `json:"changes"`
	Operations      []archive.Operation `json:"operations"`
}

func (f *archiveListFlags) runList(command *cobra.Command, _ []string) error {
	coverages, err := f.listCoverage(command)
	if err != nil {
		return err
	}
	var reports []historyReport
	for _, coverage := range coverages {
		report := buildHistoryReport(coverage)
		if err := f.addChanges(command.Context(), &report, coverage.History); err != nil {
			return err
		}
		if err := coverage.FindMissingObject(command.Context()); errors.Is(err, archive.ErrDamaged) {
			report.Error = cmp.Or(report.Error, err.Error())
		} else if err != nil {
			return err
		}
		reports = append(reports, report)
	}
	if f.printsJSON {
		return printJSON(command.OutOrStdout(), map[string]any{"histories": reports})
	}
	for _, report := range reports {
		printHistoryReport(command.OutOrStdout(), report)
	}
	return nil
}

func (f *archiveListFlags) addChanges(ctx context.Context, report *historyReport, history *archive.History) error {
	segments, err := history.ListSegments(ctx, 0)
	if err != nil {
		return err
	}
	until := cmp.Or(f.until, time.Now().AddDate(100, 0, 0))
	changes, err := history.ListChanges(ctx, segments, f.since, until, f.showsAll)
	if err != nil {
		return err
	}
	report.Operations = archive.FindOperations(segments, f.since, until)
	if !f.showsAll {
		changes = selectLargestChanges(archive.RemoveSteps(changes, report.Operations), int(f.limit))
		report.Operations = report.Operations[max(len(report.Operations)-int(f.limit), 0):]
	}
	report.Changes = append([]archive.Change{}, changes...)
	return nil
}

// selectLargestChanges keeps the log order, and prefers the later of two equal changes.
func selectLargestChanges(changes []archive.Change, limit int) []archive.Change {
	slices.SortStableFunc(changes, func(first, second archive.Change) int { return cmp.Compare(first.PageCount, second.PageCount) })
	largest := changes[max(len(changes)-limit, 0):]
	slices.SortFunc(largest, func(first, second archive.Change) int { return cmp.Compare(first.Index, second.Index) })
	return largest
}

func buildHistoryReport(coverage archive.Coverage) historyReport {
	report := historyReport{
		History: coverage.ID.String(), ClusterName: coverage.Head.ClusterName, ClusterID: coverage.ID.ClusterID,
		CheckpointCount: len(coverage.Checkpoints), LastIndex: coverage.LastIndex, LastTime: coverage.Head.EndTime, Recoveries: coverage.Recoveries,
	}
	if start, found := coverage.FindStart(); found {
		report.FirstIndex, report.FirstTime = start.EndIndex, start.EndTime.Add(time.Millisecond)
	}
	if coverage.HeadError != nil {
		report.Error = coverage.HeadError.Error()
	}
	return report
}

func printHistoryReport(output io.Writer, report historyReport) {
	fmt.Fprintf(output, "History:      %s\nCluster:      %s, ID %s\nCheckpoints:  %d\n", report.History,
		selectText(report.ClusterName == "", "no name", fmt.Sprintf("%q", report.ClusterName)), report.ClusterID, report.CheckpointCount)
	if report.Error != "" {
		fmt.Fprintf(output, "Error:        %s\n", report.Error)
	}
	switch {
	case report.LastTime.IsZero():
	case report.FirstTime.IsZero():
		fmt.Fprintln(output, "Restores:     nothing, because it has no complete checkpoint")
	default:
		fmt.Fprintf(output, "Restores:     %s to %s, indexes %d to %d\n",
			archive.FormatTime(report.FirstTime), archive.FormatTime(report.LastTime), report.FirstIndex, report.LastIndex)
	}
	for _, recovery := range report.Recoveries {
		fmt.Fprintf(output, "Except:       %s\n", recovery)
	}
	fmt.Fprintln(output)
	if len(report.Operations) > 0 {
		fmt.Fprintln(output, "Schema changes and bulk writes:")
		printTable(output, "TIME\tINDEX\tUNTIL\tSTATE BEFORE IT", report.Operations, func(operation archive.Operation) []any {
			return []any{
				archive.FormatTime(operation.Time), operation.Index, archive.FormatTime(operation.LastTime),
				fmt.Sprintf("--index %d", operation.Index-1),
			}
		})
		fmt.Fprintln(output)
	}
	if len(report.Changes) > 0 {
		fmt.Fprintln(output, "Changes:")
		printTable(output, "TIME\tINDEX\tPAGES\tSIZE\tSTATE BEFORE IT", report.Changes, func(change archive.Change) []any {
			return []any{
				archive.FormatTime(change.Time), change.Index, change.PageCount, formatBytes(change.PageCount * pagestore.PageSize),
				fmt.Sprintf("--index %d", change.Index-1),
			}
		})
		fmt.Fprintln(output)
	}
}

func (f *readArchiveFlags) runVerify(command *cobra.Command, _ []string) error {
	coverages, err := f.listCoverage(command)
	if err != nil {
		return err
	}
	problemCount := 0
	for _, coverage := range coverages {
		progress := archiveProgress{command: command}
		problems, err := coverage.Verify(command.Context(), progress.beginPhase)
		progress.finishPhase()
		for _, problem := range problems {
			fmt.Fprintln(command.OutOrStdout(), problem)
		}
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "%s: %s\n", selectText(len(problems) == 0, "Intact", "DAMAGED"), coverage)
		problemCount += len(problems)
	}
	switch _, isRestorable := coverages[len(coverages)-1].FindStart(); {
	case problemCount > 0:
		return fmt.Errorf("%w (problems: %d)", archive.ErrDamaged, problemCount)
	case !isRestorable:
		return errors.New("the newest history cannot be restored until its first checkpoint is complete")
	}
	for position, coverage := range coverages {
		for _, other := range coverages[:position] {
			if other.IsConcurrentWith(coverage.History) {
				return fmt.Errorf("two clusters wrote histories %s and %s at the same time; "+
					"give the copy its own --archive-url and delete the directory of its history", other.ID, coverage.ID)
			}
		}
	}
	return nil
}

// archiveProgress shows one progress bar after another.
type archiveProgress struct {
	command *cobra.Command
	bar     *progressbar.ProgressBar
}

// beginPhase is an archive.Progress.
func (p *archiveProgress) beginPhase(phase string, total int64, countsBytes bool) func(int64) {
	p.finishPhase()
	bar := newProgressBar(p.command, phase, max(total, 1))
	progressbar.OptionShowBytes(countsBytes)(bar)
	p.bar = bar
	return func(count int64) { _ = bar.Add64(count) }
}

func (p *archiveProgress) finishPhase() {
	if p.bar != nil {
		_ = p.bar.Finish()
	}
}
