package pgwire

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"quorate/internal/harness/require"
)

// In these templates, {0} is the current name of table 0, and {01} that of its column 1. Column 0 is the primary key.
const (
	sequenceViews = "SELECT l.{00} AS k, l.{01} / 2 AS x, r.{11} AS y FROM {0} l JOIN {1} r ON r.{10} = l.{00} ; " +
		"SELECT {00} AS k, {02} / 4 AS x, (SELECT {21} / 2 FROM {2} r WHERE r.{20} = {0}.{00}) AS y FROM {0} ; " +
		"SELECT {10} AS k, {11} * 1.5 AS x FROM {1} UNION ALL SELECT {20} + 1000, {21} / 2 FROM {2} ; " +
		"WITH s AS (SELECT {20} AS id, {22} AS a FROM {2}) SELECT s.id AS k, s.a / 2 AS x, {0}.{01} + s.a AS y FROM s, {0} WHERE {0}.{00} = s.id ; " +
		"SELECT {10} AS k, {12} / 2 AS x FROM {1} ORDER BY {11}, {10} LIMIT 2 ; " +
		"SELECT count(*) AS k, sum(l.{21}) AS x FROM {2} l WHERE EXISTS (SELECT * FROM {1} r WHERE r.{12} / 2 > l.{22})"
	sequenceTriggers = "INSERT INTO {1} ({10}, {11}, {12}) VALUES (new.{00} + 100, coalesce(new.{01}, 1) / 2, coalesce(new.{02}, 0)) ; " +
		"UPDATE {2} SET {21} = {21} + coalesce(new.{01}, 1) / 2 WHERE {20} = 1 ; " +
		"INSERT INTO {2} ({20}, {21}, {22}) SELECT new.{00} + 100, 1, coalesce({11} / 4, 0) FROM {1} WHERE {10} = 2 ; " +
		"INSERT INTO {1} ({10}, {11}, {12}) VALUES (1, 1, 1) ON CONFLICT ({10}) DO UPDATE SET {12} = coalesce(new.{02}, 3) / 2 + excluded.{11}"
	sequenceTypes = "INTEGER ; BIGINT ; NUMERIC(12,2) ; NUMERIC(14,4) ; INTEGER NOT NULL ; NUMERIC(12,2) NOT NULL"
)

var dependencyCommentPattern = regexp.MustCompile(` /\* quorate columns 1:[^*]*\*/`)

// schemaSequence changes three tables with equal column names under a view and a trigger.
type schemaSequence struct {
	*referenceComparison
	*generator
	// names and columnTypes have the placeholders of the templates as keys.
	names, columnTypes map[string]string
	// templates and isOutdated have the keys "view" and "trigger".
	templates  map[string]string
	isOutdated map[string]bool
	// omitsComments stores each definition without its dependencies, as release 0.4.0 did.
	omitsComments bool
}

func (s *schemaSequence) fillNames(template string) string {
	for placeholder, name := range s.names {
		template = strings.ReplaceAll(template, placeholder, name)
	}
	return template
}

func (s *schemaSequence) readDefinition(object string) (sql string) {
	require.NoError(s, s.postgres.QueryRow(s.Context(), "SELECT sql FROM sqlite_schema WHERE name = 'sequence_"+object+"'").Scan(&sql))
	return sql
}

func (s *schemaSequence) createDefinition(object string) {
	drop, body := "DROP "+object+" IF EXISTS sequence_"+object+"; ", "AS "+s.templates[object]
	if object == "trigger" {
		body = "AFTER INSERT ON {0} BEGIN " + s.templates[object] + "; END"
	}
	executeSQL(s, s.postgres, drop+"CREATE "+object+" sequence_"+object+" "+s.fillNames(body))
	if s.isOutdated[object] = false; s.omitsComments {
		s.executeUntranslated(drop + dependencyCommentPattern.ReplaceAllString(s.readDefinition(object), ""))
	}
}

// runUsing runs sql, which uses object. That may need to be created again only if one of its columns has changed.
func (s *schemaSequence) runUsing(object, sql string) outcome {
	result := runGenerated(s.T, s.postgres, sql, nil)
	if result.failure != nil && result.failure.Code == "0A000" && s.isOutdated[object] {
		s.createDefinition(object)
		result = runGenerated(s.T, s.postgres, sql, nil)
	}
	if result.failure != nil {
		s.Fatalf("seed %d: %s: %s\n%s", s.seed, sql, result.text, s.readDefinition(object))
	}
	return result
}

// alterTable reports whether PostgreSQL accepts the action, which then runs on both servers.
func (s *schemaSequence) alterTable(table int, action string) bool {
	sql := s.fillNames(fmt.Sprintf("ALTER TABLE {%d} %s", table, action))
	if runGenerated(s.T, s.reference, sql, nil).failure != nil {
		return false
	}
	if s.IntN(2) == 0 {
		executeSQL(s, s.postgres, sql)
	} else if result := s.send(sql); result.Error != "" {
		s.Fatalf("seed %d: %s: %s", s.seed, sql, result.Error)
	}
	return true
}

