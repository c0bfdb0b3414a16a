package query

// EstimateBytes returns about the encoded size of the statement.
func (s *Statement) EstimateBytes() int {
	return 8 + len(s.SQL) + len(s.Precondition) + len(s.Source) + EstimateValueBytes(s.Parameters)
}

// EstimateValueBytes returns an upper bound of the encoded size of values.
func EstimateValueBytes(values []Value) int {
	size := 11 * len(values)
	for index := range values {
		size += len(values[index].Bytes())
	}
	return size
}
