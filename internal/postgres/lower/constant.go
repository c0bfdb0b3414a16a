package lower

import (
	"bytes"
	"encoding/hex"
	"math"
	"strconv"
	"strings"
	"unicode/utf8"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// maxInlineBytes is the size above which a constant is bound, to keep the SQL short.
const maxInlineBytes = 1024

type literalKey struct {
	literal   *ir.Literal
	valueType *types.Type
	modifier  int32
}

func renderConstant(r *renderer, constant *ir.Const) string {
	value := constant.Value
	// SQLite is certain to read a real exactly only if it has few digits.
	isInexact := value.Kind() == query.KindReal && (math.Abs(value.Real()) > 1<<30 || value.Real()*1024 != math.Trunc(value.Real()*1024))
	if !r.isSchema && (isVariable(constant) || isInexact || len(value.Bytes()) > maxInlineBytes) {
		var key any = constant
		if constant.Literal != nil { // An operand such as that of BETWEEN is analyzed twice.
			key = literalKey{constant.Literal, constant.Type, constant.Modifier}
		}
		return r.addBinding(key, compileBinding(r.planner, constant))
	}
	return FormatValue(value)
}

// FormatValue returns the literal of SQLite for a value in its stored form.
func FormatValue(value query.Value) string {
	var number string
	switch content := value.Bytes(); value.Kind() {
	case query.KindNull:
		return "NULL"
	case query.KindBlob:
		return "x'" + hex.EncodeToString(content) + "'"
	case query.KindText:
		if !utf8.Valid(content) || bytes.IndexByte(content, 0) >= 0 {
			return "CAST(x'" + hex.EncodeToString(content) + "' AS TEXT)"
		}
		return quoteString(string(content))
	case query.KindInteger:
		number = strconv.FormatInt(value.Integer(), 10)
	default:
		number = strings.NewReplacer("+Inf", "9e999", "-Inf", "-9e999").Replace(strconv.FormatFloat(value.Real(), 'e', -1, 64))
	}
	if number[0] == '-' {
		return "(" + number + ")"
	}
	return number
}

func quoteString(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

// formatRaise returns an expression that fails.
func formatRaise(code sqlstate.Code, message string) string {
	return builtin.Raise.FormatCall([]string{quoteString(string(code)), quoteString(message)}, nil)
}

// pinConstant returns the constant that expression is, with its literal pinned, or nil.
func pinConstant(expression ir.Expr) *ir.Const {
	constant, isConstant := ir.StripRelabeling(expression).(*ir.Const)
	if !isConstant || constant.IsDeferred {
		return nil
	}
	constant.Pin()
	return constant
}

func newText(content string) ir.Expr {
	return &ir.Const{Typed: ir.NewTyped(types.Text), Value: query.NewText(content)}
}
