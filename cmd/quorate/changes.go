package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"quorate/api"
	"quorate/client"
	"quorate/internal/query"
)

func init() { registerCommand(newChangesCommand) }

func newChangesCommand() *cobra.Command {
	dropSlot := func(command *cobra.Command, cluster *client.Client, arguments []string) error {
		return printSuccess(command, cluster.DropSlot(command.Context(), arguments[0]), "Slot %s is dropped.", arguments[0])
	}
	confirmSlot := func(command *cobra.Command, cluster *client.Client, arguments []string) error {
		return printSuccess(command, cluster.ConfirmSlot(command.Context(), arguments[0], arguments[1]), "Slot %s is confirmed.", arguments[0])
	}
	return newCommandGroup("changes", "Stream committed changes to other systems", newCreateSlotCommand(), newFollowCommand(),
		newReportCommand("list", "List the slots with their backlogs", (*client.Client).ListSlots, printSlots),
		newClientCommand("confirm SLOT POSITION", "Let the cluster discard the changes up to a position", cobra.ExactArgs(2), confirmSlot),
		newClientCommand("drop SLOT", "Drop a slot and the changes that are retained for it", cobra.ExactArgs(1), dropSlot))
}

func newCreateSlotCommand() *cobra.Command {
	var slot api.Slot
	command := newClientCommand("create SLOT", "Retain changes for a new consumer from now on", cobra.ExactArgs(1),
		func(command *cobra.Command, cluster *client.Client, arguments []string) error {
			slot.Name = arguments[0]
			created, err := cluster.CreateSlot(command.Context(), slot)
			return printSuccess(command, err, "Slot %s starts at position %s.", created.Name, created.Position)
		})
	command.Flags().StringVar(&slot.Database, "database", query.DefaultDatabase, "`NAME` of the database")
	command.Flags().StringArrayVar(&slot.Tables, "table", nil, "`NAME` of a table; repeatable (default: all tables, also future ones)")
	command.Flags().StringVar(&slot.Consumer, "consumer", "", "`USER` who may read the slot besides the administrators (default: --user)")
	return command
}

func newFollowCommand() *cobra.Command {
	options := client.FeedOptions{IsPlain: true}
	command := newClientCommand("follow SLOT", "Print the changes of a slot as lines of JSON, until Ctrl-C", cobra.ExactArgs(1),
		func(command *cobra.Command, cluster *client.Client, arguments []string) error {
			options.Slot = arguments[0]
			output := bufio.NewWriterSize(command.OutOrStdout(), 64<<10)
			err := cluster.FollowChanges(command.Context(), options, func(change *client.Change) error {
				if _, err := output.Write(change.Line); err != nil || change.Type != api.ChangeCommit {
					return err
				}
				return output.Flush()
			})
			if command.Context().Err() != nil {
				return nil
			}
			if failure, _ := errors.AsType[*client.Error](err); failure != nil && failure.Reason == api.ReasonPositionLost {
				return fmt.Errorf("%w; start again with --snapshot", err)
			}
			return err
		})
	command.Long = command.Short + ".\n\nEach printed batch is confirmed, so the next run continues after it. A consumer that stores its own position\n" +
		"passes --no-confirm, and runs `quorate changes confirm` once it has stored a batch."
	command.Flags().BoolVar(&options.HasSnapshot, "snapshot", false, "start with the current rows")
	command.Flags().StringVar(&options.After, "after", "", "start after the batch with this `POSITION` (default: the confirmed one)")
	command.Flags().BoolVar(&options.DisableConfirmation, "no-confirm", false, "leave the slot's position as it is")
	command.MarkFlagsMutuallyExclusive("snapshot", "after")
	return command
}

func printSlots(output io.Writer, slots []api.Slot) {
	printTable(output, "NAME\tDATABASE\tTABLES\tCONSUMER\tPOSITION\tBACKLOG", slots, func(slot api.Slot) []any {
		tables, backlog := cmp.Or(strings.Join(slot.Tables, ", "), "all"), fmt.Sprintf("%d MiB", slot.BacklogBytes>>20)
		if slot.Plugin != "" {
			tables = "published"
		}
		if slot.IsLost {
			backlog = "LOST"
		}
		return []any{slot.Name, replaceUnprintable(slot.Database), replaceUnprintable(tables), replaceUnprintable(slot.Consumer), slot.Position, backlog}
	})
}
