package builtin

import (
	"bytes"
	"fmt"
	"math/big"
	"net/netip"

	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

func containsNetwork(outer, inner netip.Prefix) bool {
	return outer.Bits() <= inner.Bits() && outer.Contains(inner.Addr())
}

// setHostBits returns the last address of prefix.
func setHostBits(prefix netip.Prefix) netip.Addr {
	octets := prefix.Addr().AsSlice()
	for bit := prefix.Bits(); bit < 8*len(octets); bit++ {
		octets[bit/8] |= 0x80 >> (bit % 8)
	}
	address, _ := netip.AddrFromSlice(octets)
	return address
}

func (t *table) addNetworkFunctions() {
	type prefix = netip.Prefix
	for name, test := range map[string]func(left, right prefix) bool{
		">>=": containsNetwork, "<<=": func(left, right prefix) bool { return containsNetwork(right, left) },
		">>": func(left, right prefix) bool { return left.Bits() < right.Bits() && containsNetwork(left, right) },
		"<<": func(left, right prefix) bool { return left.Bits() > right.Bits() && containsNetwork(right, left) },
		"&&": func(left, right prefix) bool { return containsNetwork(left, right) || containsNetwork(right, left) },
	} {
		t.addScalar(name+"(inet,inet)", func(_ *Call, a []Value) (Value, error) {
			return newBool(test(types.GetNetwork(a[0]), types.GetNetwork(a[1])))
		})
	}
	for patterns, convert := range map[string]func(prefix) Value{
		"host": func(p prefix) Value { return query.NewText(types.FormatAddress(p.Addr())) },
		"text(inet)": func(p prefix) Value {
			return query.NewText(fmt.Sprintf("%s/%d", types.FormatAddress(p.Addr()), p.Bits()))
		},
		"masklen":            func(p prefix) Value { return query.NewInteger(int64(p.Bits())) },
		"family":             func(p prefix) Value { return query.NewInteger(map[bool]int64{true: 4, false: 6}[p.Addr().Is4()]) },
		"network cidr(inet)": func(p prefix) Value { return types.NewNetwork(p.Masked()) },
		"broadcast":          func(p prefix) Value { return types.NewNetwork(netip.PrefixFrom(setHostBits(p), p.Bits())) },
		"netmask": func(p prefix) Value {
			ones, _ := netip.AddrFromSlice(bytes.Repeat([]byte{0xff}, p.Addr().BitLen()/8))
			return types.NewNetwork(netip.PrefixFrom(netip.PrefixFrom(ones, p.Bits()).Masked().Addr(), ones.BitLen()))
		},
	} {
		t.addScalar(patterns, func(_ *Call, a []Value) (Value, error) { return convert(types.GetNetwork(a[0])), nil })
	}
	for _, f := range t.matchFunctions("set_masklen") {
		f.Scalar = func(_ *Call, a []Value) (Value, error) {
			address, length := types.GetNetwork(a[0]).Addr(), int(a[1].Integer())
			if length == -1 {
				length = address.BitLen()
			}
			result := netip.PrefixFrom(address, length)
			if !result.IsValid() {
				return Value{}, newParameterError("invalid mask length: %d", length)
			}
			if f.Result == types.CIDR {
				result = result.Masked()
			}
			return types.NewNetwork(result), nil
		}
	}
}

func (t *table) addNetworkArithmetic() {
	readAddress := func(value Value) *big.Int { return new(big.Int).SetBytes(types.GetNetwork(value).Addr().AsSlice()) }
	newAddress := func(number *big.Int, model netip.Prefix) (Value, error) {
		if number.Sign() < 0 || number.BitLen() > model.Addr().BitLen() {
			return Value{}, query.NewSQLError(sqlstate.NumericValueOutOfRange, "result is out of range")
		}
		address, _ := netip.AddrFromSlice(number.FillBytes(model.Addr().AsSlice()))
		return types.NewNetwork(netip.PrefixFrom(address, model.Bits())), nil
	}
	// addBinary passes the longer of the two prefixes.
	addBinary := func(name string, compute func(left, right *big.Int, longer netip.Prefix) (Value, error)) {
		t.addScalar(name, func(_ *Call, a []Value) (Value, error) {
			left, right := types.GetNetwork(a[0]), types.GetNetwork(a[1])
			if left.Addr().Is4() != right.Addr().Is4() {
				return Value{}, newParameterError("cannot combine inet values of different sizes")
			}
			return compute(readAddress(a[0]), readAddress(a[1]), netip.PrefixFrom(left.Addr(), max(left.Bits(), right.Bits())))
		})
	}
	addBinary("inetand", func(left, right *big.Int, longer netip.Prefix) (Value, error) {
		return newAddress(left.And(left, right), longer)
	})
	addBinary("inetor", func(left, right *big.Int, longer netip.Prefix) (Value, error) {
		return newAddress(left.Or(left, right), longer)
	})
	addBinary("inetmi", func(left, right *big.Int, _ netip.Prefix) (Value, error) {
		if !left.Sub(left, right).IsInt64() { // PostgreSQL wraps around for some of these.
			return Value{}, newRefusal("a difference of addresses beyond the range of bigint is not supported")
		}
		return query.NewInteger(left.Int64()), nil
	})
	for name, addressIndex := range map[string]int{"inetpl": 0, "int8pl_inet": 1, "inetmi_int8": 0} {
		t.addScalar(name, func(_ *Call, a []Value) (Value, error) {
			offset := a[1-addressIndex].Integer()
			if name == "inetmi_int8" {
				offset = -offset
			}
			return newAddress(new(big.Int).Add(readAddress(a[addressIndex]), big.NewInt(offset)), types.GetNetwork(a[addressIndex]))
		})
	}
	t.addScalar("inetnot", func(_ *Call, a []Value) (Value, error) {
		prefix := types.GetNetwork(a[0])
		ones := new(big.Int).SetBytes(setHostBits(netip.PrefixFrom(prefix.Addr(), 0)).AsSlice())
		return newAddress(ones.Xor(ones, readAddress(a[0])), prefix)
	})
	t.addScalar("hostmask", func(_ *Call, a []Value) (Value, error) {
		prefix := types.GetNetwork(a[0])
		address := setHostBits(netip.PrefixFrom(netip.PrefixFrom(prefix.Addr(), 0).Masked().Addr(), prefix.Bits()))
		return types.NewNetwork(netip.PrefixFrom(address, address.BitLen())), nil
	})
	t.addScalar("inet_same_family", func(_ *Call, a []Value) (Value, error) {
		return newBool(types.GetNetwork(a[0]).Addr().Is4() == types.GetNetwork(a[1]).Addr().Is4())
	})
	t.addScalar("inet_merge", func(_ *Call, a []Value) (Value, error) {
		merged, other := types.GetNetwork(a[0]), types.GetNetwork(a[1])
		if merged.Addr().Is4() != other.Addr().Is4() {
			return Value{}, newParameterError("cannot merge addresses from different families")
		}
		for !containsNetwork(merged, other) {
			merged = netip.PrefixFrom(merged.Addr(), merged.Bits()-1)
		}
		return types.NewNetwork(merged.Masked()), nil
	})
	t.addScalar("abbrev(inet)", func(c *Call, a []Value) (Value, error) { return castThroughText(c, a[0], types.Inet, types.Text) })
}
