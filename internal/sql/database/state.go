package database

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"

	"quorate/internal/query"
	"quorate/internal/storage/pagestore"
)

// Spaces 0 and 1 hold the live database and the one that a restore is loading, in either order.
const (
	// SystemSpace holds State in page 0, then the records and the job records, and from ResultsPage on
	// the large results of idempotent writes.
	SystemSpace pagestore.Space = 2
	// IdempotencySpace holds the idempotency keys.
	IdempotencySpace pagestore.Space = 3
	// ResultsPage is the first page of SystemSpace after the job records.
	ResultsPage = jobRecordsPage + MaxJobRecordBytes/pagestore.PageSize
)

// stateFormatVersion covers the layout of SystemSpace and IdempotencySpace.
const stateFormatVersion = 2

var statePagePool = sync.Pool{New: func() any { return new([pagestore.PageSize]byte) }}

// State is the root of the replicated state. Its page holds stateFormatVersion and then the fields in
// the order of getFields, as little-endian 64-bit integers. An empty store reads as zeros.
type State struct {
	liveSpace uint64
	// schemaEpoch is drawn anew when the schema or the planner's statistics change. A counter could
	// give a discarded schema and its replacement the same value.
	schemaEpoch  uint64
	recordBytes  uint64
	recordsEpoch uint64 // It increases with each change of the records.
	// RestoreID identifies the restore that owns the staging space, or is 0.
	RestoreID uint64
	// RestoreDeadline is the time, in Unix milliseconds, after which that restore is abandoned.
	RestoreDeadline uint64
	// IsLegacy says that the page has format 1, of which only the first three fields are read. Package
	// upgrade must convert such a database before anything writes to it.
	IsLegacy bool
	// The next two fields describe the Redirection that is in effect, and are 0 without one.
	redirectionID, bitmapPageCount uint64
	// definitionVersion is 0 unless RecordMovedRoots or RecordCompatibleChange made the last change of SchemaVersion.
	// Release 0.3.0 does not read this field, and writes 0.
	definitionVersion uint64
	// Release 0.4.0 does not read the next three fields, and writes 0. IssuedRestoreTicket counts the restore
	// requests that have arrived, and BegunRestoreTicket is the highest count whose restore has begun.
	IssuedRestoreTicket, BegunRestoreTicket uint64
	// FinishedRestoreID is the RestoreID of the last restore that replaced the database.
	FinishedRestoreID uint64
	// isNewCluster is 1 if this release first wrote the page. Release 0.5.0 does not read it, and writes 0.
	isNewCluster uint64
}

// IsNewCluster reports whether the cluster started with the PostgreSQL database postgres.
func (s *State) IsNewCluster() bool { return s.isNewCluster == 1 }

func (s *State) getFields() [13]*uint64 {
	return [...]*uint64{
		&s.liveSpace, &s.schemaEpoch, &s.recordBytes, &s.recordsEpoch, &s.RestoreID, &s.RestoreDeadline,
		&s.redirectionID, &s.bitmapPageCount, &s.definitionVersion,
		&s.IssuedRestoreTicket, &s.BegunRestoreTicket, &s.FinishedRestoreID, &s.isNewCluster,
	}
}

// LiveSpace returns the space of the database that clients see.
func (s *State) LiveSpace() pagestore.Space { return pagestore.Space(s.liveSpace) }

// StagingSpace returns the space that a restore loads.
func (s *State) StagingSpace() pagestore.Space { return pagestore.Space(s.liveSpace ^ 1) }

// SwapSpaces makes the staging space the live one.
func (s *State) SwapSpaces() {
	s.liveSpace ^= 1
	s.ChangeSchemaVersion()
}

// SchemaVersion identifies the schema and the planner's statistics. It is from 1 to 2^62.
func (s *State) SchemaVersion() uint64 { return s.schemaEpoch + 1 }

// DefinitionVersion is like SchemaVersion, but does not depend on root pages. Clients' statements carry it.
func (s *State) DefinitionVersion() uint64 { return cmp.Or(s.definitionVersion, s.SchemaVersion()) }

// ChangeSchemaVersion makes every connection load the schema again, and outdates the clients' statements.
func (s *State) ChangeSchemaVersion() { s.schemaEpoch, s.definitionVersion = rand.Uint64N(1<<62), 0 }

// RecordMovedRoots is ChangeSchemaVersion, but keeps DefinitionVersion.
func (s *State) RecordMovedRoots() {
	kept := s.DefinitionVersion()
	s.ChangeSchemaVersion()
	s.definitionVersion = kept
}

// compatibleVersionMask has the bits of DefinitionVersion that RecordCompatibleChange draws anew.
const compatibleVersionMask = 1<<20 - 1

// RecordCompatibleChange is ChangeSchemaVersion for a change after which every earlier translation stays correct.
func (s *State) RecordCompatibleChange() {
	previous := s.DefinitionVersion()
	s.ChangeSchemaVersion()
	s.definitionVersion = previous ^ (1 + rand.Uint64N(compatibleVersionMask))
}

// AreCompatibleVersions reports whether only RecordCompatibleChange separates two results of DefinitionVersion.
func AreCompatibleVersions(first, second uint64) bool { return first^second <= compatibleVersionMask }

// CheckCompatibleVersion is CheckSchemaVersion for a transaction that has begun under expected.
func (s *State) CheckCompatibleVersion(expected uint64) error {
	if expected != 0 && !AreCompatibleVersions(expected, s.DefinitionVersion()) {
		return query.ErrSchemaChanged
	}
	return nil
}

// CheckSchemaVersion implements query.Request.SchemaVersion.
func (s *State) CheckSchemaVersion(expected uint64) error {
	if expected != 0 && expected != s.DefinitionVersion() {
		return query.ErrSchemaChanged
	}
	return nil
}

// PageReader is a *pagestore.Version or a *pagestore.Writer.
type PageReader interface {
	ReadPage(space pagestore.Space, number uint32, destination []byte) error
}

// Read loads the state of version, using page as a buffer.
func (s *State) Read(version *pagestore.Version, page *[pagestore.PageSize]byte) error {
	fields := s.getFields()
	if err := version.ReadPagePrefix(SystemSpace, 0, page[:], 8+8*len(fields)); err != nil {
		return err
	}
	format := binary.LittleEndian.Uint64(page[:])
	if format > stateFormatVersion {
		return fmt.Errorf("database state has format version %d, this program supports %d", format, stateFormatVersion)
	}
	for index, field := range fields {
		*field = binary.LittleEndian.Uint64(page[8+8*index:])
	}
	if format == 0 {
		s.isNewCluster = 1
	}
	s.IsLegacy = format == 1
	if s.IsLegacy {
		s.recordsEpoch, s.RestoreID, s.RestoreDeadline, s.definitionVersion = 0, 0, 0, 0
		s.IssuedRestoreTicket, s.BegunRestoreTicket, s.FinishedRestoreID, s.isNewCluster = 0, 0, 0, 0
		s.SetRedirection(nil)
	}
	return nil
}

// Write stores the state.
func (s *State) Write(pages *pagestore.Writer) error {
	encoded := binary.LittleEndian.AppendUint64(nil, stateFormatVersion)
	for _, field := range s.getFields() {
		encoded = binary.LittleEndian.AppendUint64(encoded, *field)
	}
	return WritePages(pages, SystemSpace, 0, encoded)
}
