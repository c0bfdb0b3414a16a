package engine

import (
	"errors"
	"fmt"
	"strings"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/copyformat"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/staged"
)

// copySource converts the rows of one chunk, or those of load if that is set.
type copySource struct {
	// executor is nil in a CopyConverter.
	executor *Executor
	context  *types.Context
	load     *staged.Load
	// keys, if set, supplies a further value after those of columns.
	keys    *serialKeys
	options *copyformat.Options
	table   *catalog.Relation
	columns []copyColumn
	reader  *copyformat.Reader
	// lineNumber is that of the last row. hasEnded says that no row remains.
	lineNumber int64
	hasEnded   bool
	row        []query.Value
	packed     []byte
}

type copyColumn struct {
	*catalog.Column
	dataType                  *types.Type
	forcesNull, forcesNotNull bool
}

func newCopyColumn(column *catalog.Column, dataType *types.Type, options *copyformat.Options) copyColumn {
	return copyColumn{column, dataType, options.ForceNull.HasColumn(column.Name), options.ForceNotNull.HasColumn(column.Name)}
}

func (s *copySource) setColumns(columns []*catalog.Column) error {
	for _, column := range columns {
		s.columns = append(s.columns, newCopyColumn(column, s.executor.names.scope.GetType(column.Type), s.options))
	}
	names := s.listNames()
	return errors.Join(checkForcedColumns("FORCE_NULL", s.options.ForceNull, names), checkForcedColumns("FORCE_NOT_NULL", s.options.ForceNotNull, names))
}

func (s *copySource) listNames() (names []string) {
	for _, column := range s.columns {
		names = append(names, column.Name)
	}
	return names
}

func (s *copySource) startChunk(chunk []byte, isFirst bool) (err error) {
	if s.reader, err = s.options.NewReader(chunk, isFirst); err != nil || !isFirst || !s.options.HasHeader {
		return err
	}
	names := s.listNames()
	header, found, err := s.reader.ReadRow()
	if !s.options.MatchesHeader || !found || err != nil {
		return nil // A header that is only skipped may be malformed.
	}
	if len(header) != len(names) {
		return s.addContext(query.NewSQLError(sqlstate.BadCopyFileFormat, "wrong number of fields in header line: got %d, expected %d", len(header), len(names)), "")
	}
	for index, name := range names {
		if string(header[index].Data) != name {
			return s.addContext(query.NewSQLError(sqlstate.BadCopyFileFormat,
				`column name mismatch in header line field %d: got "%s", expected "%s"`, index+1, abbreviate(header[index].Data), name), "")
		}
	}
	return nil
}

func abbreviate(text []byte) string {
	const maxBytes = 100
	if len(text) > maxBytes {
		return strings.ToValidUTF8(string(text[:maxBytes]), "") + "..."
	}
	return strings.ToValidUTF8(string(text), "?")
}

// describeLine returns the context of an error at the last row.
func (s *copySource) describeLine() string {
	if s.hasEnded {
		return ""
	}
	return fmt.Sprintf("COPY %s, line %d", s.table.Name, s.lineNumber)
}

// locateError names the line in the failure of an expression, such as that of an index or a default.
func (s *copySource) locateError(err error) error {
	failure, found := errors.AsType[*query.Error](err)
	if !found || failure.Class != query.ClassSQL || failure.Context != "" {
		return err
	}
	located := *failure
	located.Context = s.describeLine()
	return &located
}

// addContext names the line, and quotes it unless suffix is set.
func (s *copySource) addContext(err error, suffix string) error {
	failure, found := errors.AsType[*query.Error](err)
	if !found {
		return err
	}
	if suffix == "" && s.reader != nil && s.reader.Line != nil {
		suffix = `: "` + strings.ReplaceAll(abbreviate(s.reader.Line), "\x00", "?") + `"`
	}
	located := *failure
	located.Context = s.describeLine() + suffix
	return &located
}

// parseRow returns a value for each of s.columns. found is false at the end of the chunk.
func (s *copySource) parseRow() (_ []query.Value, found bool, _ error) {
	fields, found, err := s.reader.ReadRow()
	if found || err != nil {
		s.lineNumber++
	}
	if len(s.columns) == 0 && len(s.reader.Line) == 0 {
		fields = nil
	}
	switch {
	case err != nil:
	case !found:
		return nil, false, nil
	case len(fields) != len(s.columns) && s.options.Format == copyformat.Binary:
		err = query.NewSQLError(sqlstate.BadCopyFileFormat, "row field count is %d, expected %d", len(fields), len(s.columns))
	case len(fields) > len(s.columns):
		err = query.NewSQLError(sqlstate.BadCopyFileFormat, "extra data after last expected column")
	}
	if err != nil {
		return nil, false, s.addContext(err, "")
	}
	s.row = s.row[:0]
	for index := range s.columns {
		column := &s.columns[index]
		if index == len(fields) {
			return nil, false, s.addContext(query.NewSQLError(sqlstate.BadCopyFileFormat, `missing data for column "%s"`, column.Name), "")
		}
		value, err := s.convertField(column, &fields[index])
		if err == nil && column.dataType.Base != nil {
			err = s.executor.checkDomain(column.Type, value)
		}
		if err != nil && s.options.Format == copyformat.Binary {
			return nil, false, s.addContext(err, ", column "+column.Name)
		} else if err != nil {
			return nil, false, s.addContext(err, fmt.Sprintf(`, column %s: "%s"`, column.Name, strings.ReplaceAll(abbreviate(fields[index].Data), "\x00", "?")))
		}
		if value.Kind() == query.KindNull && column.Number == s.table.RowidColumn { // SQLite would generate a rowid.
			return nil, false, s.addContext(s.executor.getViolations().NewNotNullError(s.table, column.Column, nil), "")
		}
		s.row = append(s.row, value)
	}
	return s.row, true, nil
}

// readRow implements builtin.RowSource.
func (s *copySource) readRow() ([]query.Value, error) {
	read := s.parseRow
	if s.load != nil {
		read = s.readStagedRow
	}
	_, found, err := read()
	if s.hasEnded = !found && err == nil; !found {
		return nil, err
	}
	if s.keys != nil {
		key, err := s.keys.takeValue()
		if s.row = append(s.row, key); err != nil {
			return nil, err
		}
	}
	if len(s.row) > directColumnCount {
		s.packed = types.AppendRow(s.packed[:0], s.row[directColumnCount:])
		s.row = append(s.row[:directColumnCount], query.NewBlob(s.packed))
	}
	if len(s.row) == 0 {
		s.row = append(s.row, query.Value{})
	}
	return s.row, nil
}

func (s *copySource) convertField(column *copyColumn, field *copyformat.Field) (value query.Value, err error) {
	context, dataType, modifier := s.context, column.dataType, column.Modifier
	if dataType.Base != nil {
		dataType, modifier = dataType.Base, dataType.BaseModifier
	}
	switch {
	case field.IsNull && !column.forcesNotNull, field.IsQuoted && column.forcesNull && string(field.Data) == s.options.Null:
		return query.Value{}, nil
	case field.IsValidText:
		return dataType.ParseValidText(context, field.Data, modifier)
	case s.options.Format == copyformat.Binary:
		value, err = dataType.ParseBinary(context, field.Data)
	default:
		return dataType.ParseTextWithModifier(context, field.Data, modifier)
	}
	if err != nil {
		return value, err
	}
	return dataType.ApplyModifier(value, modifier, false)
}
