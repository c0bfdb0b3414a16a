package builtin

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"hash/crc32"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

func (t *table) addByteFunctions() {
	t.addScalar("md5", func(c *Call, a []Value) (Value, error) {
		sum := md5.Sum(a[0].Bytes())
		return c.returnText(hex.AppendEncode(c.getBuffer(), sum[:]))
	})
	for _, f := range t.matchFunctions("sha224 sha256 sha384 sha512") {
		f.Scalar = func(_ *Call, a []Value) (Value, error) {
			return query.NewBlob(computeHash(hashesByName[f.Name](), a[0])), nil
		}
	}
	for name, polynomial := range map[string]uint32{"crc32": crc32.IEEE, "crc32c": crc32.Castagnoli} {
		t.addScalar(name, func(_ *Call, a []Value) (Value, error) {
			return query.NewInteger(int64(crc32.Checksum(a[0].Bytes(), crc32.MakeTable(polynomial)))), nil
		})
	}
	t.addScalar("encode", encodeBytes)
	t.addScalar("decode", decodeBytes)
	for _, f := range t.matchFunctions("convert_from convert_to") {
		f.Scalar = func(_ *Call, a []Value) (Value, error) {
			if name := strings.ToLower(aliasText(a[1])); name != "utf8" && name != "utf-8" && name != "unicode" {
				return Value{}, newRefusal(`encoding "%s" is not supported`, a[1].Bytes())
			}
			return newBytes(f.Result.Storage, a[0].Bytes()), types.CheckEncoding(a[0].Bytes())
		}
	}
	t.addScalar("bit_count(bytea)", func(_ *Call, a []Value) (Value, error) {
		count := 0
		for _, octet := range a[0].Bytes() {
			count += bits.OnesCount8(octet)
		}
		return newCount(count)
	})
	for patterns, width := range map[string]int64{"get_byte set_byte": 8, "get_bit(bytea,int8) set_bit(bytea,int8,int4)": 1} {
		t.addScalar(patterns, func(c *Call, a []Value) (Value, error) { return accessBits(c, a, width) })
	}
	for _, f := range t.matchFunctions("bytea(int2) bytea(int4) bytea(int8)") {
		f.Scalar = func(c *Call, a []Value) (Value, error) {
			content, _ := f.ArgumentTypes[0].AppendBinary(&c.Context, c.getBuffer(), a[0])
			return c.returnBytes(query.KindBlob, content)
		}
	}
	for _, f := range t.matchFunctions("int2(bytea) int4(bytea) int8(bytea)") {
		f.Scalar = func(c *Call, a []Value) (Value, error) {
			paddingCount := int(f.Result.Length) - len(a[0].Bytes())
			if paddingCount < 0 {
				return Value{}, f.Result.NewRangeError()
			}
			return f.Result.ParseBinary(&c.Context, append(make([]byte, paddingCount), a[0].Bytes()...))
		}
	}
	t.addBitStrings()
}

// accessBits gets, or with a third argument sets, a group of width bits in a bytea.
func accessBits(c *Call, a []Value, width int64) (Value, error) {
	content, index, mask := a[0].Bytes(), a[1].Integer(), byte(1<<width-1)
	if err := checkIndex(index, int64(len(content))*8/width); err != nil {
		return Value{}, err
	}
	offset, shift := index*width/8, index*width%8
	switch {
	case len(a) == 2:
		return newCount(int(content[offset] >> shift & mask))
	case width == 1 && a[2].Integer()&^1 != 0:
		return Value{}, newParameterError("new bit must be 0 or 1")
	}
	content = append(c.getBuffer(), content...)
	content[offset] = content[offset]&^(mask<<shift) | byte(a[2].Integer())<<shift
	return c.returnBytes(query.KindBlob, content)
}

func checkIndex(index, count int64) error {
	if index < 0 || index >= count {
		return query.NewSQLError(sqlstate.ArraySubscriptError, "index %d out of valid range, 0..%d", index, count-1)
	}
	return nil
}

func newEncodingError(name Value) error {
	return newParameterError(`unrecognized encoding: "%.100s"`, name.Bytes())
}

func encodeBytes(c *Call, a []Value) (Value, error) {
	const base64LineBytes = 57
	output := c.getBuffer()
	switch strings.ToLower(aliasText(a[1])) {
	case "hex":
		output = hex.AppendEncode(output, a[0].Bytes())
	case "escape":
		output = types.AppendEscapedBytes(output, a[0].Bytes(), func(character byte) bool { return character == 0 || character >= 0x80 })
	case "base64":
		for line := range slices.Chunk(a[0].Bytes(), base64LineBytes) {
			if output = base64.StdEncoding.AppendEncode(output, line); len(line) == base64LineBytes {
				output = append(output, '\n')
			}
		}
	default:
		return Value{}, newEncodingError(a[1])
	}
	return c.returnText(output)
}

