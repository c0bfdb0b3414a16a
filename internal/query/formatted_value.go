package query

import "encoding/binary"

// FormattedValueOID, as a Column.ValueTypeOID, says that each value is a BLOB from AppendFormatted. It is that of bytea.
const FormattedValueOID = 17

// AppendFormatted appends both formats of a value that the client's node could not format, because that needs the
// catalog. appendBinary may fail for a type without a binary format.
func AppendFormatted(buffer []byte, appendText, appendBinary func([]byte) ([]byte, error)) ([]byte, error) {
	start := len(buffer)
	buffer, err := appendText(binary.BigEndian.AppendUint32(buffer, 0))
	if err != nil {
		return buffer, err
	}
	binary.BigEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-4))
	if extended, err := appendBinary(append(buffer, 1)); err == nil {
		return extended, nil
	}
	return buffer, nil
}

// SplitFormatted is the inverse of AppendFormatted.
func SplitFormatted(value Value) (text, binaryFormat []byte, hasBinaryFormat bool) {
	end := 4 + int(binary.BigEndian.Uint32(value.Bytes()))
	if end == len(value.Bytes()) {
		return value.Bytes()[4:], nil, false
	}
	return value.Bytes()[4:end], value.Bytes()[end+1:], true
}
