// Package sqlite hosts SQLite, translated to Go by ncruces/go-sqlite3-wasm, in a sandbox.
//
// Each Conn is a separate instance of the library with its own linear memory. Its only inputs are
// the files, the clock and the randomness that its Config supplies, so two instances that receive
// the same calls execute the same instructions. It has no access to the file system.
//
// A method returns a *query.Error if a statement fails. Any other error is a local failure, after
// which the Conn can only be closed.
package sqlite

import (
	"cmp"
	"runtime/debug"
	"strings"
	"time"

	wasm "github.com/ncruces/go-sqlite3-wasm/v6"

	"quorate/internal/platform/memory"
	"quorate/internal/query"
)

// The translated localtime_r reads time.Local and cannot be replaced. Every node must give the same
// results for the 'localtime' and 'utc' modifiers.
func init() { time.Local = time.UTC }

// Result codes of SQLite.
const (
	CodeReadOnly             = 8
	CodeCorrupt              = 11
	CodeConstraintForeignKey = 787

	codeOK        = 0
	codeInterrupt = 9
	codeIOError   = 10
	codeNotFound  = 12
	codeFull      = 13
	codeCantOpen  = 14
	codeRow       = 100
	codeDone      = 101
	codeShortRead = 522
)

// Setting is a Boolean option of sqlite3_db_config.
type Setting int32

// The settings in use.
const (
	SettingForeignKeys      Setting = 1002
	SettingStablePlans      Setting = 1007
	SettingDefensive        Setting = 1010
	SettingLegacyAlterTable Setting = 1012
	SettingQuotedStringsDML Setting = 1013
	SettingQuotedStringsDDL Setting = 1014
	SettingTrustedSchema    Setting = 1017
)

// Config is the environment of a Conn.
type Config struct {
	Host     Host
	Database File
	// Journal holds the rollback journal. It outlives the Conn, so that the next Conn can roll
	// back the transaction of one that trapped.
	Journal File
	// TemporaryDirectory receives the unlinked files of sorts and transient tables.
	TemporaryDirectory string
	// MaxMemoryBytes limits the linear memory. It must be less than 2 GiB.
	MaxMemoryBytes int
	// MemoryBudget limits the linear memory of all connections that share it, and that of each to seven
	// eighths of it. The default is memory.Requests.
	MemoryBudget *memory.Budget
	// SpareMemory may be nil. Open takes it over, also if it fails.
	SpareMemory *SpareMemory
	// CheckCanceled, if set, is called on another goroutine while a statement runs for long without
	// calling Host.Poll. An error ends the statement and breaks the Conn. It must not block.
	CheckCanceled func() *query.Error
	// Observer may be nil.
	Observer Observer
	// UsesBufferPool replaces SQLite's page cache by a small, faster one (journal/decisions/processor-cache.md).
	UsesBufferPool bool
	// TracksReads permits Conn.StartTracking. It requires UsesBufferPool.
	TracksReads bool
	// ChooseRowid, if set, replaces candidate, the rowid that SQLite generated. It is called again if its
	// result is in use. table is valid only during the call.
	ChooseRowid func(table string, candidate int64) int64
	// FailsReadsWhenInterrupted also stops the loops in which SQLite ignores an interruption, such as the
	// one that frees a b-tree. The journal stays readable, so that SQLite can roll the transaction back.
	FailsReadsWhenInterrupted bool
}

// Conn is a database connection. It is not safe for concurrent use.
type Conn struct {
	config Config
	module *wasm.Module
	memory linearMemory
	handle int32
	// scratch addresses scratchBytes for output parameters, followed by the binding arena.
	scratch    int32
	arenaUsed  int32
	files      []File // Indexed by the handle in sqlite3_file. Closed files are nil.
	pools      []*bufferPool
	meter      meter
	revocation revocation
	// isInsideFile is set between enterFile and leaveFile.
	isInsideFile bool
	// failure is the local failure or trap that made the Conn unusable.
	failure error

	functions  functionState
	observers  rowObservers
	failedRow  failedRowWatch
	tracker    readTracker
	isLocked   func(arguments []query.Value) bool
	keyColumns map[string][]KeyColumn
	// searchObserver may be nil.
	searchObserver SearchObserver
	// rowidContext is the sqlite3_context that each patched program copies.
	rowidContext string
	// interpreter may be nil. hasRefused is like an interruption, but outlasts SetLimits.
	interpreter Interpreter
	hasRefused  bool
}

const (
	scratchBytes = 16
	arenaBytes   = 32 << 10
)

