// Package session runs clients' SQL on one SQLite connection. It decides which statements are
// permitted, binds parameters, caches statements and supplies the time and randomness.
package session

import (
	"fmt"

	"quorate/internal/platform/memory"
	"quorate/internal/query"
	"quorate/internal/sql/rowchange"
	"quorate/internal/sql/rowlock"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/translate"
	"quorate/internal/sql/typed"
)

// Mode is the purpose of a Session.
type Mode uint8

// The modes.
const (
	// ModeRead refuses writes.
	ModeRead Mode = iota
	// ModeWrite runs the transactions that commit.
	ModeWrite
	// ModeSpeculative runs transactions that are always rolled back.
	ModeSpeculative
)

// The writer's cache size also determines when a sort moves to a file. With secure_delete, a free page
// compresses to almost nothing and no backup holds a deleted row.
// Any analysis_limit disables the STAT4 samples, which would make readers recompile on each call.
const (
	writePragmas  = "PRAGMA synchronous=OFF; PRAGMA secure_delete=ON; PRAGMA analysis_limit=2000000000;"
	commitPragmas = writePragmas + "PRAGMA locking_mode=EXCLUSIVE; PRAGMA cache_size=-65536;"
)

var modeSettings = [...]struct {
	maxMemoryBytes int
	pragmas        string
}{
	ModeRead:        {1 << 30, "PRAGMA cache_size=-4096;"},
	ModeWrite:       {1920 << 20, commitPragmas + "PRAGMA journal_mode=TRUNCATE;"},
	ModeSpeculative: {1 << 30, writePragmas + "PRAGMA cache_size=-2048;"},
}

// A statement that fails with one of these errors has not run.
var (
	// ErrNeedsIsolation means that the statement cannot run while Session.IsShared is set.
	ErrNeedsIsolation = query.NewError(query.ClassInvalid, "statement needs its own transaction")
	// ErrNeedsJournal means that the statement needs Session.SetJournal(true).
	ErrNeedsJournal = query.NewError(query.ClassInvalid, "statement needs a rollback journal")
)

// Config holds the parameters of Open. See sqlite.Config for the fields after Poll.
type Config struct {
	Mode  Mode
	Pages Pages
	// ChooseRowid, if set, replaces candidate, a rowid that SQLite generated. logged is the next one
	// of Environment.Rowids, or 0.
	ChooseRowid func(table string, candidate, logged int64) int64
	Postgres    PostgresConfig
	// RecordsChangedRows fills Session.ChangedRows.
	RecordsChangedRows bool
	// CheckPageUse, if set, precedes an integrity check of the whole file. It fails the statement if a page may
	// be neither used nor free without being damaged.
	CheckPageUse func() *query.Error
	// Definitions, if set, shares what sessions read of a schema. See Session.SetSchemaVersion.
	Definitions *DefinitionCache
	// Poll, if set, is called regularly while a statement runs. An error interrupts it.
	Poll               func() *query.Error
	CheckCanceled      func() *query.Error
	Observer           sqlite.Observer
	Journal            sqlite.File
	TemporaryDirectory string
	MemoryBudget       *memory.Budget
	// SpareMemory is nil or a result of Mode.NewSpareMemory.
	SpareMemory *sqlite.SpareMemory
}

// Session is a connection for clients' SQL. It is not safe for concurrent use.
type Session struct {
	*sqlite.Conn
	// ReadOnly makes every statement that writes fail.
	ReadOnly bool
	// IsShared says that the transaction holds the statements of several clients' transactions.
	IsShared bool
	// Locker may be nil. It needs Config.RecordsChangedRows.
	Locker RowLocker
	// IsLocked, if set, reports whether another transaction holds a lock. Locking clauses then only add to ChangedRows.
	IsLocked func(rowlock.Request) bool
	// RecordsValueKeys adds to ChangedRows the written tables, the changed values of unique keys, and the parents of rows.
	RecordsValueKeys bool
	// ChangedRows holds the rows that were updated or deleted since Begin.
	ChangedRows rowlock.ChangeSet
	// Moves holds the moves since Begin, before which the caller may set Moves.Tables.
	Moves rowchange.Moves
	// Changes distributes the row changes. Its savepoints follow those of the transaction.
	Changes *rowchange.Recorder
	// Substitute, if set, is offered each statement that changes the schema.
	Substitute Substitute

	mode          Mode
	file          DatabaseFile
	host          host
	cache         statementCache
	begin, commit *sqlite.Statement
	rollback      *sqlite.Statement
	isJournalOff  bool
	transaction   transactionState
	lastRunTraits Traits
	locks         lockCollection
	changeLog     *rowchange.Log
	hashLog       *rowchange.Log
	application   rowApplication
	// statementRows holds the rows that the running statement must lock.
	statementRows []rowlock.Key
	// statementRowDepth is the rowchange.Change.GetDepth of statementRows, if a write has added any.
	statementRowDepth int
	lastRtreeDeletion rtreeDeletion
	// shadowTables is nil until loadShadowTables.
	shadowTables       map[string]shadowTable
	recordsChangedRows bool
	checkPageUse       func() *query.Error

	definitions sharedDefinitions
	catalog     typed.Catalog
	ranges      rangeCheck
	postgres    postgresState
	// retired is used only if choosesRowids is set.
	retired               retiredKeys
	observeExplicitRowids func(table string, first, last int64)
	choosesRowids         bool
	// typedSource and signature describe the parameters of the running translation.
	typedSource query.Statement
	signature   []byte
}

