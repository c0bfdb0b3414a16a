package job

import (
	"slices"
	"strings"

	"quorate/internal/postgres/catalog"
	"quorate/internal/query"
	"quorate/internal/sql/rowid"
	"quorate/internal/sql/session"
	"quorate/internal/sql/syntax"
)

// schemaIndex is what a long write needs to know of the schema.
type schemaIndex struct {
	tableByRoot  map[uint32]string
	rootsByTable map[string][]uint32
	// unusedRoots holds the roots that useTree has not received.
	unusedRoots map[uint32]bool
	// sequenceRoot is 0 if rowid.SequenceTable does not exist.
	sequenceRoot       uint32
	autoincrementNames []string
	// referencedTables, viewsByName and triggersByTable have lowercase keys. The last two hold SQL.
	referencedTables map[string]bool
	viewsByName      map[string]string
	triggersByTable  map[string][]string
	// shadowTables holds those of virtual tables, whose modules keep state outside the pages.
	shadowTables map[string]bool
	// needsPageMerge says that the write has used something that a rowMerge cannot follow.
	needsPageMerge bool
}

func (s *schemaIndex) load(connection *session.Session) error {
	tableByRoot, unusedRoots := map[uint32]string{}, map[uint32]bool{}
	s.rootsByTable, s.referencedTables, s.shadowTables = map[string][]uint32{}, map[string]bool{}, map[string]bool{}
	s.viewsByName, s.triggersByTable = map[string]string{}, map[string][]string{}
	err := connection.ForEachRow("SELECT type, tbl_name, rootpage, sql FROM sqlite_schema", func(row []query.Value) error {
		kind, table, sql := getText(row[0]), getText(row[1]), getText(row[3])
		switch root := uint32(row[2].Integer()) - 1; {
		case kind == "view":
			s.viewsByName[strings.ToLower(table)] = sql
		case kind == "trigger":
			s.triggersByTable[strings.ToLower(table)] = append(s.triggersByTable[strings.ToLower(table)], sql)
		case row[2].Integer() == 0:
			for _, name := range syntax.ListShadowTables(table, sql) {
				s.shadowTables[strings.ToLower(name)] = true
			}
		default:
			tableByRoot[root], unusedRoots[root], s.rootsByTable[table] = table, true, append(s.rootsByTable[table], root)
			if table == rowid.SequenceTable {
				s.sequenceRoot = root
			} else if kind == "table" {
				s.addTable(table, sql)
			}
		}
		return nil
	})
	s.tableByRoot, s.unusedRoots = tableByRoot, unusedRoots
	return err
}

func (s *schemaIndex) addTable(name, sql string) {
	var previous syntax.Token
	for scanner := syntax.NewScanner(sql); ; {
		switch token := scanner.Next(); {
		case token.Kind == syntax.KindEnd:
			return
		case previous.Is("REFERENCES"):
			s.referencedTables[strings.ToLower(token.Unquote())], previous = true, token
		case token.Is("AUTOINCREMENT"):
			s.autoincrementNames, previous = append(s.autoincrementNames, name), token
		default:
			previous = token
		}
	}
}

// useTree returns, the first time that number is a root, the tables whose writes can change its b-tree.
func (s *schemaIndex) useTree(number uint32) (tables []string) {
	if !s.unusedRoots[number] {
		return nil
	}
	delete(s.unusedRoots, number)
	table := s.tableByRoot[number]
	if number == s.sequenceRoot {
		return append(slices.Clone(s.autoincrementNames), table)
	}
	s.needsPageMerge = s.needsPageMerge || s.shadowTables[strings.ToLower(table)]
	return []string{table}
}

// isInternalTable reports whether no result of a statement depends on the rows of table that other writes change.
func isInternalTable(table string) bool {
	return table == rowid.SequenceTable || table == catalog.SequenceTableName
}

// nameSet holds the lowercase names of the tables and views that some SQL may use, also through views.
type nameSet struct {
	schema *schemaIndex
	// known holds the lowercase names of all tables.
	known, names map[string]bool
}

func (s *schemaIndex) newNameSet() *nameSet {
	set := &nameSet{schema: s, known: map[string]bool{}, names: map[string]bool{}}
	for table := range s.rootsByTable {
		set.known[strings.ToLower(table)] = true
	}
	return set
}

func (n *nameSet) contains(name string) bool { return n.names[strings.ToLower(name)] }

// addNames adds every token that equals the name of a table or a view. skipsSubject omits the one after the first ON.
func (n *nameSet) addNames(sql string, skipsSubject bool) {
	var previous syntax.Token
	for scanner := syntax.NewScanner(sql); ; {
		token := scanner.Next()
		isSubject := skipsSubject && previous.Is("ON")
		if previous = token; token.Kind == syntax.KindEnd {
			return
		} else if isSubject {
			skipsSubject = false
			continue
		}
		name := strings.ToLower(token.Unquote())
		if view, isView := n.schema.viewsByName[name]; !n.names[name] && (isView || n.known[name]) {
			n.names[name] = true
			n.addNames(view, false)
		}
	}
}

// listTriggerNames returns the names in the triggers that a command can fire. It has used usedTables, and names commandNames.
func (s *schemaIndex) listTriggerNames(usedTables map[string]bool, commandNames *nameSet) *nameSet {
	set, isAdded := s.newNameSet(), map[string]bool{}
	isUsed := map[string]bool{}
	for table := range usedTables {
		isUsed[strings.ToLower(table)] = true
	}
	for previousCount := -1; previousCount < len(isAdded); {
		previousCount = len(isAdded)
		for table, triggers := range s.triggersByTable {
			if isAdded[table] || !isUsed[table] && !commandNames.names[table] && !set.names[table] {
				continue
			}
			isAdded[table] = true
			for _, sql := range triggers {
				set.addNames(sql, true)
			}
		}
	}
	return set
}
