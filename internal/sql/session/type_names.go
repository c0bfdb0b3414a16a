package session

import (
	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// checkTypeNames refuses the type names of other dialects that SQLite accepts with another meaning.
// statement has been compiled, so its syntax is valid.
func checkTypeNames(statement string) error {
	if err := checkCasts(statement); err != nil {
		return err
	}
	return checkSerialColumns(statement)
}

// checkCasts refuses a CAST to a type that is no number, but to which SQLite gives a numeric affinity.
func checkCasts(statement string) error {
	scanner := syntax.NewScanner(statement)
	isCastGroup := make([]bool, 0, 32) // One element for each open parenthesis.
	for previous, token := (syntax.Token{}), scanner.Next(); token.Kind != syntax.KindEnd; previous, token = token, scanner.Next() {
		switch last := len(isCastGroup) - 1; {
		case token.Text == "(":
			isCastGroup = append(isCastGroup, previous.Is("CAST"))
		case last < 0:
		case token.Text == ")":
			isCastGroup = isCastGroup[:last]
		case isCastGroup[last] && previous.Is("AS") &&
			token.IsAny("DATE", "DATETIME", "TIME", "TIMETZ", "TIMESTAMP", "TIMESTAMPTZ",
				"INTERVAL", "JSON", "JSONB", "UUID", "BYTEA", "BINARY", "STRING"):
			return query.NewError(query.ClassInvalid,
				"CAST to %s would convert the value to a number: use date(), datetime(), json(), or CAST to TEXT or BLOB", token.Text)
		}
	}
	return nil
}

// checkSerialColumns refuses a new column of type SERIAL, for which SQLite would store NULL.
func checkSerialColumns(statement string) error {
	scanner := syntax.NewScanner(statement)
	if !scanner.Next().IsAny("CREATE", "ALTER") || !scanner.Next().Is("TABLE") {
		return nil
	}
	var separator, name syntax.Token
	for token := scanner.Next(); token.Kind != syntax.KindEnd && !token.Is("SELECT"); separator, name, token = name,
		token, scanner.Next() {
		// Drizzle's migrator declares the id of its own table as SERIAL, and never reads it.
		if token.Is("(") && separator.IsAny("", "EXISTS") && name.Unquote() == "__drizzle_migrations" {
			return nil
		}
		if token.IsAny("SERIAL", "BIGSERIAL", "SMALLSERIAL", "SERIAL2", "SERIAL4", "SERIAL8") &&
			separator.IsAny("(", ",", "ADD", "COLUMN") && name.IsName() && !name.IsAny("COLUMN", "CONSTRAINT", "NOT", "CASE") {
			return query.NewError(query.ClassInvalid,
				"column %.64s has type %s, which generates no values in SQLite: use INTEGER PRIMARY KEY", name.Text, token.Text)
		}
	}
	return nil
}
