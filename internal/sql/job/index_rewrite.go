package job

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/btree"
	"quorate/internal/sql/database"
	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/session"
	"quorate/internal/sql/staged"
	"quorate/internal/sql/syntax"
)

// ADD PRIMARY KEY on an integer column copies a PostgreSQL table into one whose rowid is that column. The copy is built like
// a unique index whose entries are the new rowid followed by the new record. It cannot follow changes of the table, so a
// long write takes over after the first.

// tableRewrite is the part of an indexTarget that makes it such a copy.
type tableRewrite struct {
	destination staged.Definition
	insertSQL   string
}

// findRewriteTarget returns no target unless sql copies the columns of one table into the table of createSQL.
func (c *schemaChange) findRewriteTarget(sql string, parsed *syntax.Insert, createSQL string) (targets []indexTarget, _ error) {
	if createSQL == "" || parsed.Select == nil || len(parsed.Select.Cores) != 1 || len(parsed.Select.Cores[0].From) != 1 {
		return nil, nil
	}
	rewrite := &tableRewrite{destination: staged.Definition{Name: parsed.Table.Name.Unquote(), SQL: createSQL}, insertSQL: sql}
	err := c.inspectHead(session.ModeRead, func(connection *database.Connection) error {
		// SQLite would build the other indexes of the table on the writer.
		return connection.Session.ForEachRow(fmt.Sprintf(`SELECT name, sql FROM sqlite_schema WHERE type = 'table' AND name = %[1]s
			AND NOT EXISTS (SELECT 1 FROM sqlite_schema WHERE type = 'index' AND tbl_name = %[1]s)`, syntax.QuoteString(parsed.Select.Cores[0].From[0].Name.Unquote())),
			func(row []query.Value) error {
				targets = append(targets, indexTarget{table: staged.Definition{Name: getText(row[0]), SQL: getText(row[1])}, rewrite: rewrite})
				return nil
			})
	})
	return targets, err
}

// defineRewrite is defineIndex for a tableRewrite. It returns errUnsupported if a value is computed.
func (j *job) defineRewrite(header *fileformat.Page, source staged.Definition, rewrite *tableRewrite) (*indexDefinition, error) {
	connection, err := j.openScratch(session.ModeWrite, newScratchPages(*header))
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	if errors.Join(connection.Execute(source.SQL), connection.Execute(rewrite.destination.SQL)) != nil {
		return nil, errUnsupported
	}
	order := btree.Order{btree.NewField("BINARY", false)}
	d := &indexDefinition{Definition: rewrite.destination, order: order, uniqueOrder: order, condition: "true", isRewrite: true}
	if d.table, err = describeTable(connection, source.Name); err != nil {
		return nil, err
	}
	destination, err := describeTable(connection, d.Name)
	if err != nil {
		return nil, err
	}
	tree, _ := syntax.SQLite.Parse(rewrite.insertSQL) // findRewriteTarget has parsed it.
	insert, values := tree.(*syntax.Insert), []string{""}
	for _, target := range destination.columns {
		position, value := slices.IndexFunc(insert.Columns, func(name syntax.Token) bool { return name.Unquote() == target.name }), "NULL"
		if position >= 0 {
			value = insert.Select.Cores[0].Columns[position].Expression.GetText(rewrite.insertSQL)
		}
		switch {
		case slices.Contains(destination.keyNames, target.name) && value == "coalesce("+target.name+", 'null')":
			values[0], value = target.name, "NULL"
		case target.isGenerated || value != target.name && value != "NULL":
			return nil, errUnsupported
		}
		values = append(values, value)
	}
	if values[0] == "" {
		return nil, errUnsupported
	}
	d.selection, d.source = strings.Join(values, ", "), d.table.quoteName()+" NOT INDEXED"
	return d, nil
}

// getTreeRole returns the role of the b-tree that b fills.
func (b *treeBuild) getTreeRole() staged.Role {
	if b.index.isRewrite {
		return staged.RoleRows
	}
	return staged.GetIndexRole(b.position)
}

// rowSplitter turns the entries of a tableRewrite into rows.
type rowSplitter struct {
	values  []query.Value
	rowids  []int64
	records []byte
}

// splitEntries replaces each entry by its record, and sets s.rowids. It returns errUnsupported for a key that is no integer.
func (s *rowSplitter) splitEntries(entries [][]byte) error {
	s.rowids, s.records = s.rowids[:0], slices.Grow(s.records[:0], measureRecords(entries))
	for index, entry := range entries {
		if s.values = btree.AppendValues(s.values[:0], entry); s.values[0].Kind() != query.KindInteger {
			return errUnsupported
		}
		start := len(s.records)
		s.rowids, s.records = append(s.rowids, s.values[0].Integer()), btree.AppendRecord(s.records, s.values[1:])
		entries[index] = s.records[start:]
	}
	return nil
}

// adoptRewrite is the substitute for the statement that copies the rows.
func (b *indexBuild) adoptRewrite(connection *session.Session) (isDone bool, err error) {
	if isCurrent, err := b.isCurrent(connection); !isCurrent || err != nil {
		return false, err
	}
	var isUnchanged bool
	err = connection.ForEachRow("SELECT sql FROM sqlite_schema WHERE name = "+syntax.QuoteString(b.index.Name), func(row []query.Value) error {
		isUnchanged = getText(row[0]) == b.index.SQL
		return nil
	})
	if !isUnchanged || err != nil {
		return false, err
	}
	b.isAdopted = true
	return true, connection.EditSchema(staged.FormatRootExchange(b.index.Name, staged.FormatName(b.set.id, staged.RoleRows)))
}
