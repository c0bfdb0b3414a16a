package sqlstate

// The codes that only the analysis of a query reports.
const (
	AmbiguousAlias     Code = "42P09"
	AmbiguousFunction  Code = "42725"
	AmbiguousParameter Code = "42P08"
	DuplicateAlias     Code = "42712"
	GeneratedAlways    Code = "428C9"
	InvalidRecursion   Code = "42P19"
	WindowingError     Code = "42P20"
)
