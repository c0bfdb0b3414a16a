package job

import (
	"errors"
	"fmt"
	"slices"

	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/session"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/writer"
)

// maxBuildCount limits the index builds of one command, each of which keeps three connections.
const maxBuildCount = 64

// buildIndexes prepares sql if it is CREATE INDEX or REINDEX. It leaves to SQLite what it cannot prepare,
// such as an index on a table that the command creates.
func (c *schemaChange) buildIndexes(sql string) error {
	targets, err := c.findIndexTargets(sql)
	if err != nil || len(c.builds)+len(targets) > maxBuildCount || c.buildsBySQL[sql] != nil {
		return err
	}
	var builds []*indexBuild
	defer func() {
		for _, build := range builds {
			build.close()
		}
	}()
	for index := 0; index < len(targets) && err == nil; index++ {
		build := &indexBuild{job: c.job, current: c.newConnection(session.ModeRead), next: c.newConnection(session.ModeRead)}
		builds = append(builds, build)
		err = build.run(targets[index])
	}
	if err == nil {
		c.builds, c.buildsBySQL[sql], builds = append(c.builds, builds...), builds, nil
	}
	if errors.Is(err, errUnsupported) {
		return nil
	}
	return err
}

func (c *schemaChange) findIndexTargets(sql string) (targets []indexTarget, err error) {
	tree, _ := syntax.SQLite.Parse(sql) // SQLite reports a syntax error.
	if created, isIndex := tree.(*syntax.CreateIndex); isIndex {
		return []indexTarget{{tableName: created.Table.Unquote(), createSQL: sql}}, nil
	}
	reindex, isMaintenance := tree.(*syntax.Maintenance)
	if !isMaintenance || !reindex.Keyword.Is("REINDEX") {
		return nil, nil
	}
	selection := "SELECT DISTINCT tbl_name, '' FROM sqlite_schema WHERE type = 'index'"
	name := reindex.Name.Unquote()
	if reindex.Name.Kind != syntax.KindEnd {
		selection = fmt.Sprintf(`SELECT DISTINCT tbl_name, iif(name = %[1]s, name, '') FROM sqlite_schema
			WHERE type = 'index' AND %[1]s IN (name, tbl_name)`, syntax.QuoteString(name)+" COLLATE NOCASE")
	}
	err = c.inspectHead(session.ModeRead, func(connection *database.Connection) error {
		if name != "" && reindex.Schema.Kind == syntax.KindEnd && connection.Session.Execute("SELECT '' < '' COLLATE "+syntax.QuoteIdentifier(name)) == nil {
			return nil // The name of a collation takes precedence.
		}
		return connection.Session.ForEachRow(selection, func(row []query.Value) error {
			targets = append(targets, indexTarget{tableName: getText(row[0]), indexName: getText(row[1])})
			return nil
		})
	})
	return targets, err
}

// adoptIndexes is the substitute for CREATE INDEX if isNew is set, and otherwise for REINDEX.
func (c *schemaChange) adoptIndexes(connection *session.Session, builds []*indexBuild, isNew bool) (isDone bool, err error) {
	for _, build := range builds {
		// An earlier statement of the command has changed the table, or is the same as this one.
		if len(build.capture.Keys) > 0 || build.capture.IsIncomplete || build.hasAdoptedIndex() {
			return false, nil
		}
	}
	for _, build := range builds {
		for _, index := range build.indexes {
			existing, err := listIndexes(connection, "name = "+syntax.QuoteString(index.name)+" COLLATE NOCASE")
			switch {
			case err != nil:
				return false, err
			case isNew != (len(existing) == 0) || !isNew && existing[0].sql != index.sql:
				continue // The statement has IF NOT EXISTS, or the index was dropped after its REINDEX started.
			case build.isFailureOutdated && !c.hasOneStatement():
				return false, errUnsupported // The other statements see a later version, in which the build may succeed.
			case build.failure != nil:
				return false, build.failure
			}
			edit := formatRootUpdate(index.name, index.root)
			if isNew {
				edit = fmt.Sprintf("INSERT INTO sqlite_schema VALUES ('index', %s, %s, %d, %s)",
					syntax.QuoteString(index.name), syntax.QuoteString(build.table.name), index.root+1, syntax.QuoteString(index.sql))
			} else {
				c.detachedRoots = append(c.detachedRoots, fileformat.Reference{Number: existing[0].root})
			}
			index.isAdopted = true
			if err := connection.EditSchema(edit); err != nil {
				return false, err
			}
		}
	}
	return true, nil
}

func (c *schemaChange) hasOneStatement() bool {
	statements := c.command.Request.Statements
	return len(statements) == 1 && len(syntax.Split(statements[0].SQL)) == 1
}

func (b *indexBuild) hasAdoptedIndex() bool {
	return slices.ContainsFunc(b.indexes, func(index *builtIndex) bool { return index.isAdopted })
}

// takeBuiltPages follows the commit of the command.
func (c *schemaChange) takeBuiltPages(head *writer.Head, build *indexBuild) error {
	if !build.hasAdoptedIndex() {
		return nil
	}
	for _, index := range build.indexes {
		if !index.isAdopted {
			c.detachedRoots = append(c.detachedRoots, fileformat.Reference{Number: index.root})
		}
	}
	return build.workspace.takeUsedPages(head, listPages(build.unused))
}
