package syntax

// AlterColumn is libSQL's ALTER TABLE table ALTER COLUMN column TO definition, which SQLite does not have.
type AlterColumn struct {
	Table, Column, NewName Token
	// Clauses is the type and the constraints that follow NewName.
	Clauses string
}

// ParseAlterColumn takes one statement as CutStatement returns it. It does not validate the clauses.
func ParseAlterColumn(statement string) (parsed AlterColumn, isAlterColumn bool) {
	scanner := NewScanner(statement)
	if !scanner.Next().Is("ALTER") || !scanner.Next().Is("TABLE") {
		return AlterColumn{}, false
	}
	table, keyword := scanner.Next(), scanner.Next()
	if table.Is("main") && keyword.Is(".") {
		table, keyword = scanner.Next(), scanner.Next()
	}
	if !keyword.Is("ALTER") || !scanner.Next().Is("COLUMN") {
		return AlterColumn{}, false
	}
	column, separator, newName := scanner.Next(), scanner.Next(), scanner.Next()
	return AlterColumn{table, column, newName, statement[newName.EndOffset():]}, separator.Is("TO") && newName.IsName()
}
