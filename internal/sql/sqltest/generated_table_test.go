package sqltest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// tableGenerator draws a table t with the columns id, u, a, b and c, its indexes and its values. id and u are unique.
type tableGenerator struct {
	*rand.Rand
	lastID int
}

func (g *tableGenerator) choose(choices ...string) string { return choices[g.IntN(len(choices))] }

func (g *tableGenerator) drawCollation() string {
	return g.choose("", "", " COLLATE NOCASE", " COLLATE RTRIM", " COLLATE BINARY")
}

func (g *tableGenerator) drawTable(hasGeneratedColumns bool) string {
	columns := []string{"u INTEGER"}
	for _, name := range []string{"a", "b", "c"} {
		columns = append(columns, name+" "+g.choose("", "INTEGER", "TEXT", "REAL", "NUMERIC", "BLOB")+g.drawCollation())
	}
	if hasGeneratedColumns {
		columns = append(columns, "g "+g.choose("", "TEXT ", "REAL ")+"AS (substr(a, 1, 9)) "+g.choose("VIRTUAL", "STORED"))
	}
	key, suffix := "id INTEGER PRIMARY KEY", ")"
	switch g.IntN(8) {
	case 0:
		key = "id INTEGER"
	case 1:
		key += " AUTOINCREMENT"
	case 2:
		key = "id TEXT PRIMARY KEY" + g.drawCollation()
	case 3:
		key, suffix = "id TEXT PRIMARY KEY "+g.choose("", "DESC")+g.drawCollation(), ") WITHOUT ROWID"
	case 4:
		key, suffix = "id INTEGER, k INTEGER NOT NULL DEFAULT (abs(random()) % 1)", ", PRIMARY KEY (k DESC, id), UNIQUE (id, a)) WITHOUT ROWID"
	}
	columns = append(columns, key)
	g.Shuffle(len(columns), func(first, second int) { columns[first], columns[second] = columns[second], columns[first] })
	return "CREATE TABLE t (" + strings.Join(columns, ", ") + suffix
}

func (g *tableGenerator) drawIndex(name string, columns ...string) string {
	terms, kind := make([]string, 1+g.IntN(3)), "INDEX"
	for index := range terms {
		terms[index] = g.choose(columns...)
		if g.IntN(5) == 0 {
			terms[index] = fmt.Sprintf(g.choose("lower(%s)", "(%s + 1)", "(%s > 5)", "(%s = 'a')", "length(%s)"), terms[index])
		}
		terms[index] += g.drawCollation() + g.choose("", " DESC")
	}
	if g.IntN(3) == 0 {
		terms, kind = append(terms[:g.IntN(len(terms))], "u"), "UNIQUE INDEX"
	}
	return fmt.Sprintf("CREATE %s %s ON t (%s)%s", kind, name, strings.Join(terms, ", "), g.choose("", "", "", " WHERE b > 5", " WHERE c NOT NULL AND u % 3"))
}

// drawValue favors the edges of the encodings, equal values of different forms, and the sizes at which a cell overflows.
func (g *tableGenerator) drawValue() query.Value {
	switch kind := g.IntN(12); kind {
	case 0:
		return query.Value{}
	case 1, 2:
		return query.NewInteger(g.Int64N(20) - 5)
	case 3:
		return query.NewInteger(int64(g.Uint64()) >> g.IntN(64))
	case 4:
		return query.NewReal(float64(g.IntN(40)-20) / 4)
	case 5:
		return query.NewReal(math.Ldexp(g.Float64()-0.5, g.IntN(160)-80))
	case 6:
		return query.NewText(g.choose("12", " 7 ", "1e3", "1-2", "", ".", "0x10"))
	default:
		content := []byte(strings.Repeat("same prefix ", g.IntN(3)))
		for range g.IntN(5) {
			content = append(content, "aAbB \x01z"[g.IntN(7)])
		}
		if g.IntN(40) == 0 {
			content = append(content, strings.Repeat("x", []int{470, 980, 4030, 9000}[g.IntN(4)]+g.IntN(40))...)
		}
		if kind == 7 {
			return query.NewBlob(append(content, make([]byte, g.IntN(2))...))
		}
		return query.NewTextBytes(content)
	}
}

func (g *tableGenerator) drawLiteral() string {
	switch value := g.drawValue(); value.Kind() {
	case query.KindInteger:
		return fmt.Sprint(value.Integer())
	case query.KindReal:
		return fmt.Sprintf("%e", value.Real())
	case query.KindText:
		return syntax.QuoteString(string(value.Bytes()))
	case query.KindBlob:
		return fmt.Sprintf("x'%x'", value.Bytes())
	}
	return "NULL"
}

func (g *tableGenerator) drawInsert(rowCount int) string {
	rows := make([]string, rowCount)
	for index := range rows {
		g.lastID++
		rows[index] = fmt.Sprintf("(%d, %[1]d, %s, %s, %s)", g.lastID, g.drawLiteral(), g.drawLiteral(), g.drawLiteral())
	}
	return "INSERT INTO t (id, u, a, b, c) VALUES " + strings.Join(rows, ", ")
}

// drawWrite returns a transaction that keeps id and u unique, or one that fails after its changes.
func (g *tableGenerator) drawWrite() []string {
	first, second := 1+g.IntN(g.lastID), 1+g.IntN(g.lastID)
	condition := fmt.Sprintf(" WHERE u BETWEEN %d AND %d", first, first+g.IntN(2)*g.IntN(60))
	switch g.IntN(8) {
	case 0:
		return []string{g.drawInsert(1 + g.IntN(30))}
	case 1:
		return []string{"DELETE FROM t" + condition}
	case 2:
		return []string{fmt.Sprintf("UPDATE t SET u = -1 WHERE u = %d", first), fmt.Sprintf("UPDATE t SET u = %d WHERE u = %d", first, second),
			fmt.Sprintf("UPDATE t SET u = %d WHERE u = -1", second)}
	case 3:
		g.lastID++
		return []string{fmt.Sprintf("UPDATE t SET id = %d WHERE u = %d", g.lastID, first)}
	case 4:
		return []string{"UPDATE t SET a = 1, b = 9" + condition, "DELETE FROM t" + condition, "SELECT abs(-9223372036854775807 - 1)"}
	case 5:
		return []string{"UPDATE t SET a = upper(a), b = b || ' '" + condition}
	}
	return []string{"UPDATE t SET " + g.choose("a", "b", "c") + " = " + g.drawLiteral() + condition}
}