func decodeBytes(c *Call, a []Value) (Value, error) {
	switch strings.ToLower(aliasText(a[1])) {
	case "hex":
		return types.DecodeHexadecimal(a[0].Bytes())
	case "escape":
		return types.DecodeEscapedBytes(a[0].Bytes())
	case "base64":
		digits := slices.DeleteFunc(bytes.Clone(a[0].Bytes()), func(character byte) bool { return character == ' ' || character == '\t' })
		content, err := base64.StdEncoding.AppendDecode(c.getBuffer(), digits)
		if err != nil {
			return Value{}, newParameterError("invalid base64 sequence")
		}
		return c.returnBytes(query.KindBlob, content)
	}
	return Value{}, newEncodingError(a[1])
}

// addBitStrings adds the functions of bit and varbit that those of text do not cover.
func (t *table) addBitStrings() {
	for name, truthTable := range map[string]string{"bitand": "001", "bitor": "011", "bitxor": "010"} { // By the count of ones.
		t.addScalar(name, func(c *Call, a []Value) (Value, error) {
			if len(a[0].Bytes()) != len(a[1].Bytes()) {
				return Value{}, query.NewSQLError(sqlstate.StringLengthMismatch, "cannot %s bit strings of different sizes", strings.ToUpper(name[len("bit"):]))
			}
			output := c.getBuffer()
			for index, digit := range a[0].Bytes() {
				output = append(output, truthTable[digit&1+a[1].Bytes()[index]&1])
			}
			return c.returnText(output)
		})
	}
	t.addScalar("bitnot", func(_ *Call, a []Value) (Value, error) {
		return query.NewTextBytes(bytes.Map(func(digit rune) rune { return digit ^ 1 }, a[0].Bytes())), nil
	})
	for name, operator := range map[string]string{"bit_and": "bitand", "bit_or": "bitor", "bit_xor": "bitxor"} {
		t.addAggregate(name+"(bit)", func(*Function) Accumulator { return &reduction{combine: t.functionsByName[operator][0].Scalar} })
	}
	for name, direction := range map[string]int{"bitshiftleft": 1, "bitshiftright": -1} {
		t.addScalar(name, func(c *Call, a []Value) (Value, error) {
			digits, output := a[0].Bytes(), c.getBuffer()
			for index := range digits {
				if index += direction * int(a[1].Integer()); index >= 0 && index < len(digits) {
					output = append(output, digits[index])
				} else {
					output = append(output, '0')
				}
			}
			return c.returnText(output)
		})
	}
	t.addScalar("bit(int4,int4) bit(int8,int4)", func(c *Call, a []Value) (Value, error) {
		const maxBitCount = 1<<31 - 8
		output, length := c.getBuffer(), a[1].Integer()
		if length <= 0 || length > maxBitCount {
			length = 1
		}
		if err := c.reserveValue(int(length)); err != nil {
			return Value{}, err
		}
		for position := length - 1; position >= 0; position-- {
			output = append(output, '0'+byte(a[0].Integer()>>position&1))
		}
		return c.returnText(output)
	})
	t.addScalar("set_bit(bit,int4,int4)", func(c *Call, a []Value) (Value, error) {
		if err := checkIndex(a[1].Integer(), int64(len(a[0].Bytes()))); err != nil {
			return Value{}, err
		}
		if a[2].Integer()&^1 != 0 {
			return Value{}, newParameterError("new bit must be 0 or 1")
		}
		output := append(c.getBuffer(), a[0].Bytes()...)
		output[a[1].Integer()] = '0' + byte(a[2].Integer())
		return c.returnText(output)
	})
	t.addScalar("octet_length(bit)", func(_ *Call, a []Value) (Value, error) { return newCount((len(a[0].Bytes()) + 7) / 8) })
	t.addScalar("position(bit,bit)", func(_ *Call, a []Value) (Value, error) {
		return newCount(min(bytes.Index(a[0].Bytes(), a[1].Bytes())+1, len(a[0].Bytes())))
	})
	t.addScalar("bit_count(bit)", func(_ *Call, a []Value) (Value, error) { return newCount(bytes.Count(a[0].Bytes(), []byte("1"))) })
	t.addScalar("get_bit(bit,int4)", func(_ *Call, a []Value) (Value, error) {
		if err := checkIndex(a[1].Integer(), int64(len(a[0].Bytes()))); err != nil {
			return Value{}, err
		}
		return newCount(int(a[0].Bytes()[a[1].Integer()] & 1))
	})
	for _, f := range t.matchFunctions("int4(bit) int8(bit)") {
		width := 8 * int(f.Result.Length)
		f.Scalar = func(_ *Call, a []Value) (Value, error) {
			number, _ := strconv.ParseUint(aliasText(a[0]), 2, 64)
			return newInteger(f.Result, int64(number)<<(64-width)>>(64-width), len(a[0].Bytes()) > width)
		}
	}
}
