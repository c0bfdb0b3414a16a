package pgwire

// generateKeySchema creates the table parent, whose unique keys hold NULL, and the table child that refers to it.
func (g scopeGenerator) generateKeySchema() string {
	action := g.chooseElement("CASCADE ; CASCADE ; SET NULL ; NO ACTION")
	return "DROP TABLE IF EXISTS child; DROP TABLE IF EXISTS parent; CREATE TABLE parent (id " +
		g.chooseElement("INTEGER PRIMARY KEY ; INTEGER PRIMARY KEY DEFAULT 7 ; BIGINT PRIMARY KEY") + ", a INTEGER, b INTEGER, n INTEGER, UNIQUE (a, b));" +
		"CREATE TABLE child (id INTEGER PRIMARY KEY REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE, a INTEGER, b INTEGER, " +
		"FOREIGN KEY (a, b) REFERENCES parent (a, b) " + g.chooseElement("MATCH FULL ; MATCH SIMPLE") + " ON DELETE " + action + " ON UPDATE " + action + ");" +
		"INSERT INTO parent VALUES (1, 1, 1, 0), (2, 1, NULL, 1), (3, NULL, NULL, 2), (4, 2, 0, NULL); INSERT INTO child VALUES (1, 2, 0), (4, NULL, NULL);"
}

const keyInsertTemplates = "INSERT INTO parent VALUES ({value} + 4, {value}, {value}, 0) ; INSERT INTO child VALUES ({value}, {value}, {value}) ; " +
	"INSERT INTO child VALUES (NULL, {value}, 1) ; INSERT INTO child (a, b) VALUES ({value}, 1) ; " +
	"INSERT INTO parent VALUES (5, {value}, {value}, 5), (6, {value}, {value}, 6) ON CONFLICT (a, b) DO UPDATE SET n = parent.n + excluded.n ; " +
	"INSERT INTO parent VALUES ({value}, 8, 8, 8) ON CONFLICT (id) DO UPDATE SET n = {value} WHERE {condition} ; " +
	"INSERT INTO parent (id) SELECT * FROM ({query}) s ON CONFLICT DO NOTHING"

const keyUpdateTemplates = "DELETE FROM parent WHERE {condition} ; UPDATE parent SET id = id + 10, n = {value} WHERE {condition} ; " +
	"UPDATE parent SET a = a + 10, n = (SELECT count(*) FROM ({query}) s) ; UPDATE parent SET id = {value} WHERE id = 1 ; " +
	"UPDATE parent SET (a, b) = ({value}, {value}) WHERE id = 4 ; UPDATE parent SET n = s.total FROM (SELECT sum(a) AS total FROM child) s WHERE {condition}"

// generateKeyWrite returns a write to parent or child, followed by a query of their rows.
func (g scopeGenerator) generateKeyWrite() string {
	with, n := g.generateWith(namespace{tables: map[string][]string{"p": scopeTables["p"], "parent": {"a", "b"}, "child": {"a", "b"}}}, 1)
	templates := keyInsertTemplates
	if g.IntN(2) == 0 {
		templates, n = keyUpdateTemplates, n.enterQuery(fromItem{columns: []string{"a", "b"}, qualified: []string{"parent.a", "parent.b"}})
	}
	return with + g.expandScoped(templates, n, 1) + "; SELECT * FROM parent UNION ALL SELECT -id - 1, a, b, 0 FROM child ORDER BY 1"
}
