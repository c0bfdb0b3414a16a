// Package typed applies package translate to the statements of libSQL and HTTP clients that use a typed
// table. It converts between SQLite's parameters and results and the canonical forms of package types.
package typed

import (
	"cmp"
	"errors"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/translate"
)

const (
	maxCatalogBytes = 1 << 20
	codeError       = 1 // SQLITE_ERROR
)

// Catalog caches the relations that one connection sees. It is not safe for concurrent use.
type Catalog struct {
	Schema    translate.SchemaReader
	entries   map[string]catalogEntry
	byteCount int
}

// typing says why a table is typed. A statement has the highest typing of its tables.
type typing uint8

const (
	typingNone typing = iota
	// typingExactView is a translated view with a computed numeric. Only that column needs its type.
	typingExactView
	// typingInferred may be a wrong guess, so a statement fails where the column types would change its result.
	typingInferred
	typingMarked
)

type catalogEntry struct {
	relation *translate.Relation
	typing   typing
	// failure is set for a relation whose columns SQLite cannot report, such as a table function that needs arguments.
	failure   error
	byteCount int
}

// Clear must follow each change of the schema.
func (c *Catalog) Clear() { c.entries, c.byteCount = nil, 0 }

func (c *Catalog) getEntry(name string) (catalogEntry, error) {
	if entry, found := c.entries[name]; found {
		return entry, nil
	}
	loaded, err := c.Schema.LoadRelation(name)
	if failure, found := errors.AsType[*query.Error](err); err != nil && (!found || failure.SQLiteCode != codeError) {
		return catalogEntry{}, err
	}
	entry := catalogEntry{relation: loaded.Relation, failure: err, byteCount: len(name) + loaded.ByteCount}
	if entry.relation != nil {
		if isTyped, hasMarker := entry.relation.AdaptToSQLiteDialect(); isTyped && hasMarker {
			entry.typing = typingMarked
		} else if isTyped {
			entry.typing = typingInferred
		} else if entry.relation.HasExactNumbers() {
			entry.typing = typingExactView
		}
	}
	if c.entries == nil {
		c.entries = map[string]catalogEntry{}
	}
	for evictedName, evicted := range c.entries { // The order is random.
		if c.byteCount <= maxCatalogBytes {
			break
		}
		delete(c.entries, evictedName)
		c.byteCount -= evicted.byteCount
	}
	c.entries[strings.Clone(name)] = entry
	c.byteCount += entry.byteCount
	return entry, nil
}

// GetRelation implements translate.Catalog. A view without a typed table keeps SQLite's results.
func (c *Catalog) GetRelation(name string) (*translate.Relation, error) {
	entry, err := c.getEntry(name)
	if entry.relation == nil || entry.relation.GetViewDefinition() == "" {
		return entry.relation, cmp.Or(err, entry.failure)
	}
	highest, _, err := c.findHighestTyping([]string{name})
	if err != nil || highest > typingExactView || highest == typingExactView && entry.relation.IsExpandedView() {
		return entry.relation, err
	}
	if !entry.relation.IsExpandedView() {
		entry.relation.RemoveStoredTypes()
		return entry.relation, nil
	}
	columns, err := c.Schema.DescribeColumns("SELECT * FROM " + syntax.QuoteWithBackticks(name))
	if err == nil {
		entry.relation.DisableExpansion(columns)
	}
	return entry.relation, err
}

// IsTyped reports whether name is that of a typed table.
func (c *Catalog) IsTyped(name string) (bool, error) {
	entry, err := c.getEntry(name)
	return entry.typing != typingNone, err
}

func (c *Catalog) getTypingRange(names []string) (lowest, highest typing, _ error) {
	lowest = typingMarked
	for _, name := range names {
		entry, err := c.getEntry(name)
		if err != nil {
			return 0, 0, err
		}
		lowest, highest = min(lowest, entry.typing), max(highest, entry.typing)
	}
	return lowest, highest, nil
}

// findTyping sets s.typing from the tables that tree, which was parsed from s, names directly or through views.
func (c *Catalog) findTyping(s *Statement, tree syntax.Statement) (err error) {
	names, _ := s.dialect.ListSources(s.text) // It has been parsed before, like the views below.
	s.typing, s.unmarkedTable, err = c.findHighestTyping(appendTargets(names, tree))
	return err
}

// findHighestTyping examines the named relations and the sources of their views.
func (c *Catalog) findHighestTyping(names []string) (highest typing, unmarkedTable string, _ error) {
	for isVisited := map[string]bool{}; len(names) > 0; names = names[1:] {
		if isVisited[names[0]] {
			continue
		}
		isVisited[names[0]] = true
		entry, err := c.getEntry(names[0])
		if err != nil {
			return 0, "", err
		}
		highest = max(highest, entry.typing)
		if entry.typing == typingInferred {
			unmarkedTable = names[0]
		}
		if entry.relation != nil && entry.relation.GetViewDefinition() != "" {
			sources, _ := syntax.SQLite.ListSources(entry.relation.GetViewDefinition())
			names = append(names, sources...)
		}
	}
	return highest, unmarkedTable, nil
}

// appendTargets appends the relations that tree changes or extends.
func appendTargets(names []string, tree syntax.Statement) []string {
	switch tree := tree.(type) {
	case *syntax.Insert:
		return append(names, tree.Table.Name.Unquote())
	case *syntax.Update:
		return append(names, tree.Table.Name.Unquote())
	case *syntax.Delete:
		return append(names, tree.Table.Name.Unquote())
	case *syntax.AddColumn:
		return append(names, tree.Table.Unquote())
	case *syntax.CreateIndex:
		return append(names, tree.Table.Unquote())
	case *syntax.Explain:
		return appendTargets(names, tree.Statement)
	case *syntax.CreateTrigger:
		for _, statement := range tree.Body {
			names = appendTargets(names, statement)
		}
		return append(names, tree.Table.Unquote())
	default:
		return names
	}
}
