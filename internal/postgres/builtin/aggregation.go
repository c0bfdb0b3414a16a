package builtin

import (
	"cmp"
	"slices"

	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// rowRemover is an Accumulator that can undo its oldest AddRow. Any other is rebuilt when a window frame moves.
type rowRemover interface {
	RemoveRow(c *Call, arguments []Value) error
}

// Aggregation implements the dispatchers of aggregates for one group or window partition.
type Aggregation struct {
	// Reservation must be released after the last GetResult.
	Reservation
	isMoving, isDistinct bool

	function      *Function
	argumentTypes []*types.Type
	// accumulator is nil without rows, or if it must be rebuilt from frame.
	accumulator Accumulator
	rowCount    int
	// frame holds the packed rows of a moving frame, unless accumulator is a rowRemover. With DISTINCT it holds the last row.
	frame []byte
	row   []Value
}

// NewAggregation returns the state of a call of the given dispatcher.
func NewAggregation(dispatcher string) *Aggregation {
	return &Aggregation{isMoving: dispatcher == MovingDispatcher, isDistinct: dispatcher == DistinctDispatcher}
}

// selectArguments returns the arguments of the aggregate among those of the dispatcher, or nil for a row to skip.
func (g *Aggregation) selectArguments(c *Call, arguments []Value) (_ []Value, err error) {
	if g.function == nil {
		f, err := findCallee(arguments[0].Integer())
		if err != nil {
			return nil, err
		}
		if f.NewAccumulator == nil {
			return nil, f.NewUnsupportedError()
		}
		if f.NeedsTypes || g.isDistinct {
			if _, err := c.loadTypes(arguments[1:]); err != nil {
				return nil, err
			}
			g.argumentTypes = slices.Clone(c.Types)
		}
		g.function = f
	}
	if arguments = arguments[1 : len(arguments)-len(g.argumentTypes)]; g.function.IsStrict && isNull(arguments[0]) {
		return nil, nil
	}
	if g.argumentTypes != nil {
		c.Types = append(c.Types[:0], g.argumentTypes...)
	}
	return arguments, nil
}

// AddRow takes the arguments of the dispatcher.
func (g *Aggregation) AddRow(c *Call, arguments []Value) error {
	c.owner = &g.Reservation
	err := g.addRow(c, arguments)
	c.owner = nil
	return err
}

func (g *Aggregation) addRow(c *Call, arguments []Value) error {
	arguments, err := g.selectArguments(c, arguments)
	if arguments == nil {
		return err
	}
	if g.isDistinct {
		if g.rowCount > 0 && g.equalsLastRow(arguments) {
			return nil
		}
		g.frame = types.AppendRow(g.frame[:0], arguments)
	}
	if g.rowCount++; g.rowCount == 1 {
		g.accumulator = g.function.NewAccumulator()
	}
	if g.isMoving {
		if _, canRemove := g.accumulator.(rowRemover); !canRemove {
			g.frame = types.AppendRow(g.frame, arguments)
			if err := c.reserveValue(len(g.frame)); err != nil || g.accumulator == nil {
				return err
			}
		}
	}
	return g.accumulator.AddRow(c, arguments)
}

func (g *Aggregation) equalsLastRow(arguments []Value) bool {
	g.row, _ = types.CutRow(g.row[:0], g.frame)
	for index, argument := range arguments {
		if g.argumentTypes[index].Collation.CompareValues(argument, g.row[index]) != 0 {
			return false
		}
	}
	return true
}

// RemoveRow takes the arguments of the oldest row of a moving frame.
func (g *Aggregation) RemoveRow(c *Call, arguments []Value) error {
	c.owner = &g.Reservation
	defer func() { c.owner = nil }()
	arguments, err := g.selectArguments(c, arguments)
	if arguments == nil {
		return err
	}
	g.rowCount--
	if remover, canRemove := g.accumulator.(rowRemover); canRemove {
		return remover.RemoveRow(c, arguments)
	}
	if !g.isMoving {
		return g.function.NewUnsupportedError()
	}
	g.accumulator = nil
	g.row, g.frame = types.CutRow(g.row[:0], g.frame)
	return nil
}

// GetResult returns the aggregate of the current rows.
func (g *Aggregation) GetResult(c *Call) (Value, error) {
	if g.rowCount == 0 {
		return Value{}, nil
	}
	c.Types, c.owner = append(c.Types[:0], g.argumentTypes...), &g.Reservation
	defer func() { c.owner = nil }()
	if g.accumulator == nil {
		g.accumulator = g.function.NewAccumulator()
		for rest := g.frame; len(rest) > 0; {
			g.row, rest = types.CutRow(g.row[:0], rest)
			if err := g.accumulator.AddRow(c, g.row); err != nil {
				return Value{}, err
			}
		}
	}
	return g.accumulator.GetResult(c)
}

// reduction folds its rows with a function of two values of their type.
type reduction struct {
	combine Scalar
	// operands holds the result so far, whose bytes are in storage, and the next row.
	operands [2]Value
	storage  []byte
}

func (r *reduction) AddRow(c *Call, a []Value) (err error) {
	result := a[0]
	if !isNull(r.operands[0]) {
		r.operands[1] = a[0]
		result, err = r.combine(c, r.operands[:])
	}
	if result.Kind() >= query.KindText {
		err = cmp.Or(err, c.reserveValue(len(result.Bytes())))
		r.storage = append(r.storage[:0], result.Bytes()...)
		result = newBytes(result.Kind(), r.storage)
	}
	r.operands[0] = result
	return err
}

func (r *reduction) GetResult(*Call) (Value, error) { return r.operands[0], nil }
