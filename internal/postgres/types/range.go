package types

import (
	"cmp"
	"math"
	"slices"

	"quorate/internal/postgres/datetime"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// Bound is one end of a Range.
type Bound struct {
	// Value is NULL if the range is unbounded at this end, which is then not inclusive.
	Value                Value
	IsInclusive, IsUpper bool
}

// IsInfinite reports whether the range is unbounded at b.
func (b Bound) IsInfinite() bool { return b.Value.Kind() == query.KindNull }

// Invert returns the bound of the range that is adjacent at b.
func (b Bound) Invert() Bound {
	return Bound{Value: b.Value, IsInclusive: !b.IsInclusive, IsUpper: !b.IsUpper}
}

// getDisplacement returns -1 or 1 if b lies just below or above its value, and else 0.
func (b Bound) getDisplacement() int {
	switch {
	case b.IsInclusive:
		return 0
	case b.IsUpper:
		return -1
	}
	return 1
}

// CompareBounds orders two bounds of ranges whose subtype has collation c.
func (c Collation) CompareBounds(left, right Bound) int {
	getInfinitySign := func(b Bound) int {
		if b.IsInfinite() {
			return -b.getDisplacement()
		}
		return 0
	}
	if left.IsInfinite() || right.IsInfinite() {
		return cmp.Compare(getInfinitySign(left), getInfinitySign(right))
	}
	return cmp.Or(c.CompareValues(left.Value, right.Value), cmp.Compare(left.getDisplacement(), right.getDisplacement()))
}

// AreAdjacent reports whether lower starts exactly where upper ends.
func (c Collation) AreAdjacent(upper, lower Bound) bool {
	return !upper.IsInfinite() && c.CompareBounds(upper.Invert(), lower) == 0
}

// Range is a range that is not empty. A slice of them, in ascending order and neither overlapping nor adjacent, is the
// decoded form of both a range and a multirange.
type Range struct{ Lower, Upper Bound }

// GetSubtype returns the type of the bounds of a range or multirange.
func (t *Type) GetSubtype() *Type { return cmp.Or(t.Range, t).Subtype }

// NewRange checks and canonicalizes the bounds of the range type t. It returns no element for an empty range.
func (t *Type) NewRange(lower, upper Bound) ([]Range, error) {
	lower.IsUpper, upper.IsUpper = false, true
	lower.IsInclusive, upper.IsInclusive = lower.IsInclusive && !lower.IsInfinite(), upper.IsInclusive && !upper.IsInfinite()
	collation := t.Subtype.Collation
	if !lower.IsInfinite() && !upper.IsInfinite() && collation.CompareValues(lower.Value, upper.Value) > 0 {
		return nil, query.NewSQLError(sqlstate.DataException, "range lower bound must be less than or equal to range upper bound")
	}
	if collation.CompareBounds(lower, upper) > 0 {
		return nil, nil
	}
	if err := cmp.Or(lower.canonicalize(t.Subtype), upper.canonicalize(t.Subtype)); err != nil || collation.CompareBounds(lower, upper) > 0 {
		return nil, err
	}
	return []Range{{lower, upper}}, nil
}

// canonicalize makes a lower bound of a discrete subtype inclusive, and an upper one exclusive.
func (b *Bound) canonicalize(subtype *Type) (err error) {
	number := b.Value.Integer()
	switch {
	case b.IsInfinite() || b.IsInclusive != b.IsUpper:
		return nil
	case subtype == Date && datetime.IsFiniteDate(number):
		_, err = datetime.CheckDate(number + 1)
	case subtype != Int4 && subtype != Int8:
		return nil
	case number == math.MaxInt64>>(64-8*subtype.Length):
		err = subtype.NewRangeError()
	}
	b.Value, b.IsInclusive = query.NewInteger(number+1), !b.IsInclusive
	return err
}

// MergeRanges sorts ranges in place, and joins those that overlap or are adjacent.
func (c Collation) MergeRanges(ranges []Range) []Range {
	slices.SortStableFunc(ranges, func(left, right Range) int {
		return cmp.Or(c.CompareBounds(left.Lower, right.Lower), c.CompareBounds(left.Upper, right.Upper))
	})
	merged := ranges[:min(len(ranges), 1)]
	for _, next := range ranges[len(merged):] {
		switch last := &merged[len(merged)-1]; {
		case c.CompareBounds(last.Upper, next.Lower) < 0 && !c.AreAdjacent(last.Upper, next.Lower):
			merged = append(merged, next)
		default:
			if c.CompareBounds(last.Lower, next.Lower) == 0 { // Of equal numerics, PostgreSQL keeps the scale of the later one.
				last.Lower = next.Lower
			}
			if c.CompareBounds(last.Upper, next.Upper) <= 0 {
				last.Upper = next.Upper
			}
		}
	}
	return merged
}

// EncodeRanges returns a value of t, which is a multirange, or a range if ranges has at most one element.
//
// A range is stored as an array, whose order is then that of ranges: empty, or whether it has a lower bound, that bound,
// whether it is exclusive, the upper bound, and whether that is inclusive. A multirange is an array of ranges.
func (t *Type) EncodeRanges(ranges []Range) (Value, error) {
	if t.Kind == KindRange && len(ranges) == 0 {
		return NewArray(t.Subtype, nil), nil
	}
	values := make([]Value, len(ranges))
	for index, r := range ranges {
		values[index] = NewArray(t.GetSubtype(), []Value{
			NewBool(!r.Lower.IsInfinite()), r.Lower.Value, NewBool(!r.Lower.IsInclusive), r.Upper.Value, NewBool(r.Upper.IsInclusive),
		})
	}
	if t.Kind == KindRange {
		return values[0], nil
	}
	result := NewArray(t.Range, values)
	return result, CheckSize(len(result.Bytes()))
}

// DecodeRanges is the inverse of EncodeRanges. It appends to ranges, which then alias value.
func (t *Type) DecodeRanges(ranges []Range, value Value) []Range {
	array := DecodeArray(value)
	if t.Kind == KindMultirange {
		for _, element := range array.IterateElements() {
			ranges = t.Range.DecodeRanges(ranges, element)
		}
		return ranges
	}
	if len(array.Elements) == 0 {
		return ranges
	}
	var fields [5]Value
	for index := range fields {
		fields[index], array.Elements = CutPacked(array.Elements)
	}
	return append(ranges, Range{
		Lower: Bound{Value: fields[1], IsInclusive: fields[2].Integer() == 0},
		Upper: Bound{Value: fields[3], IsInclusive: fields[4].Integer() != 0, IsUpper: true},
	})
}

func implementRanges() {
	for prefix, subtype := range map[string]*Type{"int4": Int4, "int8": Int8, "num": Numeric, "ts": Timestamp, "tstz": Timestamptz, "date": Date} {
		rangeType, multirange := typesByName[prefix+"range"], typesByName[prefix+"multirange"]
		rangeType.Subtype, rangeType.Multirange, multirange.Range = subtype, multirange, rangeType
		rangeType.codec, rangeType.Storage, rangeType.Collation = rangeCodec, query.KindText, CollationArray
		multirange.codec, multirange.Storage, multirange.Collation = multirangeCodec, query.KindText, CollationArray
	}
}
