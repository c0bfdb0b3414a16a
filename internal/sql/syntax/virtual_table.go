package syntax

import (
	"slices"
	"strings"
)

// shadowSuffixes lists, for the modules that SQLite distributes, the tables that hold a virtual table's data.
var shadowSuffixes = map[string][]string{
	"fts3":      {"content", "segments", "segdir", "docsize", "stat"},
	"fts4":      {"content", "segments", "segdir", "docsize", "stat"},
	"fts5":      {"content", "data", "idx", "docsize", "config"},
	"rtree":     {"node", "parent", "rowid"},
	"rtree_i32": {"node", "parent", "rowid"},
	"geopoly":   {"node", "parent", "rowid"},
}

// ListShadowTables returns the names that the shadow tables of a virtual table can have. definition
// is its CREATE VIRTUAL TABLE statement. The module need not be available.
func ListShadowTables(tableName, definition string) []string {
	tokens := Tokenize(definition)
	usingIndex := slices.IndexFunc(tokens, func(token Token) bool { return token.Is("USING") })
	if usingIndex < 0 || usingIndex == len(tokens)-1 {
		return nil
	}
	externalContentTable := ""
	for index := usingIndex; index+2 < len(tokens); index++ {
		if tokens[index].Is("content") && tokens[index+1].Is("=") {
			externalContentTable = tokens[index+2].Unquote()
		}
	}
	var names []string
	for _, suffix := range shadowSuffixes[strings.ToLower(tokens[usingIndex+1].Unquote())] {
		if name := tableName + "_" + suffix; !strings.EqualFold(name, externalContentTable) {
			names = append(names, name)
		}
	}
	return names
}
