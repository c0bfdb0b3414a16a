package session

import (
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

const (
	maxCachedTextBytes = 64 << 10
	// A statement costs the length of its text plus statementCost. The cache may cost baseCacheCost,
	// and cacheCostPerTable more for each table of the schema.
	statementCost                    = 512
	baseCacheCost, cacheCostPerTable = 256 << 10, 2 << 10
	maxCacheCost                     = 8 << 20
	// bytesPerCacheCost converts a cost to an estimate of SQLite's memory.
	bytesPerCacheCost     = 4
	missedHashBucketCount = 256
)

// statementCache maps SQL text to its first statement. It admits a text the second time that it
// sees it, so statements with literal values do not displace the reusable ones. It evicts by second chance.
type statementCache struct {
	statements map[string]*preparedStatement
	// queue holds each key of statements once. The next candidate for eviction comes first.
	queue []string
	// cost includes the translations that Session.getVariant has added to the statements.
	cost         int
	missedHashes [missedHashBucketCount][4]uint32
}

func (s *Session) getMaxCacheCost() int {
	return min(baseCacheCost+cacheCostPerTable*s.CountTables(), maxCacheCost)
}

// EstimateSchemaBytes returns the memory that the size of the schema adds to a busy session.
func (s *Session) EstimateSchemaBytes() int {
	const bytesPerTable = 2 << 10
	return bytesPerTable*s.CountTables() + bytesPerCacheCost*max(s.cache.cost-baseCacheCost, 0)
}

// cachesFirstUse reports whether text, which must have parameters, enters the cache at its first miss. The texts of a
// large schema outnumber missedHashes, so few would be recognized at the second.
func (s *Session) cachesFirstUse(text string) bool {
	return len(text) <= maxCachedTextBytes && s.CountTables() > missedHashBucketCount
}

// find returns the cached statement of text, or else whether to add it.
func (c *statementCache) find(text string) (statement *preparedStatement, shouldAdd bool) {
	if len(text) > maxCachedTextBytes {
		return nil, false
	}
	if statement := c.statements[text]; statement != nil {
		statement.wasReused = true
		return statement, false
	}
	hash := xxh3.HashString(text)
	bucket := &c.missedHashes[hash>>32%uint64(len(c.missedHashes))]
	shouldAdd = slices.Contains(bucket[:], uint32(hash))
	copy(bucket[1:], bucket[:])
	bucket[0] = uint32(hash)
	return nil, shouldAdd
}

// add may close other statements, none of which may be in use.
func (c *statementCache) add(text string, statement *preparedStatement, maxCost int) {
	if c.statements == nil {
		c.statements = map[string]*preparedStatement{}
	}
	for c.cost > maxCost && len(c.queue) > 0 {
		c.evictCandidate()
	}
	if len(c.queue) == 0 { // It discards the error of computeVariantCost.
		c.cost = 0
	}
	text, statement.isCached = strings.Clone(text), true
	c.statements[text], c.queue = statement, append(c.queue, text)
	c.cost += len(text) + statementCost
}

// evictCandidate moves the candidate to the end of the queue instead if it was reused.
func (c *statementCache) evictCandidate() {
	text := c.queue[0]
	c.queue[0], c.queue = "", c.queue[1:]
	statement := c.statements[text]
	if statement.wasReused {
		statement.wasReused, c.queue = false, append(c.queue, text)
		return
	}
	c.cost -= len(text) + statementCost + statement.typing.computeVariantCost()
	delete(c.statements, text)
	statement.Close()
}

// computeVariantCost estimates what the translations after the first have added to statementCache.cost.
func (t *typingState) computeVariantCost() int {
	for _, variant := range t.variants {
		return (len(t.variants) - 1) * (len(variant.plan.SQL) + statementCost)
	}
	return 0
}

// removeAll closes the statements, none of which may be in use.
func (c *statementCache) removeAll() {
	for _, statement := range c.statements {
		statement.Close()
	}
	c.statements, c.queue, c.cost = nil, nil, 0
}
