package query

var classNames = map[Class]string{
	ClassSQL: "sql", ClassInvalid: "invalid", ClassLimit: "limit", ClassUnavailable: "unavailable",
	ClassOverloaded: "overloaded", ClassConflict: "conflict", ClassCanceled: "canceled",
}

// Name returns the name of c in JSON documents. An unknown class guarantees nothing.
func (c Class) Name() string {
	if name, found := classNames[c]; found {
		return name
	}
	return "outcome_unknown"
}