// transactionState is what the statements since Begin have done.
type transactionState struct {
	traits Traits
	// unusedPragma names a transaction-scoped PRAGMA that no statement has followed yet.
	unusedPragma        string
	foreignKeys         foreignKeyState
	hasReadNewRootPages bool
	// hasChangedVirtualTable needs Config.RecordsChangedRows.
	hasChangedVirtualTable bool
	droppedSchemaRowids    []int64
	// droppedKeyByTable has the results of recordDroppedKey, by lowercase name.
	droppedKeyByTable map[string]int64
	// formerNameByTable has the name that each renamed table had before, by lowercase name.
	formerNameByTable map[string]string
	rebuilds          rebuildState
}

type host struct {
	authorizer
	environmentSource
	poll func() *query.Error
}

// Poll implements sqlite.Host.
func (h *host) Poll() *query.Error {
	if h.poll == nil {
		return nil
	}
	return h.poll()
}

// NewSpareMemory returns memory for a later session of mode m.
func (m Mode) NewSpareMemory(populatedBytes int) (*sqlite.SpareMemory, error) {
	return sqlite.NewSpareMemory(modeSettings[m].maxMemoryBytes, populatedBytes)
}

// Open opens a connection to config.Pages. It first rolls back any transaction in config.Journal.
func Open(config Config) (*Session, error) {
	s := &Session{mode: config.Mode, ReadOnly: config.Mode == ModeRead, file: DatabaseFile{Pages: config.Pages}}
	var chooseRowid func(table string, candidate int64) int64
	if s.choosesRowids = config.ChooseRowid != nil; s.choosesRowids {
		chooseRowid = func(table string, candidate int64) int64 {
			logged := s.takeLoggedRowid(table)
			chosen := config.ChooseRowid(table, s.retired.raiseCandidate(table, candidate), logged)
			if logged != 0 && s.application.layout != nil && s.application.isPostgres {
				chosen = logged
			} else if s.postgres.executor != nil && s.postgres.executor.IsPrivateTable(table) {
				chosen = candidate // The reservations under its name may be those of another transaction's new table.
			}
			s.Moves.RecordGeneratedRowid(table, chosen)
			return chosen
		}
	}
	var err error
	s.host.setEnvironment(&Environment{}) // FTS5 draws random bytes when it is loaded.
	s.Conn, err = sqlite.Open(sqlite.Config{
		Host: &s.host, Database: &s.file, Journal: config.Journal, TemporaryDirectory: config.TemporaryDirectory,
		MaxMemoryBytes: modeSettings[s.mode].maxMemoryBytes, MemoryBudget: config.MemoryBudget, UsesBufferPool: true,
		TracksReads:   config.Mode == ModeSpeculative,
		CheckCanceled: config.CheckCanceled, Observer: config.Observer, ChooseRowid: chooseRowid,
		FailsReadsWhenInterrupted: config.Mode == ModeWrite, SpareMemory: config.SpareMemory,
	})
	if err != nil {
		return nil, err
	}
	s.Changes, s.postgres.config = rowchange.NewRecorder(s.Conn), config.Postgres
	if err := s.configure(); err != nil {
		s.Close()
		return nil, fmt.Errorf("configure a SQLite connection: %w", err)
	}
	if s.mode == ModeRead {
		s.RetainPages()
	}
	if s.recordsChangedRows = config.RecordsChangedRows; s.recordsChangedRows {
		s.Changes.Subscribe(lockKeyRecorder{s})
		s.Changes.Subscribe(&s.Moves)
		s.SetLockTest(s.testLock)
	}
	s.host.poll, s.checkPageUse = config.Poll, config.CheckPageUse
	s.catalog.Schema = translate.SchemaReader{ForEachRow: s.forEachSchemaRow, DescribeColumns: s.describeColumns, GetIndex: s.getDefinitionIndex}
	s.definitions.cache = config.Definitions
	return s, nil
}

func (s *Session) configure() (err error) {
	// A plan that depends on bound values would also depend on the history of a cached statement.
	s.Configure(sqlite.SettingStablePlans, s.mode != ModeRead)
	if err := s.ExecuteTrusted(modeSettings[s.mode].pragmas); err != nil {
		return err
	}
	s.host.isTrusted = true
	defer func() { s.host.isTrusted = false }()
	if s.begin, err = s.Prepare("BEGIN"); err != nil {
		return err
	}
	if s.rollback, err = s.Prepare("ROLLBACK"); err != nil {
		return err
	}
	s.commit, err = s.Prepare("COMMIT")
	return err
}

// ExecuteTrusted runs PRAGMAs that clients may not.
func (s *Session) ExecuteTrusted(sql string) error {
	s.host.isTrusted = true
	s.Configure(sqlite.SettingDefensive, false)
	err := s.Execute(sql)
	s.Configure(sqlite.SettingDefensive, true)
	s.host.isTrusted = false
	return err
}

