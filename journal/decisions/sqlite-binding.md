# The SQLite binding

Status: current

## Problem

Apply must be a pure function of the log, with no C of our own. The design study measured three drivers at nearly the same CPU per write transaction (mattn 37 µs, modernc 41 µs, ncruces 38 µs), and ncruces at 18 µs with pages in memory. It chose `ncruces/go-sqlite3` for its Go VFS.

Reading v0.38.0 showed that the driver fixes several things that we must control:

- Its clock and its entropy source are not hooks. Overriding every date function would still miss the random rowid, which calls `sqlite3_randomness` directly.
- It panics on `SQLITE_NOMEM`, and trims the prefix of error messages, which clients compare verbatim.
- Its progress handler only polls a context.

## Options

1. The driver, with replaced SQL functions. Rejected from the source, without building it.
2. The module under the driver, `go-sqlite3-wasm`: SQLite compiled to WebAssembly and translated to Go. Everything that SQLite takes from outside is a method of one import interface.

We took the second. `internal/sql/sqlite` implements the imports. Each connection is a separate instance with its own linear memory, no file system and no shared lock. A new instance is therefore exactly reproducible, which [determinism.md](determinism.md) relies on.

## Costs

The package depends on three internals: the offsets of two counters in `struct sqlite3`, the names of some entries of the function table, and the stack pointer. Tests fail if an upgrade moves any of them. `localtime_r` is translated, not imported, so the package sets `time.Local` to UTC for the process.

## What failed

- The module's stack is 64 KiB. `a + a + ... + a` with 500 terms overflowed it, although SQLite permits a depth of 1,000. The stack is now 320 KiB on the heap, above a `PROT_NONE` guard, and a fault becomes a statement error.
- The first guard made ordinary statements trap. The translated string functions compare whole blocks and read past the terminator of a string that ends just below the guard. One unused page below the guard ended the traps.
- A multi-row `INSERT` with `$N` placeholders compiled in quadratic time, because SQLite searches a list for each name. With 16,000 placeholders it took 2.2 s of CPU. Replacing them by `?` before compiling, and binding through our own table, takes 17 ms.

## Nested callbacks

`DELETE` on a `WITHOUT ROWID` table with one 2 KB row ended the process with `unlock of unlocked mutex`. The pre-update hook suspends revocation, reading the old key loads an overflow page, and the file callback resumed revocation a first time. Suspensions now nest by a counter, which a trap resets. A first regression test with a second, larger row passed without the fix; only the single row reproduced it.

FTS5's `xIntegrity` is its only entry point that does not compare `data_version` with its cached index structure, so a reader that had moved to a later version reported a checksum mismatch. Reloading the schema for each check would have worked, but the function table allows a smaller fix: call `xBegin`, which does only that comparison, first.