// Open starts an instance of SQLite and opens config.Database.
func Open(config Config) (*Conn, error) {
	c := &Conn{config: config, memory: config.SpareMemory.takeMemory()}
	c.revocation.mutex.Lock()
	c.SetLimits(NoLimits)
	if err := c.memory.reserve(config.MaxMemoryBytes, cmp.Or(config.MemoryBudget, memory.Requests)); err != nil {
		return nil, err
	}
	if err := c.start(); err != nil {
		c.Close()
		return nil, err
	}
	if config.CheckCanceled != nil {
		supervisedConns.Store(c, nil)
		StartSupervisor()
	}
	return c, nil
}

func (c *Conn) start() (err error) {
	const openReadWriteWithExtendedCodes = 0x02000006
	const limitLength = 0
	defer c.recoverTrap(&err, debug.SetPanicOnFault(true))
	c.module = wasm.New(&imports{Conn: c})
	table := c.getFunctionTable()
	removeDecimalExtension(table)
	c.replaceMathFunctions(table)
	c.installBlockCache(table)
	installExactBucketSize(table)
	if c.config.Observer != nil {
		c.installObserver(table, c.config.Observer)
	}
	if c.config.UsesBufferPool {
		c.replacePageCache(table)
	}
	c.wrapPageCache(table)
	c.installReadTracking(table)
	c.module.X_initialize()
	if err := c.replaceStack(); err != nil {
		return err
	}
	c.scratch = c.allocate(scratchBytes + arenaBytes)
	code := c.module.Xsqlite3_open_v2(c.copyString(databaseName), c.scratch, openReadWriteWithExtendedCodes, 0)
	c.handle = c.memory.readInt32(c.scratch)
	if err := c.checkCode(code); err != nil {
		return err
	}
	// Function definitions last as long as the connection, and would occupy every lookaside slot.
	if err := c.resizeLookaside(0); err != nil {
		return err
	}
	c.module.Xsqlite3_limit(c.handle, limitLength, query.MaxValueBytes+recordOverheadBytes)
	c.module.Xsqlite3_progress_handler_go(c.handle, stepsPerProgressCall)
	c.module.Xsqlite3_set_authorizer_go(c.handle, 1)
	c.Configure(SettingQuotedStringsDML, true)
	c.Configure(SettingQuotedStringsDDL, true)
	c.Configure(SettingTrustedSchema, true)
	if err := c.replaceCounterFunctions(); err != nil {
		return err
	}
	if err := c.replaceRandomFunctions(); err != nil {
		return err
	}
	if err := c.registerLockFunction(); err != nil {
		return err
	}
	if err := c.registerFunctions(); err != nil {
		return err
	}
	if err := c.loadExtensions(); err != nil {
		return err
	}
	if c.config.TracksReads {
		if err := c.loadInstructionClasses(); err != nil {
			return err
		}
	}
	if err := c.resizeLookaside(lookasideSlotCount); err != nil || c.config.ChooseRowid == nil {
		return err
	}
	return c.interceptRowids()
}

// These are SQLite's defaults for the lookaside allocator, which serves the cursors and records of a running statement.
const lookasideSlotBytes, lookasideSlotCount = 1200, 40

// resizeLookaside fails if a slot is in use.
func (c *Conn) resizeLookaside(slotCount int32) error {
	const settingLookaside = 1001
	if c.config.Observer != nil { // It would miss the allocations that the slots serve.
		return nil
	}
	for index, argument := range [...]int32{0, lookasideSlotBytes, slotCount} {
		c.memory.writeInt32(c.scratch+4*int32(index), argument)
	}
	return c.checkCode(c.module.Xsqlite3_db_config(c.handle, settingLookaside, c.scratch))
}

// recordOverheadBytes lets a row hold one value of the maximum size beside small ones: SQLite has
// a single limit for values and rows.
const recordOverheadBytes = 64 << 10

// Close discards the instance. It neither commits nor rolls back.
func (c *Conn) Close() {
	supervisedConns.Delete(c)
	for handle := range c.files {
		c.closeFile(int32(handle))
	}
	c.memory.release()
}

// Configure changes a setting. Unlike a PRAGMA, it also works inside a transaction.
func (c *Conn) Configure(setting Setting, enabled bool) {
	if c.IsBroken() { // Its memory may be inaccessible.
		return
	}
	c.memory.writeInt64(c.scratch, int64(toInt32(enabled)))
	c.module.Xsqlite3_db_config(c.handle, int32(setting), c.scratch)
}

