package types

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"io"
	"regexp"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// XML is stored as its input, which must be well-formed content.
var XML = declareType(142)

// xmlDeclaration captures the values of the version and of standalone.
var xmlDeclaration = regexp.MustCompile(`^<\?xml\s+version\s*=\s*["']([^"']*)["'](?:\s+encoding\s*=\s*["'][^"']*["'])?(?:\s+standalone\s*=\s*["'](yes|no)["'])?\s*\?>`)

// encoding/xml accepts tags and instructions that lack these separators.
var (
	xmlStartTag    = regexp.MustCompile(`^<[^\s/>]+(\s+[^\s=]+\s*=\s*("[^"]*"|'[^']*'))*\s*/?>$`)
	xmlInstruction = regexp.MustCompile(`^<\?[-\w.:\x80-\x{10ffff}]+(\s|\?>)`)
)

// isWellFormed takes a token and its text.
func isWellFormed(token xml.Token, text []byte) bool {
	switch token := token.(type) {
	case xml.ProcInst:
		return !strings.EqualFold(token.Target, "xml") && xmlInstruction.Match(text)
	case xml.StartElement:
		names := map[xml.Name]bool{}
		for _, attribute := range token.Attr {
			names[attribute.Name] = true
		}
		return len(names) == len(token.Attr) && xmlStartTag.Match(text)
	}
	_, isDirective := token.(xml.Directive)
	return !isDirective
}

func parseXML(_ *Context, _ *Type, input []byte) (Value, error) {
	const invalidXMLContent = "2200N"
	content := input[len(xmlDeclaration.Find(input)):]
	for decoder := xml.NewDecoder(bytes.NewReader(content)); ; {
		start := decoder.InputOffset()
		switch token, err := decoder.Token(); {
		case errors.Is(err, io.EOF):
			return query.NewTextBytes(input), nil
		case bytes.HasPrefix(content[start:], []byte("<!DOCTYPE")):
			return Value{}, query.NewSQLError(sqlstate.FeatureNotSupported, "a document type declaration in a value of type xml is not supported")
		case err != nil || !isWellFormed(token, content[start:decoder.InputOffset()]):
			return Value{}, query.NewSQLError(invalidXMLContent, "invalid XML content").WithDetail("The markup at byte %d is not well-formed.", len(input)-len(content)+int(start))
		}
	}
}

// appendXML omits the encoding from the declaration, and a declaration that then says only what is the default.
func appendXML(_ *Context, _ *Type, output []byte, value Value) ([]byte, error) {
	content := value.Bytes()
	parts := xmlDeclaration.FindSubmatch(content)
	if parts != nil {
		content = content[len(parts[0]):]
	}
	switch {
	case parts == nil || string(parts[1]) == "1.0" && parts[2] == nil:
		return append(output, bytes.TrimPrefix(content, []byte("\n"))...), nil
	case parts[2] == nil:
		return append(append(output, `<?xml version="`+string(parts[1])+`"?>`...), content...), nil
	}
	return append(append(output, `<?xml version="`+string(parts[1])+`" standalone="`+string(parts[2])+`"?>`...), content...), nil
}

var xmlCodec = &codec{
	parseText: parseXML, appendText: appendXML, appendBinary: appendXML,
	parseBinary: func(c *Context, t *Type, input []byte) (Value, error) {
		value, err := parseXML(c, t, input)
		return value, cmp.Or(CheckEncoding(input), err)
	},
}