// executeControl runs BEGIN or COMMIT, which SQLite may recompile.
func (s *Session) executeControl(statement *sqlite.Statement) error {
	if s.SetLimits(sqlite.NoLimits); s.HasInterpreter() { // SQLite then has no transaction.
		return nil
	}
	s.host.isTrusted = true
	err := statement.Execute()
	s.host.isTrusted = false
	return err
}

// SetJournal turns the rollback journal of ModeWrite on or off, outside a transaction. Without
// it, any failed statement requires Rollback, which then discards the whole page cache.
func (s *Session) SetJournal(enabled bool) error {
	if s.isJournalOff != enabled {
		return nil
	}
	s.isJournalOff = !enabled
	if enabled {
		return s.ExecuteTrusted("PRAGMA journal_mode=TRUNCATE")
	}
	return s.ExecuteTrusted("PRAGMA journal_mode=OFF")
}

// HasJournal reports whether the transaction can continue after a failed statement.
func (s *Session) HasJournal() bool { return !s.isJournalOff }

// ReportFileChange ends any read transaction, and makes the next transaction discard what it has cached.
// In ModeRead the caller must then discard the changed pages. ReloadSchema must follow a schema change.
func (s *Session) ReportFileChange() error {
	s.file.changeCounter += 2 // A commit has made SQLite expect one more.
	s.file.isCounterUnread = true
	if s.InTransaction() {
		return s.executeControl(s.commit)
	}
	return nil
}

// ReloadSchema discards the compiled statements, disconnects the virtual tables, and loads the schema and
// the statistics as Open does. It does not depend on the schema cookie, which ANALYZE leaves unchanged and
// a restored database may share. No transaction may be open. After an error the caller must call Close.
func (s *Session) ReloadSchema() error {
	s.SetLimits(sqlite.NoLimits)
	s.forgetSchema()
	poll := s.host.poll
	s.host.poll = nil
	defer func() { s.host.poll = poll }()
	return s.ExecuteTrusted(reloadSchemaSQL)
}

const reloadSchemaSQL = "PRAGMA writable_schema=RESET; SELECT 1 FROM sqlite_schema LIMIT 0"

// keepsLegacyBehavior reports whether s may be replaying a log of release 0.2.0, whose statements must
// have their original effect. Every other session that commits clients' statements chooses rowids.
func (s *Session) keepsLegacyBehavior() bool { return !s.choosesRowids }

// forgetSchema discards what the session has derived from the schema. No statement may be in use.
func (s *Session) forgetSchema() {
	s.cache.removeAll()
	s.catalog.Clear()
	s.SetSchemaVersion(0)
	s.retired.forgetSchema()
	s.postgres.forgetSchema()
	s.Changes.ForgetSchema()
	s.shadowTables = nil
}

// Begin starts a transaction.
func (s *Session) Begin() error {
	if s.transaction.traits&TraitStateful != 0 { // These settings last for one transaction.
		s.Configure(sqlite.SettingForeignKeys, true)
		s.Configure(sqlite.SettingLegacyAlterTable, false)
		s.forgetSchema() // A statement that was compiled under a setting keeps its effect.
	}
	s.retired.isLoaded = false
	s.ClearChangedRows()
	s.Changes.Reset()
	s.postgres.beginTransaction()
	s.transaction = transactionState{}
	return s.executeControl(s.begin)
}

// Commit checks the deferred conditions and commits. After an error the caller must call Rollback.
func (s *Session) Commit() (failure error) {
	defer s.RecoverPanic(&failure)
	if name := s.transaction.unusedPragma; name != "" {
		return query.NewError(query.ClassInvalid,
			"PRAGMA %s lasts for one transaction: send it in the same transaction as the statements that need it", name)
	}
	if err := s.postgres.checkDeferredKeys(); err != nil {
		return err
	}
	if err := s.checkRebuiltTyping(); err != nil {
		return err
	}
	if err := s.checkSuspendedForeignKeys(); err != nil {
		return err
	}
	if s.transaction.traits&TraitStateful != 0 {
		if err := s.CheckSchemaSize(); err != nil {
			return err
		}
	}
	return s.executeControl(s.commit)
}

// Rollback discards the transaction, if SQLite has not already done so.
func (s *Session) Rollback() error {
	s.SetLimits(sqlite.NoLimits)
	if !s.InTransaction() {
		return nil
	}
	return s.executeControl(s.rollback)
}

// StatementTraits returns the union of the traits of the statements that the last Run started.
func (s *Session) StatementTraits() Traits { return s.lastRunTraits }

// TransactionTraits returns the union of the traits of the statements since Begin.
func (s *Session) TransactionTraits() Traits { return s.transaction.traits }

// HasReadNewRootPages reports whether the transaction has read sqlite_schema.rootpage after a schema change,
// or a count of pages. Both depend on which pages its writes have allocated.
func (s *Session) HasReadNewRootPages() bool {
	return s.transaction.hasReadNewRootPages
}
