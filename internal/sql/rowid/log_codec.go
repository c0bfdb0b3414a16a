package rowid

import "quorate/internal/platform/codec"

// AppendTo appends the encoding of l.
func (l Log) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, uint64(len(l)))
	for _, logged := range l {
		buffer = codec.AppendUint(codec.AppendString(buffer, logged.table), uint64(len(logged.ranges)))
		for _, generated := range logged.ranges {
			buffer = codec.AppendInt(codec.AppendInt(buffer, generated.first), generated.last)
		}
	}
	return buffer
}

// ReadLog decodes what Log.AppendTo appended.
func ReadLog(reader *codec.Reader) (l Log) {
	for tableCount := reader.ReadCount(); tableCount > 0 && reader.Err() == nil; tableCount-- {
		logged := tableLog{table: reader.ReadString()}
		for rangeCount := reader.ReadCount(); rangeCount > 0 && reader.Err() == nil; rangeCount-- {
			logged.ranges = append(logged.ranges, rowidRange{reader.ReadInt(), reader.ReadInt()})
		}
		l = append(l, logged)
	}
	return l
}
