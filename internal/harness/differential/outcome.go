package differential

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"quorate/internal/postgres/scan"
	"quorate/internal/postgres/types"
)

// Statement is one statement, with the rules for its comparison.
type Statement struct {
	SQL string
	// Parameters are in the text format. A statement that has any always uses the extended protocol.
	Parameters [][]byte
	// CopyData is the input of COPY FROM STDIN.
	CopyData string
	// IsUnordered ignores the order of the rows despite an ORDER BY, and IgnoresRows their values.
	IsUnordered, IgnoresRows bool
	// IgnoresModifiers compares only the types of the columns.
	IgnoresModifiers bool
	// IsRefused means that Quorate must fail with SQLSTATE 0A000.
	IsRefused bool
	// IsKnownDifference means that the outcomes must differ, until that is fixed.
	IsKnownDifference bool
}

// Protocol selects how a statement is sent.
type Protocol string

// The protocols.
const (
	Simple Protocol = "simple"
	// Extended describes the statement first, and requests the binary format for built-in types.
	Extended Protocol = "extended"
)

// Outcome is what a client observes.
type Outcome struct {
	// Code is a SQLSTATE. If it is set, Lines has only the names of the objects that the error concerns.
	Code, Message string
	// Lines has the types of the parameters, the columns, the rows and the command tag.
	Lines []string
}

// Equals ignores the text of an error.
func (o Outcome) Equals(other Outcome) bool {
	return o.Code == other.Code && slices.Equal(o.Lines, other.Lines)
}

// DescribeDifference shows expected and actual from a little before their first difference.
func DescribeDifference(expected, actual Outcome) string {
	const maxLineCount = 6
	start := 0
	for start < min(len(expected.Lines), len(actual.Lines)) && expected.Lines[start] == actual.Lines[start] {
		start++
	}
	describe := func(o Outcome) string {
		lines := o.Lines[max(start-1, 0):min(start+maxLineCount, len(o.Lines))]
		if o.Code != "" {
			return fmt.Sprintf("ERROR %s: %s %s", o.Code, o.Message, strings.Join(o.Lines, " "))
		}
		return fmt.Sprintf("%d lines, from line %d:\n  %.2000s", len(o.Lines), max(start, 1), strings.Join(lines, "\n  "))
	}
	return "PostgreSQL: " + describe(expected) + "\nQuorate:    " + describe(actual)
}

// Run returns an error only if the connection has failed.
func (s *Statement) Run(ctx context.Context, connection *pgconn.PgConn, protocol Protocol) (Outcome, error) {
	lines, err := s.collectLines(ctx, connection, protocol)
	if failure, isFailure := errors.AsType[*pgconn.PgError](err); isFailure {
		outcome := Outcome{Code: failure.Code, Message: failure.Message}
		if strings.HasPrefix(failure.Code, "23") { // Applications read these fields of a violated constraint.
			outcome.Lines = []string{fmt.Sprintf("(table %q, column %q, constraint %q)", failure.TableName, failure.ColumnName, failure.ConstraintName)}
		}
		return outcome, nil
	}
	return Outcome{Lines: lines}, err
}

// formatType hides the OIDs that differ between databases.
func formatType(oid uint32, modifier int32) string {
	if builtin := types.FindByOID(oid); builtin != nil && builtin.Extension == "" {
		return builtin.FormatName(modifier)
	}
	return "user-defined"
}

// hasSameBinaryFormat reports whether the binary format of a type contains no OID of a user's object.
func hasSameBinaryFormat(oid uint32) bool {
	builtin := types.FindByOID(oid)
	return builtin != nil && builtin.Extension == "" && !builtin.NeedsCatalog() && builtin != types.ACLItem && builtin.Element != types.ACLItem
}

func (s *Statement) collectLines(ctx context.Context, connection *pgconn.PgConn, protocol Protocol) (lines []string, err error) {
	var reader *pgconn.ResultReader
	switch scanner := scan.NewScanner(s.SQL); {
	case scanner.Next().IsWord("copy"):
		return s.runCopy(ctx, connection)
	case protocol == Simple && s.Parameters == nil:
		results := connection.Exec(ctx, s.SQL)
		defer func() { err = results.Close() }()
		if !results.NextResult() {
			return nil, nil
		}
		reader = results.ResultReader()
	default:
		description, err := connection.Prepare(ctx, "", s.SQL, nil)
		if err != nil {
			return nil, err
		}
		for index, oid := range description.ParamOIDs {
			lines = append(lines, fmt.Sprintf("$%d %s", index+1, formatType(oid, types.NoModifier)))
		}
		formats := make([]int16, len(description.Fields))
		for index, field := range description.Fields {
			if protocol == Extended && hasSameBinaryFormat(field.DataTypeOID) {
				formats[index] = 1
			}
		}
		reader = connection.ExecPrepared(ctx, "", s.Parameters, nil, formats)
	}
	var columns, rows []string
	for _, field := range reader.FieldDescriptions() {
		if s.IgnoresModifiers {
			field.TypeModifier = types.NoModifier
		}
		columns = append(columns, field.Name+" "+formatType(field.DataTypeOID, field.TypeModifier))
	}
	for reader.NextRow() {
		values := make([]string, len(reader.Values()))
		for index, value := range reader.Values() {
			normalizeBinary(value, reader.FieldDescriptions()[index])
			if values[index] = fmt.Sprintf("%q", value); value == nil {
				values[index] = "NULL"
			}
		}
		rows = append(rows, strings.Join(values, " "))
	}
	tag, err := reader.Close()
	return append(append(append(lines, strings.Join(columns, ", ")), s.normalizeRows(rows)...), tag.String()), err
}

func (s *Statement) runCopy(ctx context.Context, connection *pgconn.PgConn) ([]string, error) {
	if strings.Contains(strings.ToLower(s.SQL), "stdin") {
		tag, err := connection.CopyFrom(ctx, strings.NewReader(s.CopyData), s.SQL)
		return []string{tag.String()}, err
	}
	var output strings.Builder
	tag, err := connection.CopyTo(ctx, &output, s.SQL)
	return append(s.normalizeRows(strings.Split(output.String(), "\n")), tag.String()), err
}

// normalizeRows sorts rows unless the outermost query orders them.
func (s *Statement) normalizeRows(rows []string) []string {
	if s.IgnoresRows {
		return nil
	}
	scanner, depth := scan.NewScanner(s.SQL), 0
	for token := scanner.Next(); token.Kind != scan.End && !s.IsUnordered; token = scanner.Next() {
		switch {
		case token.IsWord("copy"):
			depth--
		case token.IsPunctuation('('):
			depth++
		case token.IsPunctuation(')'):
			depth--
		case token.IsWord("order") && depth == 0:
			return rows
		}
	}
	slices.Sort(rows)
	return rows
}

// normalizeBinary clears the bits that carry no value: the sign of a NaN, which depends on the processor, and the flag of
// an array for NULL, which PostgreSQL keeps in a slice without one.
func normalizeBinary(value []byte, field pgconn.FieldDescription) {
	const nullFlagIndex = 7
	switch valueType := types.FindByOID(field.DataTypeOID); {
	case field.Format == 1 && valueType == types.Float4 && string(value) == "\xff\xc0\x00\x00":
		value[0] = 0x7f
	case field.Format == 0 || len(value) <= nullFlagIndex:
	case valueType == types.Float8 && string(value[:2]) == "\xff\xf8":
		value[0] = 0x7f
	case valueType.Element != nil:
		value[nullFlagIndex] = 0
	}
}
