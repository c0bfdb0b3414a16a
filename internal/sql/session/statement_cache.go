package session

import (
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

const (
	maxCachedTextBytes = 64 << 10
	// maxCacheCost bounds the cache. A statement costs the length of its text plus statementCost.
	maxCacheCost  = 256 << 10
	statementCost = 512
)

// statementCache maps SQL text to its first statement. It admits a text the second time that it
// sees it, so statements with literal values do not displace the reusable ones.
type statementCache struct {
	statements   map[string]*preparedStatement
	cost         int
	missedHashes [256][4]uint32
}

// find returns the cached statement of text, or else whether to add it.
func (c *statementCache) find(text string) (statement *preparedStatement, shouldAdd bool) {
	if len(text) > maxCachedTextBytes {
		return nil, false
	}
	if statement := c.statements[text]; statement != nil {
		return statement, false
	}
	hash := xxh3.HashString(text)
	bucket := &c.missedHashes[hash>>32%uint64(len(c.missedHashes))]
	shouldAdd = slices.Contains(bucket[:], uint32(hash))
	copy(bucket[1:], bucket[:])
	bucket[0] = uint32(hash)
	return nil, shouldAdd
}

func (c *statementCache) add(text string, statement *preparedStatement) {
	if c.statements == nil || c.cost > maxCacheCost {
		c.removeAll()
	}
	statement.isCached = true
	c.statements[strings.Clone(text)] = statement
	c.cost += len(text) + statementCost
}

// removeAll closes the statements, none of which may be in use.
func (c *statementCache) removeAll() {
	for _, statement := range c.statements {
		statement.Close()
	}
	c.statements, c.cost = map[string]*preparedStatement{}, 0
}
