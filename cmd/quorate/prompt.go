package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/peterh/liner"
	"github.com/spf13/cobra"
	"golang.org/x/term"
)

func isTerminal(stream any) bool {
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

func isInteractive(command *cobra.Command) bool {
	return isTerminal(command.InOrStdin()) && isTerminal(command.OutOrStdout())
}

// readAnswer shows prompt on the terminal. readLine is the Prompt or the PasswordPrompt method.
func readAnswer(readLine func(*liner.State, string) (string, error), prompt string) (string, error) {
	editor := liner.NewLiner()
	defer editor.Close()
	editor.SetCtrlCAborts(true)
	return readLine(editor, prompt)
}

func addConfirmationFlag(command *cobra.Command) *cobra.Command {
	command.Flags().BoolP("yes", "y", false, "do not ask for confirmation on a terminal")
	return command
}

// confirmAction asks only on a terminal. command needs the flag of addConfirmationFlag.
func confirmAction(command *cobra.Command, question string) error {
	if isConfirmed, err := command.Flags().GetBool("yes"); err != nil || isConfirmed || !isInteractive(command) {
		return err
	}
	fmt.Fprintln(command.OutOrStdout(), question)
	answer, err := readAnswer((*liner.State).Prompt, "Continue? [y/N] ")
	if answer = strings.ToLower(strings.TrimSpace(answer)); err != nil || answer != "y" && answer != "yes" {
		return errors.New("not confirmed; nothing was changed")
	}
	return nil
}

// openStandardInput returns a reader whose blocked Read ends when the command is interrupted.
func openStandardInput(command *cobra.Command) io.Reader {
	reader, writer := io.Pipe()
	context.AfterFunc(command.Context(), func() { writer.CloseWithError(context.Cause(command.Context())) })
	go func() {
		_, err := io.Copy(writer, command.InOrStdin())
		writer.CloseWithError(err)
	}()
	return reader
}
