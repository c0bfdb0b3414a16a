package shell

import (
	"bytes"
	"strings"
)

// sourceText holds the text from which a csv.Reader parsed its last record.
type sourceText struct {
	// unparsed receives all input of the csv.Reader.
	unparsed bytes.Buffer
	// record ends at endOffset of the input, and starts after lineCount lines.
	record    []byte
	endOffset int64
	lineCount int
}

// advanceTo takes the reader's InputOffset after each Read.
func (s *sourceText) advanceTo(endOffset int64) {
	s.lineCount += bytes.Count(s.record, []byte("\n"))
	s.record, s.endOffset = bytes.Clone(s.unparsed.Next(int(endOffset-s.endOffset))), endOffset
}

// countLeadingEmptyLines must precede findQuotedField.
func (s *sourceText) countLeadingEmptyLines() int {
	return bytes.Count(s.record[:len(s.record)-len(bytes.TrimLeft(s.record, "\r\n"))], []byte("\n"))
}

// findQuotedField takes a result of FieldPos. The calls for one record must be in the order of its fields.
func (s *sourceText) findQuotedField(line, column int) (content string, isQuoted bool) {
	for ; s.lineCount < line-1; s.lineCount++ {
		_, s.record, _ = bytes.Cut(s.record, []byte("\n"))
	}
	text, isQuoted := bytes.CutPrefix(s.record[min(column-1, len(s.record)):], []byte(`"`))
	for end := 0; isQuoted && end < len(text); end++ {
		if bytes.HasPrefix(text[end:], []byte(`""`)) {
			end++
		} else if text[end] == '"' {
			return strings.ReplaceAll(string(text[:end]), `""`, `"`), true
		}
	}
	return "", false
}
