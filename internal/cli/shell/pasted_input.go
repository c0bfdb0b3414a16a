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
	// maxPacketBytes is below the size of the editor's buffer. A read drops the excess of a packet.
	maxPacketBytes = 1 << 10
)

// newEditor returns a line editor of standard input that keeps pasted tabs, and the queue of its unread input.
func newEditor() (*liner.State, *os.File, error) {
	reader, writer, err := newPacketQueue()
	if err != nil {
		return nil, nil, err
	}
	terminal := os.Stdin
	go func() {
		defer writer.Close()
		copyKeepingPastedTabs(writer, terminal)
	}()
	os.Stdin = reader // NewLiner takes no reader. It sets the modes on descriptor 0.
	defer func() { os.Stdin = terminal }()
	return liner.NewLiner(), reader, nil
}

// newPacketQueue is os.Pipe, except that one read returns one write. The editor therefore buffers no later line.
func newPacketQueue() (reader, writer *os.File, _ error) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	return os.NewFile(uintptr(descriptors[0]), "input"), os.NewFile(uintptr(descriptors[1]), "input"), nil
}

// writeLines writes text in parts of at most maxPacketBytes, none of which continues after the end of a line.
func writeLines(destination io.Writer, text []byte) error {
	for len(text) > 0 {
		length := min(len(text), maxPacketBytes)
		if index := bytes.IndexAny(text[:length], "\r\n"); index >= 0 {
			length = index + 1
		}
		if _, err := destination.Write(text[:length]); err != nil {
			return err
		}
		text = text[length:]
	}
	return nil
}

// discardInput reads queue until nothing has arrived for maxPasteGap.
func discardInput(queue *os.File) {
	for buffer := make([]byte, maxPacketBytes); waitForInput(queue); {
		if _, err := queue.Read(buffer); err != nil {
			return
		}
	}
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
		if err := writeLines(destination, output); err != nil || readErr != nil {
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
