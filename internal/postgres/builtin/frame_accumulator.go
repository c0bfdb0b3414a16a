package builtin

// RowRemover is an Accumulator that can undo its oldest AddRow.
type RowRemover = rowRemover

// NewFrameAccumulator is NewAccumulator for any aggregate, also a native one. It may retain the arguments of AddRow.
func (f *Function) NewFrameAccumulator() Accumulator { return newFrameAccumulator(f) }

// CountsRow reports whether the aggregate f receives a row with arguments.
func (f *Function) CountsRow(arguments []Value) bool {
	return len(arguments) == 0 || !isNull(arguments[0]) || !f.IsStrict && f.Native == ""
}
