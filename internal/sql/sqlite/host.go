package sqlite

import (
	"encoding/binary"
	"math"

	wasm "github.com/ncruces/go-sqlite3-wasm/v6"

	"quorate/internal/query"
)

// Action is an action code of sqlite3_set_authorizer.
type Action int32

// The action codes that callers distinguish. Each of the others changes the schema or an index.
const (
	ActionCreateTable       Action = 2
	ActionCreateTempTrigger Action = 5
	ActionDelete            Action = 9
	ActionDropIndex         Action = 10
	ActionDropTable         Action = 11
	ActionInsert            Action = 18
	ActionPragma            Action = 19
	ActionRead              Action = 20
	ActionSelect            Action = 21
	ActionTransaction       Action = 22
	ActionUpdate            Action = 23
	ActionAttach            Action = 24
	ActionDetach            Action = 25
	ActionAlterTable        Action = 26
	ActionAnalyze           Action = 28
	ActionDropVirtualTable  Action = 30
	ActionFunction          Action = 31
	ActionSavepoint         Action = 32
	ActionRecursive         Action = 33
)

// Decision is the result of an authorizer.
type Decision int32

// The decisions. Ignore compiles a PRAGMA or a transaction statement to a no-op.
const (
	Allow Decision = iota
	Deny
	Ignore
)

// Host supplies everything except files that SQLite would take from the operating system.
type Host interface {
	// Authorize is the authorizer callback. The strings are valid only during the call. An empty
	// second is absent: the empty argument of a PRAGMA arrives as a pair of quotes.
	Authorize(action Action, first, second, database string) Decision
	// GetTime returns the current time in Unix milliseconds.
	GetTime() int64
	// FillRandom supplies the results of random() and randomblob().
	FillRandom(destination []byte)
	// FillSeed seeds SQLite's own generator on its first use after ResetRandomness.
	FillSeed(destination []byte)
	// Poll is called after every PollInterval units of work. An error interrupts the statement.
	Poll() *query.Error
}

// imports implements the functions that the module imports. The embedded interface is nil: it
// stands for the callbacks of features that a Conn never registers, and a call to one traps.
type imports struct {
	wasm.Xenv
	*Conn
}

func (i *imports) Xmemory() wasm.Memory { return &i.memory }

func (i *imports) Xgo_authorizer(_, action, first, second, database, _ int32) int32 {
	argument := i.memory.aliasString(second)
	if argument == "" && second != 0 {
		argument = "''"
	}
	if i.isRowidFunctionCall(Action(action), argument) {
		return int32(Deny)
	}
	if i.functions.postgres.isInsideEmbeddedQuery {
		return codeOK
	}
	if observe := i.observers.observeAction; observe != nil {
		observe(Action(action), i.memory.aliasString(first), argument)
	}
	return int32(i.config.Host.Authorize(Action(action), i.memory.aliasString(first), argument, i.memory.aliasString(database)))
}

func (i *imports) Xgo_current_time_64(_, result int32) int32 {
	const unixEpochJulianMilliseconds = 210_866_760_000_000
	i.memory.writeInt64(result, unixEpochJulianMilliseconds+i.config.Host.GetTime())
	return codeOK
}

func (i *imports) Xgo_randomness(_, length, address int32) int32 {
	i.config.Host.FillSeed(i.memory.slice(address, length))
	return length
}

// ResetRandomness discards the state of SQLite's own generator, which chooses a rowid once a table
// holds the maximum rowid, and the checksum seed of each rollback journal.
func (c *Conn) ResetRandomness() { c.module.Xsqlite3_randomness(0, 0) }

// replaceRandomFunctions detaches random() and randomblob() from SQLite's own generator, whose
// state depends on the journal mode.
func (c *Conn) replaceRandomFunctions() error {
	const flagInnocuous, nonNullUserData = 0x200000, 1
	for argumentCount, name := range []string{"random", "randomblob"} {
		code := c.module.Xsqlite3_create_function_go(c.handle, c.copyString(name), int32(argumentCount), flagInnocuous, nonNullUserData)
		if err := c.checkCode(code); err != nil {
			return err
		}
	}
	return nil
}

// Xgo_func implements random() and randomblob(N), and calls the scalar functions.
func (i *imports) Xgo_func(context, userData, argumentCount, arguments int32) {
	if userData >= firstUserData {
		i.callScalar(context, userData, argumentCount, arguments)
		return
	}
	if userData == lockFunctionUserData {
		i.testLock(context, argumentCount, arguments)
		return
	}
	if userData == rowidFunctionUserData {
		i.chooseRowid(context, arguments)
		return
	}
	if userData == lastInsertIDUserData || userData == changesUserData {
		value, err := i.readCounter(userData)
		i.setResult(context, value, err)
		return
	}
	if argumentCount == 0 {
		bits := i.memory.slice(i.scratch+8, 8)
		i.config.Host.FillRandom(bits)
		// As in SQLite, the result is never the one value for which abs() overflows.
		i.module.Xsqlite3_result_int64(context, max(int64(binary.LittleEndian.Uint64(bits)), -math.MaxInt64))
		return
	}
	length := max(i.module.Xsqlite3_value_int64(i.memory.readInt32(arguments)), 1)
	if length > query.MaxValueBytes+recordOverheadBytes {
		i.module.Xsqlite3_result_error_toobig(context)
		return
	}
	blob := i.allocate(int(length))
	i.config.Host.FillRandom(i.memory.slice(blob, int32(length)))
	i.module.Xsqlite3_result_blob_go(context, blob, length)
}
