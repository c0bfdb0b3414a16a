package builtin

import (
	"bytes"
	"fmt"
	"net/netip"

	"quorate/internal/postgres/types"
	"quorate/internal/query"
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
