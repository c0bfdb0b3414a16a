package shell

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/peterh/liner"

	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// RunInteractive reads from the terminal until .quit, the end of input or SIGTERM. Ctrl-C cancels
// the running statement or discards the unfinished one. An empty historyPath keeps no history file.
func (s *Shell) RunInteractive(historyPath string) error {
	s.isInteractive = true
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	editor, unreadInput, err := newEditor()
	if err != nil {
		return err
	}
	defer editor.Close()
	editor.SetCtrlCAborts(true)
	editor.SetMultiLineMode(true)
	editor.SetTabCompletionStyle(liner.TabPrints)
	editor.SetWordCompleter(s.completeWord)
	if history, err := os.ReadFile(historyPath); err == nil {
		_, _ = editor.ReadHistory(bytes.NewReader(history)) // It keeps the lines before a damaged one.
	}
	if historyPath != "" {
		defer s.saveHistory(editor, historyPath)
	}
	s.printMessage("End each statement with a semicolon. Enter .help for the commands.")
	ended := make(chan error, 1)
	go func() { ended <- s.endSession(s.runEntries(ctx, editor, unreadInput)) }()
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (s *Shell) runEntries(ctx context.Context, editor *liner.State, unreadInput *os.File) error {
	for {
		entry, err := s.readEntry(editor)
		switch {
		case errors.Is(err, liner.ErrPromptAborted):
			continue
		case errors.Is(err, io.EOF):
			s.printMessage("")
			return nil
		case err != nil:
			return err
		}
		for _, line := range formatHistoryLines(entry) {
			editor.AppendHistory(line)
		}
		entryContext, stop := signal.NotifyContext(ctx, os.Interrupt)
		err = s.runItems(entryContext, (&inputBuffer{isPostgres: s.isPostgres()}).addText(entry, true))
		if entryContext.Err() != nil { // Input from before Ctrl-C may depend on the canceled statement.
			discardInput(unreadInput)
		}
		stop()
		if errors.Is(err, errQuit) {
			return nil
		}
		if err != nil {
			s.printMessage("Error: %v", err)
		}
	}
}

// readEntry reads lines until no statement is unfinished.
func (s *Shell) readEntry(editor *liner.State) (string, error) {
	var entry strings.Builder
	input := inputBuffer{isPostgres: s.isPostgres()}
	name := cmp.Or(s.options.Database, query.DefaultDatabase)
	prompt := name + "> "
	if s.transaction != nil {
		prompt = name + "*> "
	}
	for ; entry.Len() == 0 || input.isIncomplete(); prompt = "    ...> " {
		s.unfinishedText = input.pending.String()
		line, err := editor.Prompt(prompt)
		if err != nil {
			return "", err
		}
		line = strings.ReplaceAll(line, tabPlaceholder, "\t")
		entry.WriteString(line + "\n")
		input.addText(line+"\n", false)
	}
	return entry.String(), nil
}

// formatHistoryLines joins the lines of entry unless that changes its meaning, as it does after a
// line comment or within a string.
func formatHistoryLines(entry string) []string {
	lines := strings.FieldsFunc(entry, func(character rune) bool { return character == '\n' })
	joined := strings.Join(lines, " ")
	hasSameText := func(first, second syntax.Token) bool { return first.Text == second.Text }
	if len(lines) > 1 && slices.EqualFunc(syntax.Tokenize(entry), syntax.Tokenize(joined), hasSameText) {
		return []string{joined}
	}
	return lines
}

func (s *Shell) saveHistory(editor *liner.State, path string) {
	var history bytes.Buffer
	_, err := editor.WriteHistory(&history)
	if err = errors.Join(err, os.WriteFile(path, history.Bytes(), 0o600)); err != nil {
		s.printMessage("History was not saved: %v", err)
	}
}
