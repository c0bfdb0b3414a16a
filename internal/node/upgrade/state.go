// Package upgrade opens the databases of releases 0.1.0 and 0.2.0. Their logs hold SQL text, which
// every node executes with a Replayer to the same bytes as those releases did. The first leader of a
// later release then runs Convert, whose changeset replaces everything but the SQLite database.
package upgrade

import (
	"encoding/binary"
	"errors"

	"quorate/internal/sql/database"
	"quorate/internal/storage/pagestore"
)

// legacyState is page 0 of database.SystemSpace in state format 1.
type legacyState struct {
	Format, LiveSpace, SchemaEpoch, RecordBytes uint64
	Keys                                        extent
	RestoreID, RestoreDeadline                  uint64
	Results                                     extent
}

func readState(source database.PageReader) (state legacyState, err error) {
	page := make([]byte, pagestore.PageSize)
	if err := source.ReadPage(database.SystemSpace, 0, page); err != nil {
		return state, err
	}
	_, err = binary.Decode(page, binary.LittleEndian, &state)
	return state, err
}

func (s *legacyState) write(pages *pagestore.Writer) error {
	s.Format = 1
	encoded, err := binary.Append(nil, binary.LittleEndian, s)
	return errors.Join(err, database.WritePages(pages, database.SystemSpace, 0, encoded))
}

func (s *legacyState) getStagingSpace() pagestore.Space { return pagestore.Space(s.LiveSpace ^ 1) }
