package builtin

// RowRemover is an Accumulator that can undo its oldest AddRow.
type RowRemover = rowRemover

// NewFrameAccumulator is NewAccumulator for any aggregate, also a native one. It may retain the arguments of AddRow.
func (f *Function) NewFrameAccumulator() Accumulator { return newFrameAccumulator(f) }

// CountsRow reports whether the aggregate f receives a row with arguments.
func (f *Function) CountsRow(arguments []Value) bool {
	return len(arguments) == 0 || !isNull(arguments[0]) || !f.IsStrict && f.Native == ""
}

// NewMomentsFunction returns a function of (count, sum, sum of squares) that gives the result of f, which is a variance or a
// standard deviation of integers or numerics. Unlike an accumulator, those sums can be combined.
func (f *Function) NewMomentsFunction() *Function {
	return &Function{Name: f.Name, IsStrict: true, Result: f.Result, Scalar: func(c *Call, a []Value) (Value, error) {
		moments := exactMoments{name: f.Name, count: a[0].Integer(), sum: readNumber(a[1]), squares: readNumber(a[2])}
		return moments.GetResult(c)
	}}
}
