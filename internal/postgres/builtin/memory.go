package builtin

import (
	"quorate/internal/postgres/jsonb"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// Memory is the budget of a connection.
type Memory interface {
	// ReserveHeap fails the statement if byteCount more bytes exceed its limit or that of the node.
	ReserveHeap(byteCount int) error
	ReleaseHeap(byteCount int)
}

const (
	// maxUnreservedBytes is the size up to which values are not charged to the budget.
	maxUnreservedBytes = 64 << 10
	// copyCount is how often a value can exist at once: in a slice, in that slice's successor as it grows, and in two encodings.
	copyCount = 4
	// decodedElementBytes is what a slice of Values needs for each element while it grows.
	decodedElementBytes = 80
)

// Reservation is the memory of a call, an aggregate, a cursor or a routine. It only grows, until Release.
type Reservation struct {
	memory    Memory
	byteCount int
}

// Grow makes room for values of valueBytes and their copies. memory may be nil, for no budget.
func (r *Reservation) Grow(memory Memory, valueBytes int) error {
	if valueBytes <= maxUnreservedBytes || copyCount*valueBytes <= r.byteCount || memory == nil {
		return nil
	}
	growth := copyCount*(valueBytes+maxUnreservedBytes) - r.byteCount
	if err := memory.ReserveHeap(growth); err != nil {
		return err
	}
	r.memory, r.byteCount = memory, r.byteCount+growth
	return nil
}

// Release ends the reservation, which can then be used again.
func (r *Reservation) Release() {
	if r.byteCount > 0 {
		r.memory.ReleaseHeap(r.byteCount)
		r.byteCount = 0
	}
}

// reserve charges values of valueBytes to the running call, aggregate or cursor.
func (c *Call) reserve(valueBytes int) error {
	if valueBytes <= maxUnreservedBytes || c.owner == nil || c.Environment == nil {
		return nil
	}
	return c.owner.Grow(c.Memory, valueBytes)
}

// reserveValue must precede building a value of byteCount bytes, or follow each step of that.
func (c *Call) reserveValue(byteCount int) error {
	if uint(byteCount) <= maxUnreservedBytes {
		return nil
	}
	if err := types.CheckSize(byteCount); err != nil {
		return err
	}
	return c.reserve(byteCount)
}

func (c *Call) reserveElements(count int) error {
	return c.reserve(count * (decodedElementBytes / copyCount))
}

// memoryUse tells how the memory of a function depends on its arguments. By default, it builds values of about their size.
type memoryUse uint8

const (
	// readsArguments means that its result is small or a part of an argument.
	readsArguments memoryUse = iota + 1
	// decodesElements means that it also lists the elements of its arguments that are arrays or hstores.
	decodesElements
)

// reserveForArguments must precede a call of f.
func (c *Call) reserveForArguments(f *Function, arguments []Value) error {
	byteCount := 0
	for index := range arguments {
		if arguments[index].Kind() >= query.KindText {
			byteCount += len(arguments[index].Bytes())
		}
	}
	if byteCount <= maxUnreservedBytes {
		return nil
	}
	for index := 0; f.memoryUse == decodesElements && index < len(arguments); index++ {
		elementCount := 0
		if parameter := f.ArgumentTypes[index]; parameter == types.Hstore {
			elementCount = jsonb.Document(arguments[index].Bytes()).CountChildren()
		} else if array := types.DecodeArray(arguments[index]); parameter.Element != nil || parameter == types.AnyArray || parameter == types.AnyCompatibleArray {
			elementCount = array.CountElements()
		}
		byteCount += elementCount * (decodedElementBytes / copyCount)
	}
	return c.reserve(byteCount)
}

// classifyMemoryUse follows the implementation of all functions.
func (t *table) classifyMemoryUse() {
	for _, f := range t.functionsByOID {
		switch {
		case f == nil || f.Result == nil:
		case f.Extension == "hstore":
			f.memoryUse = decodesElements
		case f.Result.Length > 0 && f.Kind == KindScalar && !f.Result.IsPolymorphic():
			f.memoryUse = readsArguments
		}
	}
	for _, f := range t.matchFunctions("arraycontains arraycontained arrayoverlap array_reverse array_sort array_shuffle array_sample array_positions " +
		"width_bucket(anycompatible,anycompatiblearray) array_to_tsvector ts_delete(tsvector,_text) setweight json_object jsonb_object jsonb_set jsonb_insert jsonb_delete information_schema._pg_expandarray") {
		f.memoryUse = decodesElements
	}
	for _, f := range append(t.matchFunctions("jsonb_object_field jsonb_array_element jsonb_extract_path substr left right split_part md5 jsonb_typeof"),
		GetElement, GetField, MatchAny, MatchAll, CheckInt2, CheckInt4, CheckInt8) {
		f.memoryUse = readsArguments
	}
}

// ChargeOutput implements types.Context.ReserveOutput for the running call or aggregate.
func (c *Call) ChargeOutput(byteCount int) error { return c.reserve(byteCount) }

// EndScalar follows DispatchScalar, once the result is copied.
func (c *Call) EndScalar() {
	c.Release()
	c.owner = nil
}
