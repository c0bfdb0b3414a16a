package shell

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/ext/fts5"
	"github.com/ncruces/go-sqlite3/ext/rtree"

	"quorate/internal/sql/syntax"
)

var copyPattern = regexp.MustCompile(`^\.copy\s+(?:"([^"]+)"|([^"\s]+))\s+(?:"([^"]+)"|([^"\s]+))(\s+(?i:WHERE)\b.*)?$`)

// runCopy inserts rows of a table in a local SQLite file into the table of that name. The values travel
// as parameters, so they keep their storage class and every byte.
func (s *Shell) runCopy(ctx context.Context, line string) error {
	match := copyPattern.FindStringSubmatch(line)
	if match == nil {
		return fmt.Errorf("invalid command %q, expected FILE TABLE [WHERE CONDITION] after .copy", line)
	}
	if s.transaction != nil {
		return errors.New(".copy commits its own transaction and cannot run after BEGIN")
	}
	path, loader := match[1]+match[2], &rowLoader{table: match[3] + match[4], positionUnit: "row"}
	target, err := s.loadTypedTable(ctx, loader.table)
	if err != nil {
		return err
	}
	targetTypes, err := s.loadDeclaredTypes(ctx, loader.table)
	if err != nil {
		return err
	}
	return s.loadRows(ctx, path, loader, func() error { return copyRows(ctx, path, match[5], loader, target, targetTypes) })
}

func copyRows(ctx context.Context, path, whereClause string, loader *rowLoader, target typedTable, targetTypes map[string]string) error {
	source, err := sqlite3.OpenFlags(path, sqlite3.OPEN_READONLY)
	if err != nil {
		return err
	}
	defer source.Close()
	source.SetInterrupt(ctx)
	if err := errors.Join(fts5.Register(source), rtree.Register(source)); err != nil {
		return err
	}
	var names []string
	var checks []*affinityCheck
	err = forEachLocalRow(source, formatColumnTypeQuery(loader.table), func(row []any) error {
		name := fmt.Sprint(row[0])
		if targetType := targetTypes[strings.ToLower(name)]; targetType != "" && !strings.EqualFold(targetType, fmt.Sprint(row[1])) {
			checks = append(checks, &affinityCheck{columnIndex: len(names), name: name, declaredType: targetType})
		}
		names = append(names, name)
		return nil
	})
	if err != nil {
		return err
	}
	if len(names) == 0 {
		return fmt.Errorf("no such table in the file: %s", loader.table)
	}
	traits, err := readSourceTraits(source, loader.table)
	switch {
	case err != nil:
		return err
	case traits.isFullText && !traits.hasContentTable:
		return fmt.Errorf("the FTS5 table %s does not store its text: copy the table that does, and rebuild the index", loader.table)
	case traits.isFullText: // Other tables refer to its rows by rowid.
		names = append(names, "rowid")
	case traits.referencesItself: // A row can refer to a later one.
		loader.database = pragmaDatabase{loader.database, []inputItem{{text: "PRAGMA defer_foreign_keys=ON"}}}
		loader.defersForeignKeys = true
	}
	for _, check := range checks {
		if err := check.prepareUpdate(source); err != nil {
			return err
		}
		defer check.update.Close()
	}
	loader.setColumns(names)
	return forEachLocalRow(source, "SELECT "+loader.columnList+" FROM "+syntax.QuoteIdentifier(loader.table)+whereClause, func(row []any) error {
		err := target.checkRowIsUnchanged(names, row)
		for _, check := range checks {
			err = cmp.Or(err, check.checkValueIsUnchanged(row[check.columnIndex]))
		}
		if err != nil {
			return fmt.Errorf("row %d: %w", loader.rowCount+1, err)
		}
		return loader.addRow(ctx, row, loader.rowCount+1)
	})
}

// sourceTraits describes the table that .copy reads.
type sourceTraits struct{ isFullText, hasContentTable, referencesItself bool }

func readSourceTraits(source *sqlite3.Conn, table string) (traits sourceTraits, err error) {
	sql := fmt.Sprintf(`SELECT EXISTS (SELECT 1 FROM pragma_table_list(%[1]s || '_idx') WHERE type = 'shadow'),
		EXISTS (SELECT 1 FROM pragma_table_list(%[1]s || '_content') WHERE type = 'shadow'
			AND ncol > (SELECT count(*) FROM pragma_table_info(%[1]s))),
		EXISTS (SELECT 1 FROM pragma_foreign_key_list(%[1]s) WHERE "table" = %[1]s COLLATE NOCASE)`, syntax.QuoteString(table))
	err = forEachLocalRow(source, sql, func(row []any) error {
		traits = sourceTraits{row[0] == int64(1), row[1] == int64(1), row[2] == int64(1)}
		return nil
	})
	return traits, err
}

func forEachLocalRow(source *sqlite3.Conn, sql string, handleRow func([]any) error) error {
	statement, rest, err := source.Prepare(sql)
	if err != nil {
		return err
	}
	defer statement.Close()
	if strings.TrimSpace(rest) != "" {
		return fmt.Errorf("unexpected %.64q after the condition", rest)
	}
	for statement.Step() {
		row := make([]any, statement.ColumnCount())
		if err := statement.Columns(row...); err != nil {
			return err
		}
		for index, value := range row {
			if blob, isBlob := value.([]byte); isBlob && blob == nil { // A nil parameter is NULL.
				row[index] = []byte{}
			}
		}
		if err := handleRow(row); err != nil {
			return err
		}
	}
	return statement.Err()
}
