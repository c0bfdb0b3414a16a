package job

import (
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/session"
	"quorate/internal/sql/staged"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/writer"
)

// maxBuildCount limits the index builds of one command, each of which keeps a connection and a log.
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
		build := &indexBuild{treeBuild: treeBuild{job: c.job, earlierCount: index, buildCount: len(targets)}, mayRestart: c.isFirstAttempt && len(targets) == 1}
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
	var selection, collationName string
	tree, _ := syntax.SQLite.Parse(sql) // SQLite reports a syntax error.
	switch parsed := tree.(type) {
	case *syntax.CreateIndex:
		selection = fmt.Sprintf(`SELECT name, sql, '', %s FROM sqlite_schema WHERE type = 'table' AND rootpage > 0 AND name = %s COLLATE NOCASE
			AND NOT EXISTS (SELECT 1 FROM sqlite_schema WHERE %t AND type = 'index' AND name = %s COLLATE NOCASE)`,
			syntax.QuoteString(sql), syntax.QuoteString(parsed.Table.Unquote()), c.hasOneStatement(), syntax.QuoteString(parsed.Name.Unquote()))
	case *syntax.CreateTable:
		c.lastCreateSQL = sql
		return nil, nil
	case *syntax.Insert: // Only the statements of a PostgreSQL database list one among their definitions.
		return c.findRewriteTarget(sql, parsed, c.lastCreateSQL)
	case *syntax.Maintenance:
		if !parsed.Keyword.Is("REINDEX") {
			return nil, nil
		}
		selection = `SELECT t.name, t.sql, i.name, i.sql FROM sqlite_schema i JOIN sqlite_schema t ON t.name = i.tbl_name AND t.type = 'table'
			WHERE i.type = 'index' AND t.name NOT GLOB 'sqlite_*'`
		if parsed.Name.Kind != syntax.KindEnd {
			selection += fmt.Sprintf(" AND %s COLLATE NOCASE IN (i.name, t.name)", syntax.QuoteString(parsed.Name.Unquote()))
			if parsed.Schema.Kind == syntax.KindEnd {
				collationName = parsed.Name.Unquote()
			}
		}
	default:
		return nil, nil
	}
	err = c.inspectHead(session.ModeRead, func(connection *database.Connection) error {
		if collationName != "" && connection.Session.Execute("SELECT '' < '' COLLATE "+syntax.QuoteIdentifier(collationName)) == nil {
			return nil // The name of a collation takes precedence.
		}
		return connection.Session.ForEachRow(selection, func(row []query.Value) error {
			targets = append(targets, indexTarget{
				table: staged.Definition{Name: getText(row[0]), SQL: getText(row[1])}, index: staged.Definition{Name: getText(row[2]), SQL: getText(row[3])},
			})
			return nil
		})
	})
	return targets, err
}

// isCurrent is false if an earlier statement of the command has changed the table, or is the same as this one.
func (b *indexBuild) isCurrent(connection *session.Session) (isCurrent bool, _ error) {
	if len(b.set.capture.Keys) > 0 || b.set.capture.IsIncomplete || b.isAdopted {
		return false, nil
	}
	err := connection.ForEachRow("SELECT rootpage - 1, sql FROM sqlite_schema WHERE type = 'table' AND name = "+syntax.QuoteString(b.index.table.name), func(row []query.Value) error {
		isCurrent = b.table.source == schemaObject{Root: uint32(row[0].Integer()), SQLHash: xxh3.Hash(row[1].Bytes())}
		return nil
	})
	return isCurrent, err
}

// adoptIndexes is the substitute for CREATE INDEX if isNew is set, and otherwise for REINDEX.
func (c *schemaChange) adoptIndexes(connection *session.Session, builds []*indexBuild, isNew bool) (isDone bool, err error) {
	if builds[0].index.isRewrite {
		if builds[0].failure != nil {
			return false, errUnsupported
		}
		return builds[0].adoptRewrite(connection)
	}
	for _, build := range builds {
		if isCurrent, err := build.isCurrent(connection); !isCurrent || err != nil {
			return false, err
		}
	}
	for _, build := range builds {
		name, hiddenName := syntax.QuoteString(build.index.Name), staged.FormatName(build.set.id, staged.GetIndexRole(0))
		var existing []string
		err := connection.ForEachRow("SELECT sql FROM sqlite_schema WHERE type = 'index' AND name = "+name+" COLLATE NOCASE", func(row []query.Value) error {
			existing = append(existing, getText(row[0]))
			return nil
		})
		switch {
		case err != nil:
			return false, err
		case isNew != (len(existing) == 0) || !isNew && existing[0] != build.index.SQL:
			continue // The statement has IF NOT EXISTS, or the index was dropped after its REINDEX started.
		case build.failure != nil && !c.hasOneStatement():
			return false, errUnsupported // The other statements see a later version, in which the build may succeed.
		case build.failure != nil:
			return false, build.failure
		}
		edit := staged.FormatRootExchange(build.index.Name, hiddenName)
		if isNew {
			edit = fmt.Sprintf(`INSERT INTO sqlite_schema SELECT 'index', %s, %s, rootpage, %s FROM sqlite_schema WHERE name = '%[4]s';
				DELETE FROM sqlite_schema WHERE name = '%[4]s'`, name, syntax.QuoteString(build.index.table.name), syntax.QuoteString(build.index.SQL), hiddenName)
		}
		build.isAdopted = true
		if err := connection.EditSchema(edit); err != nil {
			return false, err
		}
	}
	return true, nil
}

func (c *schemaChange) hasOneStatement() bool {
	statements := c.command.Request.Statements
	return len(statements) == 1 && (statements[0].IsPostgres() || len(syntax.Split(statements[0].SQL)) == 1)
}

// removeSets follows the commit of the command, in the same batch, so that no later attempt continues an adopted b-tree.
func (c *schemaChange) removeSets(head *writer.Head) error {
	for _, build := range c.builds {
		if err := c.manager.removeSet(c.epoch, head, build.set); err != nil {
			return writer.FailExecutor(err)
		}
	}
	return nil
}