// rebuildTable gives one column a random type, as an ORM does. It also changes the order of the columns.
func (s *schemaSequence) rebuildTable(table, column int) {
	key, changed, kept := fmt.Sprintf("{%d0}", table), fmt.Sprintf("{%d%d}", table, column), fmt.Sprintf("{%d%d}", table, 3-column)
	earlierType, trigger := s.columnTypes[changed], s.readDefinition("trigger")
	s.columnTypes[changed] = s.chooseElement(sequenceTypes)
	for object, template := range s.templates {
		s.isOutdated[object] = s.isOutdated[object] || earlierType != s.columnTypes[changed] && strings.Contains(template, changed)
	}
	sql := s.fillNames(fmt.Sprintf("CREATE TABLE rebuilt (%s INTEGER PRIMARY KEY, %s %s, %s %s); INSERT INTO rebuilt SELECT %[1]s, coalesce(%[2]s, 0) + 0.25, %[4]s FROM {%[6]d}; "+
		"DROP TABLE {%[6]d}; ALTER TABLE rebuilt RENAME TO {%[6]d}", key, changed, s.columnTypes[changed], kept, s.columnTypes[kept], table))
	executeSQL(s, s.postgres, "BEGIN; PRAGMA legacy_alter_table = ON; "+sql+"; COMMIT")
	executeSQL(s, s.reference, sql)
	if table == 0 && s.omitsComments {
		s.createDefinition("trigger")
	} else if table == 0 {
		s.loadDefinition("trigger", trigger)
	}
}

// loadDefinition creates object from its stored text, as a dump does.
func (s *schemaSequence) loadDefinition(object, sql string) {
	if result := runGenerated(s.T, s.postgres, sql, nil); result.failure != nil && s.isOutdated[object] {
		s.createDefinition(object)
	} else if result.failure != nil {
		s.Fatalf("seed %d: %s: %s", s.seed, sql, result.text)
	}
}

func (s *schemaSequence) changeSchema() {
	table, name := s.IntN(3), s.chooseElement("id ; a ; b ; c ; d ; t0 ; t1 ; t2")
	switch placeholder := fmt.Sprintf("{%d%d}", table, s.IntN(3)); s.IntN(9) {
	case 0, 1, 2:
		if s.alterTable(table, "RENAME COLUMN "+placeholder+" TO "+name) {
			s.names[placeholder] = name
		}
	case 3:
		if s.alterTable(table, "RENAME TO "+name) {
			s.names[fmt.Sprintf("{%d}", table)] = name
		}
	case 4:
		s.alterTable(table, "ADD COLUMN "+name+" "+s.chooseElement("TEXT ; DATE ; NUMERIC(9,3)"))
	case 5:
		if !strings.Contains(s.fillNames(fmt.Sprintf(" {%d0} {%[1]d1} {%[1]d2} ", table)), " "+name+" ") {
			s.alterTable(table, "DROP COLUMN "+name)
		}
	case 6:
		object := s.chooseElement("view ; trigger")
		sql := s.readDefinition(object)
		executeSQL(s, s.postgres, "DROP "+object+" sequence_"+object)
		s.loadDefinition(object, sql)
	default:
		s.rebuildTable(table, 1+s.IntN(2))
	}
}

func (s *schemaSequence) insertRow(table, id int) {
	values := fmt.Sprint(id)
	for column := 1; column <= 2; column++ {
		if s.IntN(4) == 0 && !strings.HasSuffix(s.columnTypes[fmt.Sprintf("{%d%d}", table, column)], "NOT NULL") {
			values += ", NULL"
		} else {
			values += ", " + s.chooseElement("5 ; 7 ; 19.99 ; 0.0049 ; -3")
		}
	}
	sql := s.fillNames(fmt.Sprintf("INSERT INTO {%d} ({%[1]d0}, {%[1]d1}, {%[1]d2}) VALUES (%s)", table, values))
	s.runUsing("trigger", sql)
	if table == 0 {
		sql += s.fillNames(fmt.Sprintf("; DO $$ DECLARE new record; BEGIN SELECT * INTO new FROM {0} WHERE {00} = %d; %s; END $$", id, s.templates["trigger"]))
	}
	executeSQL(s, s.reference, sql)
}

// A definition must give the result of its original statement under the current schema. It may fail instead only
// after a change of the type or NOT NULL of a column that it uses.
func TestSchemaChangeSequencesMatchPostgreSQL(t *testing.T) {
	const stepCount = 20
	runProtocolSeeds(t, func(c *referenceComparison, g *generator) {
		s := schemaSequence{c, g, map[string]string{}, map[string]string{},
			map[string]string{"view": g.chooseElement(sequenceViews), "trigger": g.chooseElement(sequenceTriggers)}, map[string]bool{}, g.IntN(3) == 0}
		for _, table := range []string{"{0", "{1", "{2"} {
			s.names[table+"}"], s.names[table+"0}"], s.names[table+"1}"], s.names[table+"2}"] = "t"+table[1:], "id", "a", "b"
			s.columnTypes[table+"1}"], s.columnTypes[table+"2}"] = g.chooseElement(sequenceTypes), g.chooseElement(sequenceTypes)
			c.executeOnBoth(fmt.Sprintf("CREATE TABLE %s (id INTEGER PRIMARY KEY, a %s, b %s)", s.names[table+"}"], s.columnTypes[table+"1}"], s.columnTypes[table+"2}"]))
		}
		s.createDefinition("view")
		s.createDefinition("trigger")
		for step := 1; step <= stepCount && !c.Failed(); step++ {
			s.changeSchema()
			for table := 2; table >= 0; table-- {
				s.insertRow(table, step)
			}
			actual := s.runUsing("view", "SELECT * FROM sequence_view ORDER BY k")
			if expected := runGenerated(c.T, c.reference, s.fillNames("SELECT * FROM ("+s.templates["view"]+") v ORDER BY k"), nil); actual.text != expected.text {
				c.Errorf("seed %d, step %d: %s\n%s", c.seed, step, s.readDefinition("view"), formatDifference(actual, expected))
			}
			c.compareContent(s.readDefinition("trigger"), s.fillNames("SELECT * FROM {1} ORDER BY 1"), s.fillNames("SELECT * FROM {2} ORDER BY 1"))
		}
		c.executeOnBoth(s.fillNames("DROP VIEW IF EXISTS sequence_view; DROP TABLE {0}; DROP TABLE {1}; DROP TABLE {2}"))
	})
}
