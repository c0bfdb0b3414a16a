package main

import (
	"os"
	"os/signal"
	"syscall"
	"time"

	"quorate/internal/platform/logqueue"
)

// exitFlushTimeout is the longest time for which a blocked standard error delays the exit of a node.
const exitFlushTimeout = 2 * time.Second

// standardError carries the log of a node, and the error with which it exits.
var standardError = logqueue.New(os.Stderr)

// ignoreOutputSignals lets a node outlive the reader of its standard error, and write to a terminal from the background.
func ignoreOutputSignals() { signal.Ignore(syscall.SIGPIPE, syscall.SIGTTOU) }
