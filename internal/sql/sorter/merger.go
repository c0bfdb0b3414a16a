package sorter

import (
	"math"

	"quorate/internal/platform/codec"
	"quorate/internal/sql/btree"
)

// Run returns the next block of a run, or an empty one at its end. It must not reuse the memory of a block.
type Run func() ([]byte, error)

// NewMemoryRun returns the run of one block.
func NewMemoryRun(block []byte) Run {
	return func() (next []byte, _ error) {
		next, block = block, nil
		return next, nil
	}
}

// Merger yields the entries of several runs in order.
type Merger struct {
	order   btree.Order
	cursors []cursor
	// losers is a tournament tree of indexes in cursors. Its element 0 is the winner, and cursor i is the leaf len(cursors)+i.
	losers []int
}

type cursor struct {
	prefix btree.Prefix
	// entry is nil at the end of the run.
	entry []byte
	block codec.Reader
	run   Run
}

// NewMerger reads the first block of each run.
func NewMerger(order btree.Order, runs []Run) (*Merger, error) {
	if len(runs) == 0 {
		runs = []Run{NewMemoryRun(nil)}
	}
	m := &Merger{order: order, cursors: make([]cursor, len(runs)), losers: make([]int, len(runs))}
	for index, run := range runs {
		m.cursors[index].run = run
		if err := m.advance(&m.cursors[index]); err != nil {
			return nil, err
		}
	}
	m.losers[0] = m.buildSubtree(1)
	return m, nil
}

func (m *Merger) buildSubtree(position int) (winner int) {
	if position >= len(m.cursors) {
		return position - len(m.cursors)
	}
	winner, loser := m.buildSubtree(2*position), m.buildSubtree(2*position+1)
	if m.precedes(loser, winner) {
		winner, loser = loser, winner
	}
	m.losers[position] = loser
	return winner
}

func (m *Merger) precedes(leftIndex, rightIndex int) bool {
	left, right := &m.cursors[leftIndex], &m.cursors[rightIndex]
	switch {
	case left.prefix.High != right.prefix.High:
		return left.prefix.High < right.prefix.High
	case left.prefix.Low != right.prefix.Low:
		return left.prefix.Low < right.prefix.Low
	}
	return left.entry != nil && m.order.Compare(left.entry, right.entry) < 0
}

func (m *Merger) advance(c *cursor) error {
	if c.block.Len() == 0 {
		block, err := c.run()
		if len(block) == 0 || err != nil {
			c.entry, c.prefix = nil, btree.Prefix{High: math.MaxUint64} // No key starts with 0xff.
			return err
		}
		c.block = codec.NewReader(block)
	}
	c.entry = c.block.ReadBytes()
	c.prefix = m.order.ComputePrefix(c.entry)
	return c.block.Err()
}

// Next returns the next entry, which stays valid, or nil at the end.
func (m *Merger) Next() ([]byte, error) {
	winner := m.losers[0]
	entry := m.cursors[winner].entry
	if entry == nil {
		return nil, nil
	}
	if err := m.advance(&m.cursors[winner]); err != nil {
		return nil, err
	}
	for position := (len(m.cursors) + winner) / 2; position > 0; position /= 2 {
		if m.precedes(m.losers[position], winner) {
			winner, m.losers[position] = m.losers[position], winner
		}
	}
	m.losers[0] = winner
	return entry, nil
}
