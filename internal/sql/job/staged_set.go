package job

import (
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"quorate/internal/query"
	"quorate/internal/sql/btree"
	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/rowchange"
	"quorate/internal/sql/staged"
	"quorate/internal/sql/writer"
)

// stagedKeyPrefix and the ID of a set are the key of its job record.
const stagedKeyPrefix = "staged/"

const stagedFormatVersion = 1

// stagedRecord is the replicated state of a stagedSet. It is stored as JSON.
type stagedRecord struct {
	FormatVersion int `json:"format"`
	// Deadline is the Unix time in milliseconds after which a set without a running job is removed.
	Deadline int64 `json:"deadline"`
	// IsResumable is false if a leader may ignore the log, or once the log lacks a change.
	IsResumable bool `json:"resumable"`
	// Identity is the hash of the definitions from which the b-trees are built.
	Identity uint64          `json:"identity"`
	Builds   []buildProgress `json:"builds"`

	// The changes of LoggedTable, if that is set, are appended to staged.RoleLog. LogPosition is the last applied rowid.
	LoggedTable   string       `json:"table,omitempty"`
	LoggedObject  schemaObject `json:"object,omitzero"`
	LoggedColumns []int        `json:"columns,omitempty"`
	LogPosition   int64        `json:"log_position,omitempty"`

	// RowCount and ChunkCount describe the blocks of a load.
	RowCount   int64 `json:"rows,omitempty"`
	ChunkCount int64 `json:"chunks,omitempty"`
	// PrecedingRowid is the one after which its rows are numbered.
	PrecedingRowid int64 `json:"preceding_rowid,omitempty"`
}

// buildProgress is the finished work for one index.
type buildProgress struct {
	// Runs holds the first and last rowid of each run in staged.RoleRuns. Together they have the entries of the rows up
	// to the key ScannedKey, or of all rows if IsScanned is set.
	Runs       [][2]int64 `json:"runs,omitempty"`
	ScannedKey []byte     `json:"key,omitempty"`
	IsScanned  bool       `json:"scanned,omitempty"`
	// EntryCount is the size of the runs, and MergedCount that of the b-tree, which is complete if IsMerged is set.
	EntryCount  int64 `json:"entries,omitempty"`
	MergedCount int64 `json:"merged_entries,omitempty"`
	IsMerged    bool  `json:"merged,omitempty"`
}

// schemaObject is a row of sqlite_schema that has a b-tree.
type schemaObject struct {
	Root    uint32 `json:"root"`
	SQLHash uint64 `json:"sql"`
}

// schemaCache holds the objects of one schema version by name. It reads them without SQLite.
type schemaCache struct {
	version uint64
	objects map[string]schemaObject
}

func (c *schemaCache) refresh(file *fileformat.File, version uint64) error {
	if c.version == version {
		return nil
	}
	c.version, c.objects = 0, map[string]schemaObject{}
	var row []query.Value
	err := btree.Tree{File: file}.ScanRows(math.MinInt64, func(_ int64, record []byte) bool {
		if row = btree.AppendValues(row[:0], record); len(row) == 5 && row[3].Integer() > 0 {
			c.objects[getText(row[1])] = schemaObject{Root: uint32(row[3].Integer() - 1), SQLHash: xxh3.Hash(row[4].Bytes())}
		}
		return true
	})
	if err == nil {
		c.version = version
	}
	return err
}

// findTree returns staged.ErrExpired if the hidden object has been removed.
func (c *schemaCache) findTree(file *fileformat.File, id uint64, role staged.Role) (btree.Tree, error) {
	object, found := c.objects[staged.FormatName(id, role)]
	if !found {
		return btree.Tree{}, staged.ErrExpired
	}
	return btree.Tree{File: file, Root: object.Root}, nil
}

// stagedSet is the hidden objects with one ID. Only steps access it, except for id and isAbandoned.
type stagedSet struct {
	id     uint64
	record stagedRecord
	// capture is nil unless the changes of a table are being logged.
	capture *rowchange.Capture
	// owner is the job of a running index build, which keeps the set from expiring, or nil.
	owner     *job
	isRemoved bool
	// isAbandoned marks an inherited set that no job can continue. It does not change.
	isAbandoned bool
}

func (s *stagedSet) getKey() string { return fmt.Sprintf("%s%016x", stagedKeyPrefix, s.id) }

// stagedSets is the writer.SealObserver of an epoch. Only steps access it, except for loads.
type stagedSets struct {
	sets   map[uint64]*stagedSet
	schema schemaCache
	lease  time.Duration
	// inherited holds the sets at the start of the epoch. It does not change.
	inherited []*stagedSet
	loads     loadRegistry
}

func (s *stagedSets) hasOwner(owner *job) bool {
	for _, set := range s.sets {
		if set.owner == owner {
			return true
		}
	}
	return false
}

func (e *epoch) getStagedSets() *stagedSets { return e.JobState.(*stagedSets) }

