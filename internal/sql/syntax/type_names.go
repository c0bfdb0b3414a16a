package syntax

import "quorate/internal/query"

// typeNameCheck is the state with which a summarizer finds query.Analysis.TypeNameError. Its result
// is meaningful only for a statement that SQLite compiles.
type typeNameCheck struct {
	// castDepths holds the depth inside the parentheses of each open CAST.
	castDepths      []int
	declaresColumns bool
}

func (z *summarizer) isInCast() bool {
	depths := z.typeNames.castDepths
	return len(depths) > 0 && depths[len(depths)-1] == z.depth
}

// checkCastType refuses a CAST to a type that is no number, but to which SQLite gives a numeric affinity.
func (z *summarizer) checkCastType(word Token) {
	if z.isInCast() && z.TypeNameError == nil && z.previous[0].Is("AS") &&
		word.IsAny("DATE", "DATETIME", "TIME", "TIMETZ", "TIMESTAMP", "TIMESTAMPTZ", "INTERVAL", "JSON", "JSONB", "UUID", "BYTEA", "BINARY", "STRING") {
		z.TypeNameError = query.NewError(query.ClassInvalid,
			"CAST to %s would convert the value to a number: use date(), datetime(), json(), or CAST to TEXT or BLOB", word.Text)
	}
}

// checkColumnType refuses a new column of type SERIAL, for which SQLite would store NULL.
func (z *summarizer) checkColumnType(token Token) {
	switch name, separator := z.previous[0], z.previous[1]; {
	case !z.typeNames.declaresColumns || z.TypeNameError != nil:
	// Drizzle's migrator declares the id of its own table as SERIAL, and never reads it.
	case token.Is("SELECT"), token.Is("(") && separator.IsAny("TABLE", "EXISTS") && name.Unquote() == "__drizzle_migrations":
		z.typeNames.declaresColumns = false
	case token.IsAny("SERIAL", "BIGSERIAL", "SMALLSERIAL", "SERIAL2", "SERIAL4", "SERIAL8") &&
		separator.IsAny("(", ",", "ADD", "COLUMN") && name.IsName() && !name.IsAny("COLUMN", "CONSTRAINT", "NOT", "CASE"):
		z.TypeNameError = query.NewError(query.ClassInvalid,
			"column %.64s has type %s, which generates no values in SQLite: use INTEGER PRIMARY KEY", name.Text, token.Text)
	}
}
