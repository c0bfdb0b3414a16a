package staged

// Plan is the result of query.LoadDescribe in SQLite's dialect.
type Plan struct {
	Target  Target
	Columns []Column
	// IsStrict marks a STRICT table.
	IsStrict bool
}

// Column describes a column of a Plan.
type Column struct {
	Name, DeclaredType    string
	IsNotNull, HasDefault bool
}
