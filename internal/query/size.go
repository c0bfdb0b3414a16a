package query

// EstimateBytes returns about the encoded size of the statement.
func (s *Statement) EstimateBytes() int {
	size := 8 + len(s.SQL) + len(s.Precondition) + len(s.Source) + EstimateValueBytes(s.Parameters)
	if s.IsPostgres() {
		size += 40 + len(s.Settings.encoded) + 5*len(s.ParameterTypes) + 15*len(s.Sequences)
	}
	return size
}

// EstimateValueBytes returns an upper bound of the encoded size of values.
func EstimateValueBytes(values []Value) int {
	size := 11 * len(values)
	for index := range values {
		size += len(values[index].Bytes())
	}
	return size
}
