// Package copyformat reads and writes the text, CSV and binary formats of PostgreSQL's COPY.
package copyformat

import (
	"slices"
	"strconv"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// Format is the value of the option FORMAT.
type Format string

// The formats.
const (
	Text   Format = "text"
	CSV    Format = "csv"
	Binary Format = "binary"
)

// ColumnSet is the argument of an option such as FORCE_QUOTE.
type ColumnSet struct {
	IsAll bool
	Names []string
}

// HasColumn reports whether the set includes the column with the given name.
func (s ColumnSet) HasColumn(name string) bool { return s.IsAll || slices.Contains(s.Names, name) }

func (s ColumnSet) isEmpty() bool { return !s.IsAll && len(s.Names) == 0 }

// Options holds the direction and the options of a COPY statement.
type Options struct {
	IsFrom                   bool
	Format                   Format
	Delimiter, Quote, Escape byte
	Null                     string
	// Default, if HasDefault is set, is the input that stands for a column's default.
	Default    string
	HasDefault bool
	// MatchesHeader requires that the header names the columns.
	HasHeader, MatchesHeader            bool
	ForceQuote, ForceNotNull, ForceNull ColumnSet
}

// ParseOptions validates the options of statement, which must use STDIN or STDOUT.
func ParseOptions(statement *ast.CopyStmt) (*Options, error) {
	if statement.IsProgram || statement.Filename != "" {
		return nil, query.NewSQLError(sqlstate.FeatureNotSupported, "COPY with a file or a program of the server is not supported").
			WithHint(`Use STDIN or STDOUT, or psql's \copy.`)
	}
	o := &Options{IsFrom: statement.IsFrom, Format: Text}
	texts := map[string]string{}
	for _, node := range statement.Options {
		option := node.GetDefElem()
		if _, isRepeated := texts[option.Defname]; isRepeated {
			return nil, query.NewSQLError(sqlstate.SyntaxError, "conflicting or redundant options")
		}
		texts[option.Defname] = getOptionText(option)
		if err := o.applyOption(option, texts[option.Defname]); err != nil {
			return nil, err
		}
	}
	if err := o.checkFormat(texts); err != nil {
		return nil, err
	}
	return o, o.applyCharacters(texts)
}

func getOptionText(option *ast.DefElem) string {
	switch argument := option.Arg.GetNode().(type) {
	case *ast.Node_String_:
		return argument.String_.Sval
	case *ast.Node_Boolean:
		return strconv.FormatBool(argument.Boolean.Boolval)
	case *ast.Node_Integer:
		return strconv.Itoa(int(argument.Integer.Ival))
	}
	return "true"
}

var booleans = map[string]bool{"true": true, "on": true, "1": true, "false": false, "off": false, "0": false}

func (o *Options) applyOption(option *ast.DefElem, text string) error {
	lowerText := strings.ToLower(text)
	switch option.Defname {
	case "format":
		if o.Format = Format(text); o.Format != Text && o.Format != CSV && o.Format != Binary {
			return query.NewSQLError(sqlstate.InvalidParameterValue, `COPY format "%s" not recognized`, text)
		}
	case "header", "freeze":
		isSet, isBoolean := booleans[lowerText]
		isHeader := option.Defname == "header"
		if !isBoolean && (!isHeader || lowerText != "match") {
			return query.NewSQLError(sqlstate.SyntaxError, "%s requires a Boolean value", option.Defname)
		}
		if isHeader {
			o.HasHeader, o.MatchesHeader = isSet || !isBoolean, !isBoolean
		}
	case "force_quote", "force_not_null", "force_null":
		set := map[string]*ColumnSet{"force_quote": &o.ForceQuote, "force_not_null": &o.ForceNotNull, "force_null": &o.ForceNull}[option.Defname]
		set.IsAll = option.Arg.GetAStar() != nil
		for _, name := range option.Arg.GetList().GetItems() {
			set.Names = append(set.Names, name.GetString_().GetSval())
		}
		if set.isEmpty() {
			return query.NewSQLError(sqlstate.InvalidParameterValue, `argument to option "%s" must be a list of column names`, option.Defname)
		}
	case "encoding", "on_error", "log_verbosity", "reject_limit":
		if !slices.Contains([]string{"encoding utf8", "encoding utf-8", "encoding unicode", "on_error stop", "log_verbosity default"}, option.Defname+" "+lowerText) {
			return query.NewSQLError(sqlstate.FeatureNotSupported, "COPY option %s with the value %s is not supported", strings.ToUpper(option.Defname), text)
		}
	case "delimiter", "null", "default", "quote", "escape":
	default:
		return query.NewSQLError(sqlstate.SyntaxError, `option "%s" not recognized`, option.Defname)
	}
	return nil
}

// checkFormat refuses the options that the format or the direction does not have.
func (o *Options) checkFormat(texts map[string]string) error {
	for _, name := range []string{"delimiter", "null", "default", "quote", "escape", "force_quote", "force_not_null", "force_null"} {
		_, isSet := texts[name]
		isCommon := name == "delimiter" || name == "null" || name == "default"
		switch {
		case !isSet:
		case isCommon && o.Format == Binary:
			return query.NewSQLError(sqlstate.SyntaxError, "cannot specify %s in BINARY mode", strings.ToUpper(name))
		case !isCommon && o.Format != CSV:
			return query.NewSQLError(sqlstate.FeatureNotSupported, "COPY %s requires CSV mode", strings.ToUpper(name))
		case name == "force_quote" && o.IsFrom:
			return query.NewSQLError(sqlstate.FeatureNotSupported, "COPY FORCE_QUOTE cannot be used with COPY FROM")
		case name == "default" && !o.IsFrom:
			return query.NewSQLError(sqlstate.FeatureNotSupported, "COPY DEFAULT cannot be used with COPY TO")
		case strings.HasSuffix(name, "_null") && !o.IsFrom:
			return query.NewSQLError(sqlstate.InvalidParameterValue, "COPY %s cannot be used with COPY TO", strings.ToUpper(name))
		}
	}
	switch {
	case o.HasHeader && o.Format == Binary:
		return query.NewSQLError(sqlstate.FeatureNotSupported, "cannot specify HEADER in BINARY mode")
	case o.MatchesHeader && !o.IsFrom:
		return query.NewSQLError(sqlstate.FeatureNotSupported, `cannot use "match" with HEADER in COPY TO`)
	}
	return nil
}

func (o *Options) applyCharacters(texts map[string]string) error {
	if o.Delimiter, o.Null = '\t', `\N`; o.Format == CSV {
		o.Delimiter, o.Null, o.Quote = ',', "", '"'
	}
	for index, name := range []string{"delimiter", "quote", "escape"} {
		if name == "escape" {
			o.Escape = o.Quote
		}
		if text, isSet := texts[name]; isSet && len(text) != 1 {
			return query.NewSQLError(sqlstate.FeatureNotSupported, "COPY %s must be a single one-byte character", name)
		} else if isSet {
			*[]*byte{&o.Delimiter, &o.Quote, &o.Escape}[index] = text[0]
		}
	}
	if text, isSet := texts["null"]; isSet {
		o.Null = text
	}
	o.Default, o.HasDefault = texts["default"]
	problem := ""
	switch {
	case o.Delimiter == '\r' || o.Delimiter == '\n':
		problem = "COPY delimiter cannot be newline or carriage return"
	case strings.ContainsAny(o.Null+o.Default, "\r\n"):
		problem = "COPY null representation cannot use newline or carriage return"
	case o.Format == Text && strings.IndexByte(`\.abcdefghijklmnopqrstuvwxyz0123456789`, o.Delimiter) >= 0:
		problem = `COPY delimiter cannot be "` + string(o.Delimiter) + `"`
	case o.Format == CSV && o.Delimiter == o.Quote:
		problem = "COPY delimiter and quote must be different"
	case strings.IndexByte(o.Null, o.Delimiter) >= 0:
		problem = "COPY delimiter character must not appear in the NULL specification"
	case o.Format == CSV && strings.IndexByte(o.Null, o.Quote) >= 0:
		problem = "CSV quote character must not appear in the NULL specification"
	case o.HasDefault && o.Default == o.Null:
		return query.NewSQLError(sqlstate.FeatureNotSupported, "NULL specification and DEFAULT specification cannot be the same")
	default:
		return nil
	}
	return query.NewSQLError(sqlstate.InvalidParameterValue, "%s", problem)
}