// loadStagedSets precedes the first write of an epoch, so that the logs miss no change.
func (m *Manager) loadStagedSets(head *writer.Head, _ *writer.Epoch) writer.SealObserver {
	s := &stagedSets{sets: map[uint64]*stagedSet{}, lease: m.getStagedLease()}
	for _, stored := range head.JobRecords().SelectPrefix(stagedKeyPrefix) {
		set := &stagedSet{}
		set.id, _ = strconv.ParseUint(strings.TrimPrefix(stored.Key, stagedKeyPrefix), 16, 64)
		if json.Unmarshal(stored.Value, &set.record) != nil || set.record.FormatVersion != stagedFormatVersion || !set.record.IsResumable {
			set.record, set.isAbandoned = stagedRecord{}, true
		} else if set.record.LoggedTable != "" {
			set.startCapture(head)
		}
		s.sets[set.id] = set
	}
	// A restored backup can have hidden objects, but no record. If the schema is unreadable, a later epoch finds them.
	if head.PageCount() > 0 {
		_, _ = s.openFile(head)
	}
	for name := range s.schema.objects {
		if id, isHidden := staged.ParseID(name); isHidden && s.sets[id] == nil {
			s.sets[id] = &stagedSet{id: id, isAbandoned: true}
		}
	}
	for _, set := range s.sets {
		s.inherited = append(s.inherited, set)
	}
	return s
}

func (s *stagedSet) startCapture(head *writer.Head) {
	s.capture = &rowchange.Capture{Table: s.record.LoggedTable, Columns: s.record.LoggedColumns}
	head.AddRowCapture(s.capture)
}

func (s *stagedSet) stopCapture(head *writer.Head) {
	if s.capture != nil {
		head.RemoveRowCapture(s.capture)
		s.capture = nil
	}
}

// openFile also refreshes s.schema.
func (s *stagedSets) openFile(head *writer.Head) (*fileformat.File, error) {
	file, err := fileformat.Open(head)
	if err == nil {
		err = s.schema.refresh(file, head.SchemaVersion())
	}
	return file, err
}

// editTree calls edit with a hidden b-tree of set. edit must leave it valid unless it fails.
func (s *stagedSets) editTree(head *writer.Head, set *stagedSet, role staged.Role, edit func(btree.Tree) error) error {
	file, err := s.openFile(head)
	if err != nil {
		return err
	}
	tree, err := s.schema.findTree(file, set.id, role)
	if err != nil {
		return err
	}
	allocator := &writer.PageAllocator{Head: head}
	tree.Store = allocator
	if err := edit(tree); err != nil {
		return writer.FailExecutor(err)
	}
	return allocator.Close()
}

// appendRecords is editTree for an edit that only appends.
func (s *stagedSets) appendRecords(head *writer.Head, set *stagedSet, role staged.Role, appendAll func(*btree.Appender) error) error {
	return s.editTree(head, set, role, func(tree btree.Tree) error {
		appender, err := tree.NewAppender()
		if err == nil {
			err = appendAll(appender)
		}
		if err != nil {
			return err
		}
		return appender.Flush()
	})
}

// appendBlob adds a row to a table with one column, with a rowid that exceeds the last by rowidStep.
func (s *stagedSets) appendBlob(head *writer.Head, set *stagedSet, role staged.Role, rowidStep int, content []byte) (rowid int64, _ error) {
	err := s.appendRecords(head, set, role, func(appender *btree.Appender) error {
		rowid = appender.LastRowid() + int64(rowidStep)
		return appender.Append(rowid, btree.AppendRecord(nil, []query.Value{query.NewBlob(content)}))
	})
	return rowid, err
}

// getBlob returns the only value of a record that appendBlob has written.
func getBlob(record []byte) []byte {
	reader := btree.NewRecordReader(record)
	return reader.ReadValue().Bytes()
}

// storeRecord also renews the lease of set.
func (s *stagedSets) storeRecord(head *writer.Head, set *stagedSet) error {
	set.record.FormatVersion, set.record.Deadline = stagedFormatVersion, time.Now().Add(s.lease).UnixMilli()
	// The pages of this step must not commit without the record.
	return writer.FailExecutor(head.SetJobRecords(head.JobRecords().WithValue(set.getKey(), staged.Encode(&set.record))))
}

// BeforeSeal implements writer.SealObserver.
func (s *stagedSets) BeforeSeal(head *writer.Head) error {
	for _, set := range s.sets {
		if err := s.flushLog(head, set); err != nil {
			return err
		}
	}
	return nil
}

// flushLog appends the captured changes to the log of set. It ends the capture if the log would lack a change.
func (s *stagedSets) flushLog(head *writer.Head, set *stagedSet) error {
	if set.capture == nil {
		return nil
	}
	if s.schema.version != head.SchemaVersion() {
		if _, err := s.openFile(head); err != nil {
			set.capture.IsIncomplete = true
		}
	}
	// A load replaces the rows of a table together with its root.
	if set.capture.IsIncomplete || s.schema.objects[set.record.LoggedTable] != set.record.LoggedObject {
		set.stopCapture(head)
		set.record.IsResumable = false
		return s.storeRecord(head, set)
	}
	changes, changeCount := set.capture.TakeKeys()
	if changeCount == 0 {
		return nil
	}
	_, err := s.appendBlob(head, set, staged.RoleLog, changeCount, changes)
	return err
}
