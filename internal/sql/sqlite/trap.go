package sqlite

import (
	"fmt"
	"log/slog"
	"runtime/debug"

	"golang.org/x/sys/unix"

	"quorate/internal/query"
)

const (
	// stackBytes holds an expression of SQLite's maximum depth. The module's own stack of 64 KiB
	// overflows at less than half of it.
	stackBytes      = 320 << 10
	stackGuardBytes = memoryPageBytes
)

// replaceStack moves the C stack to the heap, above an inaccessible guard region.
func (c *Conn) replaceStack() error {
	// The page below the guard stays unused, because string functions read past a terminator.
	pageSize := int32(unix.Getpagesize())
	guard := requireAddress(c.module.Xmemalign(pageSize, pageSize+stackGuardBytes+stackBytes)) + pageSize
	if err := unix.Mprotect(c.memory.slice(guard, stackGuardBytes), unix.PROT_NONE); err != nil {
		return fmt.Errorf("protect the stack guard of SQLite: %w", err)
	}
	*c.module.X__stack_pointer() = guard + stackGuardBytes + stackBytes
	return nil
}

// recoverTrap converts a panic of the translated code, usually a stack overflow, to a statement
// error. It restores the result of the caller's debug.SetPanicOnFault(true).
func (c *Conn) recoverTrap(err *error, wasPanicOnFault bool) {
	debug.SetPanicOnFault(wasPanicOnFault)
	trap := recover()
	if trap == nil {
		return
	}
	if c.isInsideFile { // The panic belongs to this node, not to the statement.
		panic(trap)
	}
	c.revocation.abandonCall()
	c.failure = c.checkCode(codeOK)
	if cause := c.revocation.cause; cause != nil {
		c.failure = cause
	} else if c.failure == nil {
		slog.Warn("a statement made SQLite trap", "cause", trap, "stack", string(debug.Stack()))
		c.failure = query.NewError(query.ClassLimit, "statement is too complex: it overflowed the stack of SQLite or made it trap")
	}
	*err = c.failure
}

// RecoverPanic, when deferred, converts a panic of the Go code around a statement to a statement error, because
// the next leader would repeat it. As after a trap, the Conn is broken and its transaction cannot commit.
func (c *Conn) RecoverPanic(err *error) {
	cause := recover()
	if cause == nil {
		return
	}
	if c.isInsideFile {
		panic(cause)
	}
	slog.Error("a statement panicked", "cause", cause, "stack", string(debug.Stack()))
	c.failure = query.NewError(query.ClassLimit, "the statement was rolled back after an internal error: %v", cause)
	*err = c.failure
}

// requireAddress traps if an allocation failed.
func requireAddress(address int32) int32 {
	if address == 0 {
		panic("out of memory")
	}
	return address
}
