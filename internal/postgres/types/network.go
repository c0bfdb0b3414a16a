package types

import (
	"net/netip"
	"strconv"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// NewNetwork returns a value of type inet or cidr: the size of the address, the address without its host bits, the
// length of the prefix, and the whole address.
func NewNetwork(prefix netip.Prefix) Value {
	address := prefix.Addr().AsSlice()
	encoded := append([]byte{byte(len(address))}, prefix.Masked().Addr().AsSlice()...)
	return query.NewBlob(append(append(encoded, byte(prefix.Bits())), address...))
}

// GetNetwork is the inverse of NewNetwork.
func GetNetwork(value Value) netip.Prefix {
	encoded := value.Bytes()
	address, _ := netip.AddrFromSlice(encoded[len(encoded)/2+1:])
	return netip.PrefixFrom(address, int(encoded[len(encoded)/2]))
}

// FormatAddress differs from Addr.String for an IPv6 address that ends with 32 bits after 96 zeros.
func FormatAddress(address netip.Addr) string {
	if octets := address.As16(); address.Is6() && [12]byte(octets[:]) == [12]byte{} && octets[12]|octets[13] != 0 {
		return "::" + netip.AddrFrom4([4]byte(octets[12:])).String()
	}
	return address.String()
}

var networkCodec = &codec{
	parseText: parseNetworkText,
	parseBinary: func(_ *Context, t *Type, input []byte) (Value, error) {
		address, isValid := netip.AddrFromSlice(input[min(len(input), 4):])
		if !isValid || input[0] != getAddressFamily(address) || int(input[1]) > address.BitLen() || int(input[3]) != len(input)-4 {
			return Value{}, newBinaryError(t)
		}
		prefix := netip.PrefixFrom(address, int(input[1]))
		if t == CIDR && prefix != prefix.Masked() {
			return Value{}, newBinaryError(t)
		}
		return NewNetwork(prefix), nil
	},
	appendText: func(_ *Context, t *Type, output []byte, value Value) ([]byte, error) {
		prefix := GetNetwork(value)
		if output = append(output, FormatAddress(prefix.Addr())...); t == CIDR || !prefix.IsSingleIP() {
			output = strconv.AppendInt(append(output, '/'), int64(prefix.Bits()), 10)
		}
		return output, nil
	},
	appendBinary: func(_ *Context, t *Type, output []byte, value Value) ([]byte, error) {
		prefix := GetNetwork(value)
		address := prefix.Addr().AsSlice()
		output = append(output, getAddressFamily(prefix.Addr()), byte(prefix.Bits()), byte(NewBool(t == CIDR).Integer()), byte(len(address)))
		return append(output, address...), nil
	},
}

func getAddressFamily(address netip.Addr) byte {
	if address.Is4() {
		return 2
	}
	return 3
}

func parseNetworkText(_ *Context, t *Type, input []byte) (Value, error) {
	text, length, hasLength := strings.Cut(string(input), "/")
	bitCount, lengthError := strconv.ParseUint(length, 10, 8)
	octetCount := strings.Count(text, ".") + 1
	if !strings.Contains(text, ":") && octetCount <= 4 {
		var octets [4]byte
		for index, digits := range strings.Split(text, ".") {
			octet, err := strconv.ParseUint(digits, 10, 8)
			if err != nil {
				return Value{}, newSyntaxError(t, input)
			}
			octets[index] = byte(octet)
		}
		switch text = netip.AddrFrom4(octets).String(); {
		case t == Inet && octetCount < 4 && (!hasLength || int(bitCount)/8 > octetCount):
			return Value{}, newSyntaxError(t, input)
		case t == CIDR && !hasLength && octetCount < 4:
			return Value{}, query.NewSQLError(sqlstate.FeatureNotSupported, `the abbreviated network "%s" needs a prefix length`, input)
		}
	}
	address, err := netip.ParseAddr(text)
	if !hasLength {
		bitCount, lengthError = uint64(address.BitLen()), nil
	}
	prefix := netip.PrefixFrom(address, int(bitCount))
	switch {
	case err != nil || address.Is6() && len(length) > 1 && length[0] == '0' || lengthError != nil || address.Zone() != "" || !prefix.IsValid():
		return Value{}, newSyntaxError(t, input)
	case t == CIDR && prefix != prefix.Masked():
		return Value{}, query.NewSQLError(sqlstate.InvalidTextRepresentation, `invalid cidr value: "%s"`, input).WithDetail("Value has bits set to right of mask.")
	}
	return NewNetwork(prefix), nil
}
