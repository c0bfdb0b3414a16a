package shell

import (
	"bytes"
	"errors"
	"io"
	"os"
	"time"

	"github.com/peterh/liner"
	"golang.org/x/sys/unix"
)

const (
	// tabPlaceholder is a tab of the text while it is in the line editor, which takes every tab for the completion key.
	// Unicode reserves it for such internal use.
	tabPlaceholder = "\uFDD0"
	// maxPasteGap is the longest time between two parts of pasted text.
	maxPasteGap = 20 * time.Millisecond
)

// newEditor returns a line editor of standard input that keeps pasted tabs.
func newEditor() (*liner.State, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	terminal := os.Stdin
	go func() {
		defer writer.Close()
		copyKeepingPastedTabs(writer, terminal)
	}()
	os.Stdin = reader // NewLiner takes no reader. It sets the modes on descriptor 0.
	defer func() { os.Stdin = terminal }()
	return liner.NewLiner(), nil
}

// copyKeepingPastedTabs replaces each tab that further input follows at once, until an end of source or destination.
func copyKeepingPastedTabs(destination io.Writer, source *os.File) {
	for buffer := make([]byte, 4<<10); ; {
		byteCount, readErr := source.Read(buffer)
		input := buffer[:byteCount]
		text := bytes.TrimRight(input, "\t")
		if len(text) < len(input) && waitForInput(source) {
			text = input
		}
		output := append(bytes.ReplaceAll(text, []byte("\t"), []byte(tabPlaceholder)), input[len(text):]...)
		if _, err := destination.Write(output); err != nil || readErr != nil {
			return
		}
	}
}

// waitForInput reports whether source becomes readable within maxPasteGap.
func waitForInput(source *os.File) bool {
	for {
		readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(source.Fd()), Events: unix.POLLIN}}, int(maxPasteGap.Milliseconds()))
		if !errors.Is(err, unix.EINTR) {
			return readyCount > 0
		}
	}
}
