package scan

import (
	"errors"
	"strings"
	"unicode/utf8"

	"github.com/sqlc-dev/oliphant"
	"github.com/sqlc-dev/oliphant/ast"
	"github.com/sqlc-dev/oliphant/parser"

	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// Parse returns the tree of one statement, or nil if text has none. No other code may call the parser, because it needs
// CheckComplexity. Locations in the tree are byte offsets in text, which Parse does not retain.
func Parse(text string) (node *ast.Node, err error) {
	if err := checkEncoding(text); err != nil {
		return nil, err
	}
	if err := CheckComplexity(text); err != nil {
		return nil, err
	}
	defer func() {
		if cause := recover(); cause != nil {
			node, err = nil, query.NewSQLError(sqlstate.InternalError, "internal error in the parser: %v", cause)
		}
	}()
	tree, err := oliphant.Parse(strings.Clone(text)) // Names in the tree alias the parser's input, and outlive the request.
	switch {
	case err != nil:
		return nil, convertParserError(err)
	case len(tree.Stmts) == 0:
		return nil, nil
	case len(tree.Stmts) > 1:
		return nil, query.NewSQLError(sqlstate.SyntaxError, "cannot insert multiple commands into a prepared statement")
	}
	return tree.Stmts[0].Stmt, nil
}

func checkEncoding(text string) error {
	if utf8.ValidString(text) && strings.IndexByte(text, 0) < 0 {
		return nil
	}
	return types.CheckEncoding([]byte(text))
}

// codesByMessage has the errors of the grammar that are not syntax errors. The parser reports only their text.
var codesByMessage = []struct {
	fragment string
	code     sqlstate.Code
}{
	{" at or near ", sqlstate.SyntaxError},
	{"LIMIT #,#", sqlstate.SyntaxError},
	{"invalid byte sequence", sqlstate.CharacterNotInRepertoire},
	{"precision for type float", sqlstate.InvalidParameterValue},
	{"column number must be", sqlstate.InvalidParameterValue},
	{"frame ", "42P20"},
	{"role name", "42939"},
	{"implemented", sqlstate.FeatureNotSupported},
	{"supported", sqlstate.FeatureNotSupported},
	{"constraints cannot be", sqlstate.FeatureNotSupported},
	{"cannot include schema elements", sqlstate.FeatureNotSupported},
}

func convertParserError(err error) error {
	const maxMessageBytes = 1000
	message := err.Error()
	if len(message) > maxMessageBytes {
		message = strings.ToValidUTF8(message[:maxMessageBytes], "") + "..."
	}
	converted := query.NewSQLError(sqlstate.SyntaxError, "%s", message)
	if parserError, found := errors.AsType[*parser.Error](err); found {
		converted.Position = parserError.Cursorpos
	}
	for _, rule := range codesByMessage {
		if strings.Contains(message, rule.fragment) {
			converted.Code = rule.code
			break
		}
	}
	return converted
}
