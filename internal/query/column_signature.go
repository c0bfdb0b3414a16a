package query

// NewColumnsChangedError returns the failure that makes a driver prepare its statement again.
func NewColumnsChangedError() *Error {
	err := NewSQLError("0A000", "cached plan must not change result type")
	err.Routine = "RevalidateCachedQuery"
	return err
}

// ComputeColumnSignature hashes what a client needs to decode rows: the number and types of columns. It is never 0.
func ComputeColumnSignature(columns []Column) uint64 {
	const prime = 0x100000001b3
	signature := uint64(len(columns))
	for index := range columns {
		signature = (signature*prime ^ uint64(columns[index].TypeOID)) * prime
		signature ^= uint64(uint32(columns[index].TypeModifier))
	}
	return signature<<1 | 1
}

// CheckColumns fails if the client of s has been told other result columns. It must precede any effect of s.
func (s *Statement) CheckColumns(columns []Column) *Error {
	if s.ColumnSignature != 0 && s.ColumnSignature != ComputeColumnSignature(columns) {
		return NewColumnsChangedError()
	}
	return nil
}
