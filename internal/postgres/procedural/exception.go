package procedural

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

const assertFailure = "P0004"

// matchesError reports whether code, which is empty for OTHERS, catches failure.
func matchesError(code string, failure *query.Error) bool {
	actual := string(failure.Code)
	if failure.Code == sqlstate.ReadOnlyTransaction { // It makes the client's node repeat a query on the leader.
		return false
	}
	if code == "" {
		// A refusal must reach the client: PostgreSQL would have run the statement, and not the handler.
		return actual != assertFailure && failure.Code != sqlstate.FeatureNotSupported && !strings.HasPrefix(actual, "54")
	}
	return code == actual || strings.HasSuffix(code, "000") && code[:2] == actual[:2]
}

// runProtected runs a block with handlers. Its first change of a table sets the savepoint.
func runProtected(f *frame, b *block) (transfer, error) {
	r, queueLength := f.runner, len(f.runner.queue)
	r.protectedCount++
	restoreEffects, restoreSettings := r.Host.SaveEffects(), r.Host.SaveSettings()
	t, err := runStatements(f, b.body)
	if err != nil {
		restoreEffects()
	}
	r.protectedCount--
	// A conflict, a timeout or a limit is the failure of an attempt, not of the statement, and has another class.
	failure, _ := err.(*query.Error) //nolint:errorlint // A wrapped error is not that of a statement.
	index := slices.IndexFunc(b.handlers, func(h handler) bool {
		return failure != nil && failure.Class == query.ClassSQL && failure.Code != "" &&
			slices.ContainsFunc(h.codes, func(code string) bool { return matchesError(code, failure) })
	})
	if r.savepointCount > r.protectedCount {
		r.savepointCount--
		if savepointError := r.Host.EndSavepoint(err != nil); savepointError != nil {
			return t, savepointError
		}
	}
	if index < 0 {
		return t, err
	}
	if err := restoreSettings(); err != nil {
		return t, err
	}
	r.truncateQueue(queueLength)
	defer f.truncateVariables(len(f.variables))
	defer func(previous *query.Error) { f.handledError = previous }(f.handledError)
	text := ir.NewTyped(types.Text)
	f.handledError, f.variables = failure, append(f.variables,
		variable{name: "sqlstate", declared: text, value: query.NewText(string(failure.Code)), isConstant: true},
		variable{name: "sqlerrm", declared: text, value: query.NewText(failure.Message), isConstant: true})
	return runStatements(f, b.handlers[index].body)
}

// errorItems holds the fields of an error by their names in GET STACKED DIAGNOSTICS.
var errorItems = map[string]func(*query.Error) *string{
	"returned_sqlstate":   func(e *query.Error) *string { return (*string)(&e.Code) },
	"message_text":        func(e *query.Error) *string { return &e.Message },
	"pg_exception_detail": func(e *query.Error) *string { return &e.Detail },
	"pg_exception_hint":   func(e *query.Error) *string { return &e.Hint },
	"column_name":         func(e *query.Error) *string { return &e.ColumnName },
	"constraint_name":     func(e *query.Error) *string { return &e.ConstraintName },
	"pg_datatype_name":    func(e *query.Error) *string { return &e.DataTypeName },
	"table_name":          func(e *query.Error) *string { return &e.TableName },
	"schema_name":         func(e *query.Error) *string { return &e.SchemaName },
}

// isContextItem reports whether item asks for the call stack, of which only the running function is known.
func isContextItem(item string) bool { return item == "pg_context" || item == "pg_exception_context" }

var itemsByOption = map[string]string{
	"errcode": "returned_sqlstate", "message": "message_text", "detail": "pg_exception_detail", "hint": "pg_exception_hint", "column": "column_name",
	"constraint": "constraint_name", "datatype": "pg_datatype_name", "table": "table_name", "schema": "schema_name",
}

func newInactiveHandlerError() error {
	return query.NewSQLError("0Z002", "the statement cannot be used outside an exception handler")
}

func runDiagnostics(f *frame, s *diagnostics) error {
	assigned, err := f.variables.resolveTarget(s.target)
	if err != nil {
		return err
	}
	text := strconv.FormatInt(f.rowCount, 10)
	if isContextItem(s.item) {
		text = "PL/pgSQL function " + f.routine.Name
	} else if getItem := errorItems[s.item]; getItem != nil {
		if f.handledError == nil {
			return newInactiveHandlerError()
		}
		text = *getItem(f.handledError)
	}
	value, err := f.variables.getAssignedType(assigned).Type.ParseText(f.runner.getValues(), []byte(text))
	if err != nil {
		return err
	}
	return f.variables.setValue(f.runner.getValues(), assigned, value)
}

func formatMessage(f *frame, s *raise) (string, error) {
	format, _, err := f.evaluateText(s.format)
	var message strings.Builder
	for arguments := s.arguments; err == nil; {
		before, after, hasPlaceholder := strings.Cut(format, "%")
		if message.WriteString(before); !hasPlaceholder {
			break
		}
		text, isNullValue := "%", false
		if format = strings.TrimPrefix(after, "%"); format == after && len(arguments) > 0 {
			if text, isNullValue, err = f.evaluateText(arguments[0]); isNullValue {
				text = "<NULL>"
			}
			arguments = arguments[1:]
		}
		message.WriteString(text)
	}
	return message.String(), err
}

func runRaise(f *frame, s *raise) (err error) {
	if s.isRepetition {
		if f.handledError == nil {
			return newInactiveHandlerError()
		}
		return f.handledError
	}
	raised := query.NewSQLError(query.Code(s.code), "")
	if s.format != nil {
		if raised.Message, err = formatMessage(f, s); err != nil {
			return err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(s.options)) {
		text, isNullValue, err := f.evaluateText(s.options[name])
		if err != nil {
			return err
		} else if isNullValue && s.code != assertFailure {
			return query.NewSQLError(sqlstate.NullValueNotAllowed, "RAISE statement option cannot be null")
		}
		*errorItems[itemsByOption[name]](raised) = text
	}
	conditionName := cmp.Or(s.conditionName, string(raised.Code))
	if code := getConditionCodes()[string(raised.Code)]; code != "" {
		raised.Code = query.Code(code)
	} else if raised.Code != "" && (len(raised.Code) != 5 || strings.Trim(string(raised.Code), "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ") != "") {
		return query.NewSQLError(sqlstate.UndefinedObject, `unrecognized exception condition "%s"`, raised.Code)
	}
	raised.Code = cmp.Or(raised.Code, defaultCodes[s.severity], sqlstate.SuccessfulCompletion)
	if s.format == nil {
		raised.Message = cmp.Or(raised.Message, conditionName, string(raised.Code))
	}
	if s.severity == "EXCEPTION" {
		return raised
	}
	if s.severity != "DEBUG" && s.severity != "LOG" {
		f.runner.Host.AddNotice(query.Notice{Severity: s.severity, Code: string(raised.Code), Message: raised.Message, Detail: raised.Detail, Hint: raised.Hint})
	}
	return nil
}

var defaultCodes = map[string]query.Code{"EXCEPTION": sqlstate.RaiseException, "WARNING": "01000"}
