package memoryfs

import (
	"math/rand/v2"
	"slices"
)

// sectorSize is the unit that a write reaches the disk in, in any order.
const sectorSize = 512

// content is a copy-on-write byte string.
type content struct {
	bytes    []byte
	isShared bool
}

// contentChange writes data at offset, or sets the size to offset.
type contentChange struct {
	offset       int
	data         []byte
	isTruncation bool
}

func (c *content) share() content {
	c.isShared = true
	return *c
}

func (c *content) applyChange(change contentChange) {
	if c.isShared {
		*c = content{bytes: slices.Clone(c.bytes)}
	}
	if growth := change.offset + len(change.data) - len(c.bytes); growth > 0 {
		c.bytes = append(c.bytes, make([]byte, growth)...)
	}
	if change.isTruncation {
		c.bytes = c.bytes[:change.offset]
	}
	copy(c.bytes[change.offset:], change.data)
}

type inode struct {
	visible, durable content
	pending          []contentChange
	lockHolder       *file
}

func (n *inode) changeContent(change contentChange) {
	n.visible.applyChange(change)
	change.data = slices.Clone(change.data)
	n.pending = append(n.pending, change)
}

func (n *inode) syncData() {
	for _, change := range n.pending {
		n.durable.applyChange(change)
	}
	n.pending = n.pending[:0]
}

// crash keeps, for each unsynced change, nothing, everything, a prefix or a subset of its sectors.
func (n *inode) crash(random *rand.Rand) {
	for _, change := range n.pending {
		switch outcome := random.IntN(4); {
		case outcome == 0:
		case outcome == 1 || len(change.data) == 0:
			n.durable.applyChange(change)
		case outcome == 2:
			n.durable.applyChange(contentChange{offset: change.offset, data: change.data[:random.IntN(len(change.data))]})
		default:
			for offset, data := change.offset, change.data; len(data) > 0; {
				length := min(len(data), sectorSize-offset%sectorSize)
				if random.IntN(2) == 0 {
					n.durable.applyChange(contentChange{offset: offset, data: data[:length]})
				}
				offset, data = offset+length, data[length:]
			}
		}
	}
	n.pending = nil
	n.visible = n.durable.share()
}
