package job

import (
	"bytes"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/rowchange"
)

// The backlog is a queue, in the writer.JobDatabase, of the committed moves that movedKeys does not reflect yet.
// Appending to it takes one statement for each chunk, whereas applying a move takes two. No batch runs while it exists.
const (
	// maxDirectMoveCount limits the moves that one write applies for one batched statement.
	maxDirectMoveCount = 8192
	// backlogChunkBytes is the size at which a row of the backlog is complete. Such a row usually fits in one page.
	backlogChunkBytes = 3900
	// maxBacklogChunkCount is the length beyond which maxDirectMoveCount does not apply, so the backlog stops growing.
	maxBacklogChunkCount = 1 << 15
)

// rangeMove is a move, and whether each key was in the remaining range of the batched statement at its commit.
type rangeMove struct {
	rowchange.Move
	wasInRange, isInRange bool
}

func appendMove(chunk []byte, move *rangeMove) []byte {
	chunk = codec.AppendBool(codec.AppendBool(chunk, move.wasInRange), move.isInRange)
	return query.AppendValues(query.AppendValues(chunk, move.OldKey), move.NewKey)
}

// appendToBacklog sets hasBacklog, unless chunk is empty.
func (m *movedKeys) appendToBacklog(chunk []byte) error {
	if len(chunk) == 0 {
		return nil
	}
	if !m.hasBacklog {
		if err := m.replaceTable(m.backlogName, "(id INTEGER PRIMARY KEY, moves)"); err != nil {
			return err
		}
		m.hasBacklog = true
	}
	_, err := m.jobDatabase.Execute("INSERT INTO "+m.backlogName+" (moves) VALUES (?)", []query.Value{query.NewBlob(chunk)})
	return err
}

// limitBacklogGrowth follows the addition of moveCount moves to an existing backlog. Without it, writes could
// append faster than the batched statement applies.
func (m *movedKeys) limitBacklogGrowth(moveCount int) error {
	sql := "SELECT max(id) - (SELECT min(id) FROM " + m.backlogName + ") FROM " + m.backlogName
	err := m.jobDatabase.Query(sql, nil, func(row []query.Value) bool {
		if row[0].Integer() < maxBacklogChunkCount {
			moveCount = min(moveCount, maxDirectMoveCount)
		}
		return false
	})
	if err != nil {
		return err
	}
	return m.applyBacklog(moveCount)
}

// applyBacklog applies and deletes the oldest chunks until they add up to minMoveCount moves. It clears hasBacklog
// if it finds no further chunk.
func (m *movedKeys) applyBacklog(minMoveCount int) error {
	var move rangeMove
	for moveCount := 0; moveCount < minMoveCount; {
		var id int64
		var chunk []byte
		err := m.jobDatabase.Query("SELECT id, moves FROM "+m.backlogName+" ORDER BY id", nil, func(row []query.Value) bool {
			id, chunk = row[0].Integer(), bytes.Clone(row[1].Bytes())
			return false
		})
		if m.hasBacklog = chunk != nil; err != nil || !m.hasBacklog {
			return err
		}
		for reader := codec.NewReader(chunk); reader.Len() > 0; moveCount++ {
			move.wasInRange, move.isInRange = reader.ReadBool(), reader.ReadBool()
			move.OldKey, move.NewKey = query.ReadValues(&reader, move.OldKey), query.ReadValues(&reader, move.NewKey)
			if reader.Err() != nil {
				return reader.Err()
			}
			if err := m.applyMove(&move); err != nil {
				return err
			}
		}
		if _, err := m.jobDatabase.Execute("DELETE FROM "+m.backlogName+" WHERE id = ?", []query.Value{query.NewInteger(id)}); err != nil {
			return err
		}
	}
	return nil
}
