package syntax

import "strings"

// sqliteLikePrefix starts a dumped definition whose LIKE has SQLite's meaning. SQLite does not store a comment
// that precedes the name. Dumps contain this text, so it cannot change.
const sqliteLikePrefix = "CREATE /* quorate_sqlite_like */ "

// MarkSQLiteLike returns definition, a stored CREATE statement, in a form for which HasSQLiteLike holds if it uses LIKE.
func MarkSQLiteLike(definition string) string {
	rest, hasKeyword := strings.CutPrefix(definition, "CREATE ")
	scanner := NewScanner(rest)
	for token := scanner.Next(); hasKeyword && token.Kind != KindEnd; token = scanner.Next() {
		if token.Is("LIKE") {
			return sqliteLikePrefix + rest
		}
	}
	return definition
}

// HasSQLiteLike reports whether MarkSQLiteLike has marked statement.
func HasSQLiteLike(statement string) bool { return strings.HasPrefix(statement, sqliteLikePrefix) }
