package rowid

import "quorate/internal/platform/codec"

// AppendTo appends the encoding of l.
func (l Log) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, uint64(len(l)))
	for _, logged := range l {
		buffer = appendRanges(codec.AppendString(buffer, logged.table), logged.ranges)
	}
	return buffer
}

// ReadLog decodes what Log.AppendTo appended.
func ReadLog(reader *codec.Reader) (l Log) {
	for tableCount := reader.ReadCount(); tableCount > 0 && reader.Err() == nil; tableCount-- {
		l = append(l, tableLog{table: reader.ReadString(), ranges: readRanges(reader)})
	}
	return l
}

func appendRanges(buffer []byte, ranges []rowidRange) []byte {
	buffer = codec.AppendUint(buffer, uint64(len(ranges)))
	for _, rowids := range ranges {
		buffer = codec.AppendInt(codec.AppendInt(buffer, rowids.first), rowids.last)
	}
	return buffer
}

func readRanges(reader *codec.Reader) (ranges []rowidRange) {
	for rangeCount := reader.ReadCount(); rangeCount > 0 && reader.Err() == nil; rangeCount-- {
		ranges = append(ranges, rowidRange{reader.ReadInt(), reader.ReadInt()})
	}
	return ranges
}
