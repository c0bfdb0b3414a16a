package builtin

import (
	"math"
	"slices"

	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// These casts need no function in PostgreSQL, where an oid has the bits of an integer.
var (
	convertIntegerToOID = newHelper(16030, "oid", Function{IsStrict: true})
	convertOIDToInteger = newHelper(16031, "int4", Function{IsStrict: true})
	// convertIntegerToBits is never implemented: that cast depends on the modifier of its target.
	convertIntegerToBits = newHelper(16032, "bit", Function{IsStrict: true})
)

func isOIDType(t *types.Type) bool { return t == types.ObjectID || t.IsObjectReference() }

func (t *table) addCasts() {
	convertIntegerToOID.Scalar = func(_ *Call, a []Value) (Value, error) { return query.NewInteger(int64(uint32(a[0].Integer()))), nil }
	convertOIDToInteger.Scalar = func(_ *Call, a []Value) (Value, error) { return query.NewInteger(int64(int32(a[0].Integer()))), nil }
	for _, cast := range t.casts {
		switch {
		case isOIDType(cast.Target) && (cast.Source == types.Int2 || cast.Source == types.Int4):
			cast.Function = convertIntegerToOID
		case isOIDType(cast.Source) && cast.Target == types.Int4:
			cast.Function = convertOIDToInteger
		case isIntegerType(cast.Source) && cast.Target == types.Bit:
			cast.Function = convertIntegerToBits
		}
	}
	t.addScalar("int8(oid) text(name) varchar(name) bpchar(name)", returnFirst)
	t.addScalar("oid(int8)", func(_ *Call, a []Value) (Value, error) {
		if uint64(a[0].Integer()) > math.MaxUint32 {
			return Value{}, query.NewSQLError(sqlstate.NumericValueOutOfRange, "OID out of range")
		}
		return a[0], nil
	})
	t.addScalar("text(bool)", func(c *Call, a []Value) (Value, error) {
		return c.returnText(append(c.getBuffer(), [...]string{"false", "true"}[a[0].Integer()&1]...))
	})
	t.addScalar("text(bpchar)", func(_ *Call, a []Value) (Value, error) {
		return query.NewTextBytes(types.TrimPadding(a[0].Bytes())), nil
	})
	t.addScalar("name(bpchar)", func(c *Call, a []Value) (Value, error) {
		name, err := types.Name.ParseText(&c.Context, a[0].Bytes())
		return query.NewTextBytes(types.TrimPadding(name.Bytes())), err
	})
	for _, f := range t.matchFunctions("name(text) name(varchar) char(text) text(char) regclass(text)") {
		f.Scalar = func(c *Call, a []Value) (Value, error) { return castThroughText(c, a[0], f.ArgumentTypes[0], f.Result) }
	}
	t.addScalar("bpchar(char)", func(_ *Call, a []Value) (Value, error) {
		if types.CheckEncoding(a[0].Bytes()) != nil {
			return Value{}, newRefusal(`a "char" outside ASCII cannot be cast to character`)
		}
		return a[0], nil
	})
	t.addScalar("int4(char)", func(_ *Call, a []Value) (Value, error) { return newCount(int(int8(types.GetChar(a[0])))) })
	t.addScalar("char(int4)", func(_ *Call, a []Value) (Value, error) {
		if number := a[0].Integer(); number != int64(int8(number)) {
			return Value{}, types.Char.NewRangeError()
		}
		return types.NewChar(byte(a[0].Integer())), nil
	})
	CastThroughText.Scalar = func(c *Call, a []Value) (Value, error) {
		target, err := c.FindType(types.OID(a[1].Integer()))
		if err != nil {
			return Value{}, err
		}
		return castThroughText(c, a[0], c.Types[0], target)
	}
	CastArray.Scalar = func(c *Call, a []Value) (Value, error) {
		target, err := c.FindType(types.OID(a[1].Integer()))
		if err != nil {
			return Value{}, err
		}
		source := c.Types[0].Element
		return types.DecodeArray(a[0]).MapElements(target.Element, func(element Value) (Value, error) {
			return castValue(c, element, source, target.Element)
		})
	}
	t.addRecordHelpers()
	t.addEnumFunctions()
}

func castThroughText(c *Call, value Value, source, target *types.Type) (Value, error) {
	text, err := source.AppendText(&c.Context, c.getBuffer(), value)
	if err != nil {
		return Value{}, err
	}
	if result, err := c.returnText(text); err != nil || target == types.Text || target == types.Varchar {
		return result, err
	}
	return target.ParseText(&c.Context, text)
}

// castValue applies the cast between two types that are not arrays.
func castValue(c *Call, value Value, source, target *types.Type) (Value, error) {
	source, target = source.GetBase(), target.GetBase()
	switch cast := FindCast(source, target); {
	case source.OID == target.OID, target == types.Record && source.Kind == types.KindComposite:
		return value, nil
	case cast == nil || cast.UsesText:
		return castThroughText(c, value, source, target)
	case cast.Function == nil:
		return value, nil
	default:
		return cast.Function.Evaluate(c, []Value{value})
	}
}

func (t *table) addRecordHelpers() {
	MakeRecord.Scalar = func(c *Call, a []Value) (Value, error) {
		output := c.getBuffer()
		for index, value := range a {
			output = types.AppendRecordField(output, c.Types[index], nil, value)
		}
		return c.returnText(output)
	}
	MakeNamedRecord.Scalar = func(c *Call, a []Value) (Value, error) {
		output := c.getBuffer()
		for index := 1; index < len(a); index += 2 {
			output = types.AppendRecordField(output, c.Types[index], a[index-1].Bytes(), a[index])
		}
		return c.returnText(output)
	}
	GetField.Scalar = func(_ *Call, a []Value) (Value, error) {
		for index, field := range types.IterateRecord(a[0]) {
			if int64(index) == a[1].Integer() {
				return field.Value, nil
			}
		}
		return Value{}, nil
	}
}

func (t *table) addEnumFunctions() {
	for _, f := range t.matchFunctions("enum_first enum_last enum_range") {
		f.Scalar = func(c *Call, a []Value) (Value, error) {
			var values []Value
			for _, label := range c.Types[0].Labels {
				if len(a) == 1 || (isNull(a[0]) || label.Position >= types.GetFloat(a[0])) && (isNull(a[1]) || label.Position <= types.GetFloat(a[1])) {
					values = append(values, query.NewReal(label.Position))
				}
			}
			switch {
			case f.Name == "enum_range":
				return types.NewArray(c.Types[0], values), nil
			case len(values) == 0:
				return Value{}, query.NewSQLError(sqlstate.ObjectNotInPrerequisiteState, "enum %s contains no values", c.Types[0])
			case f.Name == "enum_last":
				slices.Reverse(values)
			}
			return values[0], nil
		}
	}
}
