package syntax

import "strings"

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
	tree, _ := SQLite.Parse(definition)
	table, isVirtual := tree.(*CreateVirtualTable)
	if !isVirtual {
		return nil
	}
	externalContentTable := ""
	for _, option := range table.Options {
		if option.Name.Is("content") {
			externalContentTable = option.Value.Unquote()
		}
	}
	var names []string
	for _, suffix := range shadowSuffixes[strings.ToLower(table.Module.Unquote())] {
		if name := tableName + "_" + suffix; !strings.EqualFold(name, externalContentTable) {
			names = append(names, name)
		}
	}
	return names
}
