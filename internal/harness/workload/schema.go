package workload

import (
	"bytes"
	"fmt"
	"strconv"
)

// Schema selects the tables. Both schemas hold the same entities and have the same five
// transactions, so they share the ledger and the audit.
type Schema uint8

// The schemas.
const (
	// SchemaFreight is schema.sql.
	SchemaFreight Schema = iota
	// SchemaApplication is application_schema.sql and a trigger.
	SchemaApplication
)

// A text key is textKeyPrefix and the decimal digits of textKeyOffset plus the integer key. The
// offset gives all keys one length, so they sort like the integers.
const (
	textKeyPrefix = "REF-"
	textKeyOffset = 10_000_000_000
)

// String returns the name that UnmarshalText accepts.
func (s Schema) String() string { return [...]string{"freight", "application"}[s] }

// MarshalText returns the name of the schema.
func (s Schema) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText selects the schema with the given name.
func (s *Schema) UnmarshalText(name []byte) error {
	for _, schema := range []Schema{SchemaFreight, SchemaApplication} {
		if schema.String() == string(name) {
			*s = schema
			return nil
		}
	}
	return fmt.Errorf("schema %q is neither %q nor %q", name, SchemaFreight, SchemaApplication)
}

// GetTableName returns the name that the freight table freightName has in this schema.
func (s Schema) GetTableName(freightName string) string {
	if s == SchemaApplication {
		return "app_" + freightName
	}
	return freightName
}

func appendTextKey(buffer []byte, key int64) []byte {
	return strconv.AppendInt(append(buffer, textKeyPrefix...), textKeyOffset+key, 10)
}

// formatKeySQL converts an integer SQL expression to the key of a shipment or an account.
func (s Schema) formatKeySQL(expression any) string {
	if s == SchemaApplication {
		return fmt.Sprintf("'%s' || (%d + %v)", textKeyPrefix, textKeyOffset, expression)
	}
	return fmt.Sprint(expression)
}

// parseKey returns the integer form of a shipment's or an account's key, or a negative number.
func (s Schema) parseKey(text []byte) int64 {
	if s == SchemaFreight {
		return parseInteger(text)
	}
	digits, hasPrefix := bytes.CutPrefix(text, []byte(textKeyPrefix))
	if !hasPrefix {
		return -1
	}
	return parseInteger(digits) - textKeyOffset
}

func (s Schema) checkKey(column string, actual []byte, expected int64) error {
	if s.parseKey(actual) != expected {
		return fmt.Errorf("%s is %q, expected key %d", column, actual, expected)
	}
	return nil
}

// columnCounts holds the widths of the rows that are checked. In an event and an invoice, column 0
// is the ID, column 1 the parent's key and column 4 the timestamp.
type columnCounts struct{ shipmentRead, eventRead, insertedRow int }

func (s Schema) getColumnCounts() columnCounts {
	if s == SchemaApplication {
		return columnCounts{shipmentRead: 10, eventRead: 8, insertedRow: 6}
	}
	return columnCounts{shipmentRead: 8, eventRead: 5, insertedRow: 5}
}