// Execute runs the statements in sql and discards their rows.
func (c *Conn) Execute(sql string) (err error) {
	defer c.recoverTrap(&err, debug.SetPanicOnFault(true))
	text := c.copyString(sql)
	err = c.checkCode(c.module.Xsqlite3_exec(c.handle, text, 0, 0, 0))
	c.module.Xsqlite3_free(text)
	return err
}

// ForEachRow runs one statement and passes each row to visit, which must not retain it.
func (c *Conn) ForEachRow(sql string, visit func(row []query.Value) error) error {
	statement, err := c.Prepare(sql)
	if err != nil {
		return err
	}
	defer statement.Close()
	for {
		row, err := statement.Step()
		if row == nil {
			return err
		}
		if err := visit(row); err != nil {
			return err
		}
	}
}

// QueryInteger returns the first value of the last row of sql.
func (c *Conn) QueryInteger(sql string) (int64, error) {
	var value int64
	err := c.ForEachRow(sql, func(row []query.Value) error {
		value = row[0].Integer()
		return nil
	})
	return value, err
}

// InTransaction reports whether an explicit transaction is open.
func (c *Conn) InTransaction() bool {
	return !c.IsBroken() && (c.interpreter != nil || c.module.Xsqlite3_get_autocommit(c.handle) == 0)
}

// HasDeferredViolations reports whether a deferred foreign key would make a commit fail now.
func (c *Conn) HasDeferredViolations() bool {
	const statusDeferredForeignKeys = 10
	c.module.Xsqlite3_db_status(c.handle, statusDeferredForeignKeys, c.scratch, c.scratch+4, 0)
	return c.memory.readInt32(c.scratch) != 0
}

// MarkBroken makes every later statement fail with cause.
func (c *Conn) MarkBroken(cause error) { c.failure = cause }

// IsBroken reports whether a local failure or a trap has made the Conn unusable.
func (c *Conn) IsBroken() bool { return c.failure != nil }

// MemoryBytes returns the size of the linear memory, which never shrinks.
func (c *Conn) MemoryBytes() int { return len(c.memory.bytes) }

// CheckSchemaSize refuses a schema so large that another connection might fail to load it.
func (c *Conn) CheckSchemaSize() error {
	const statusSchemaUsed, maxSchemaBytes = 2, 64 << 20
	if err := c.Execute("SELECT 1 FROM sqlite_schema LIMIT 0"); err != nil { // It loads the schema.
		return err
	}
	if c.MemoryBytes() <= maxSchemaBytes { // Measuring the schema takes time in proportion to its size.
		return nil
	}
	c.module.Xsqlite3_db_status(c.handle, statusSchemaUsed, c.scratch, c.scratch+4, 0)
	if size := c.memory.readInt32(c.scratch); size > maxSchemaBytes {
		return query.NewError(query.ClassLimit, "the schema needs %d bytes of memory, the limit is %d", size, maxSchemaBytes)
	}
	return nil
}

// checkCode converts a result code. A failure or an exceeded limit takes precedence even over
// success, because SQLite ignores some errors and rewrites others.
func (c *Conn) checkCode(code int32) error {
	switch {
	case c.failure != nil:
		return c.failure
	case c.memory.refusal != nil:
		return c.memory.refusal
	case c.meter.interruption != nil:
		return c.meter.interruption
	case c.hasRefused:
		return ErrRefused
	case code == codeOK || code == codeRow || code == codeDone:
		return nil
	case c.findPostgresError(code) != nil:
		return c.findPostgresError(code)
	}
	message := c.memory.aliasString(c.module.Xsqlite3_errmsg(c.handle))
	if len(message) > maxMessageBytes {
		message = strings.ToValidUTF8(message[:maxMessageBytes], "") + "..."
	}
	return &query.Error{Class: query.ClassSQL, SQLiteCode: int(code), Message: strings.Clone(message)}
}

// maxMessageBytes bounds an error message, which can quote a value and is outside every memory budget.
const maxMessageBytes = 16 << 10

func (c *Conn) getArgument(arguments, index int32) int32 {
	return c.memory.readInt32(arguments + 4*index)
}

func (c *Conn) allocate(size int) int32 {
	return requireAddress(c.module.Xsqlite3_malloc64(int64(size)))
}

// copyString allocates a NUL-terminated copy of text.
func (c *Conn) copyString(text string) int32 {
	address := c.allocate(len(text) + 1)
	destination := c.memory.slice(address, int32(len(text)+1))
	destination[copy(destination, text)] = 0
	return address
}

func toInt32(value bool) int32 {
	if value {
		return 1
	}
	return 0
}
