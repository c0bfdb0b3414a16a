package shell

import (
	"bufio"
	"encoding/json"
	"fmt"
	"strings"
)

// jsonFormatter prints an array with one object for each row. A BLOB is a base64 string.
type jsonFormatter struct {
	output    *bufio.Writer
	keys      []string
	separator string
}

// newJSONFormatter numbers a repeated column name, because parsers keep one value for each key.
func newJSONFormatter(output *bufio.Writer, columns []string) rowFormatter {
	formatter := &jsonFormatter{output: output}
	useCounts := make(map[string]int)
	for _, key := range columns {
		for useCounts[key]++; useCounts[key] > 1; useCounts[key]++ {
			key = fmt.Sprintf("%s:%d", key, useCounts[key])
		}
		formatter.keys = append(formatter.keys, encodeJSON(key))
	}
	fmt.Fprint(output, "[")
	return formatter
}

func (f *jsonFormatter) writeRow(row []any) {
	members := make([]string, len(row))
	for index, value := range row {
		members[index] = f.keys[index] + ":" + encodeJSON(value)
	}
	fmt.Fprintf(f.output, "%s{%s}", f.separator, strings.Join(members, ","))
	f.separator = ",\n "
}

func (f *jsonFormatter) finish() { fmt.Fprintln(f.output, "]") }

func encodeJSON(value any) string {
	if number, isReal := value.(float64); isReal {
		return formatReal(number)
	}
	encoded, _ := json.Marshal(value) // NULL, integers, text and blobs cannot fail.
	return string(encoded)
}
