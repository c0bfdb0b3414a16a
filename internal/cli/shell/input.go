package shell

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// An incomplete statement above longStatementBytes is scanned again only when it has doubled, which
// keeps the total time linear.
const longStatementBytes = 256 << 10

// inputItem is one SQL statement without its semicolon, or one command line.
type inputItem struct {
	text       string
	lineNumber int
	// err, if set, is a defect of the item or of the comments before it.
	err error
	// summary describes text from runStatement on.
	summary *syntax.Summary
}

func (i inputItem) isCommand() bool { return strings.HasPrefix(i.text, ".") }

// inputBuffer cuts text that arrives in arbitrary parts into items.
type inputBuffer struct {
	pending           strings.Builder
	nextScanBytes     int
	consumedLineCount int
	isPostgres        bool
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
	for start := b.findStatementStart(remaining); start >= 0; start = b.findStatementStart(remaining) {
		item, rest, isTerminated := b.cutItem(remaining[start:])
		if !isTerminated && !isLast {
			break
		}
		consumed := remaining[:len(remaining)-len(rest)]
		items = append(items, b.newItem(item, consumed, start))
		b.consumedLineCount += strings.Count(consumed, "\n")
		remaining = rest
	}
	b.pending.Reset()
	b.pending.WriteString(remaining)
	b.nextScanBytes = 0
	if len(remaining) > longStatementBytes {
		b.nextScanBytes = min(2*len(remaining), query.MaxRequestBytes)
	}
	return items
}

// newItem returns the item with the given text, which starts at offset start of consumed.
func (b *inputBuffer) newItem(text, consumed string, start int) inputItem {
	item := inputItem{text: text, lineNumber: b.consumedLineCount + strings.Count(consumed[:start], "\n") + 1}
	switch {
	case b.isPostgres && !strings.HasPrefix(text, "."): // The server refuses an unterminated comment.
	case !item.isCommand():
		item.err = syntax.CheckComments(consumed)
	case strings.Contains(text, "\r"):
		item.err = syntax.ErrCarriageReturn
	default:
		item.err = syntax.CheckComments(consumed[:start])
	}
	return item
}

// findPendingDefect returns an item for a defective comment that follows the last complete item.
func (b *inputBuffer) findPendingDefect(isLast bool) []inputItem {
	pending := b.pending.String()
	if b.nextScanBytes > 0 && !isLast || b.findStatementStart(pending) >= 0 {
		return nil
	}
	if item := b.newItem("", pending, 0); errors.Is(item.err, syntax.ErrCarriageReturn) || isLast && item.err != nil {
		return []inputItem{item}
	}
	return nil
}

func (b *inputBuffer) cutItem(text string) (item, rest string, isTerminated bool) {
	if (inputItem{text: text}).isCommand() {
		item, rest, isTerminated = strings.Cut(text, "\n")
		return strings.TrimRight(item, "; \t\r"), rest, isTerminated
	}
	if b.isPostgres {
		return cutPostgresStatement(text)
	}
	item, rest = syntax.CutStatement(text)
	return item, rest, syntax.IsComplete(text[:len(text)-len(rest)])
}

// isIncomplete reports whether the pending text ends within a statement or a block comment.
func (b *inputBuffer) isIncomplete() bool {
	if b.isPostgres {
		return b.findStatementStart(b.pending.String()) >= 0
	}
	return !syntax.IsComplete(";" + b.pending.String())
}

func (b *inputBuffer) checkSize(maxBytes int) error {
	if b.pending.Len() > maxBytes {
		return fmt.Errorf("statement exceeds the limit of %d bytes", maxBytes)
	}
	return nil
}
