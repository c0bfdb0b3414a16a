package shell

import (
	"fmt"
	"io"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"quorate/internal/sql/query"
	"quorate/internal/sql/syntax"
)

// An incomplete statement above longStatementBytes is scanned again only when it has doubled, which
// keeps the total time linear.
const longStatementBytes = 256 << 10

// inputItem is one SQL statement without its semicolon, or one command line.
type inputItem struct {
	text       string
	lineNumber int
}

func (i inputItem) isCommand() bool { return strings.HasPrefix(i.text, ".") }

// inputBuffer cuts text that arrives in arbitrary parts into items.
type inputBuffer struct {
	pending           strings.Builder
	nextScanBytes     int
	consumedLineCount int
}

// decodeText accepts UTF-8, and UTF-16 with a byte order mark.
func decodeText(source io.Reader) io.Reader {
	return transform.NewReader(source, transform.Chain(unicode.BOMOverride(transform.Nop), encoding.UTF8Validator))
}

// addText returns the items that text completes. The last item of the input needs no terminator.
func (b *inputBuffer) addText(text string, isLast bool) []inputItem {
	b.pending.WriteString(text)
	if b.pending.Len() < b.nextScanBytes && !isLast {
		return nil
	}
	var items []inputItem
	remaining := b.pending.String()
	for start := findItemStart(remaining); start >= 0; start = findItemStart(remaining) {
		item, rest, isTerminated := cutItem(remaining[start:])
		if !isTerminated && !isLast {
			break
		}
		items = append(items, inputItem{item, b.consumedLineCount + strings.Count(remaining[:start], "\n") + 1})
		b.consumedLineCount += strings.Count(remaining[:len(remaining)-len(rest)], "\n")
		remaining = rest
	}
	b.pending.Reset()
	b.pending.WriteString(remaining)
	if b.nextScanBytes = 0; len(remaining) > longStatementBytes {
		b.nextScanBytes = min(2*len(remaining), query.MaxRequestBytes)
	}
	return items
}

// findItemStart skips white space, comments and empty statements. It returns -1 if nothing follows.
func findItemStart(text string) int {
	scanner := syntax.NewScanner(text)
	for token := scanner.Next(); token.Kind != syntax.KindEnd; token = scanner.Next() {
		if !token.Is(";") {
			return token.Offset
		}
	}
	return -1
}

func cutItem(text string) (item, rest string, isTerminated bool) {
	if (inputItem{text: text}).isCommand() {
		item, rest, isTerminated = strings.Cut(text, "\n")
		return strings.TrimRight(item, "; \t\r"), rest, isTerminated
	}
	item, rest = syntax.CutStatement(text)
	return item, rest, syntax.IsComplete(text[:len(text)-len(rest)])
}

// isIncomplete reports whether the pending text ends within a statement or a block comment.
func (b *inputBuffer) isIncomplete() bool { return !syntax.IsComplete(";" + b.pending.String()) }

// isCommentedOutByLineEnds reports whether the input has no line feed, and lastText ends it within a
// line comment that contains further lines.
func (b *inputBuffer) isCommentedOutByLineEnds(lastText []byte) bool {
	text := b.pending.String() + string(lastText)
	if b.consumedLineCount > 0 || strings.Contains(text, "\n") {
		return false
	}
	scanner, commentOffset := syntax.NewScanner(text), 0
	for token := scanner.Next(); token.Kind != syntax.KindEnd; token = scanner.Next() {
		commentOffset = token.EndOffset()
	}
	_, comment, _ := strings.Cut(text[commentOffset:], "--")
	return strings.Contains(strings.TrimRight(comment, "\r "), "\r")
}

func (b *inputBuffer) checkSize(maxBytes int) error {
	if b.pending.Len() > maxBytes {
		return fmt.Errorf("statement exceeds the limit of %d bytes", maxBytes)
	}
	return nil
}
