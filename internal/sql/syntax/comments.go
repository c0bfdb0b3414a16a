package syntax

import (
	"errors"
	"iter"
	"strings"
)

// ErrCarriageReturn reports a script whose line ends SQLite does not recognize.
var ErrCarriageReturn = errors.New("a line ends with CR alone, which ends neither a -- comment nor a command; use LF or CRLF")

var errUnclosedComment = errors.New("a /* comment has no */ and hides the rest of the script")

// scanComments yields the offset and text of each comment. A line comment excludes its line feed.
func scanComments(script string) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		if !strings.Contains(script, "--") && !strings.Contains(script, "/*") {
			return
		}
		for offset := 0; offset < len(script); {
			rest := script[offset:]
			comment := ""
			if strings.HasPrefix(rest, "--") {
				comment, _, _ = strings.Cut(rest, "\n")
			} else if strings.HasPrefix(rest, "/*") {
				_, after, _ := strings.Cut(rest[2:], "*/")
				comment = rest[:len(rest)-len(after)]
			}
			if comment == "" {
				_, length := measureToken(rest)
				offset += length
			} else if !yield(offset, comment) {
				return
			}
			offset += len(comment)
		}
	}
}

func hidesFollowingLine(comment string) bool {
	return comment[0] == '-' && strings.Contains(strings.TrimSpace(comment), "\r")
}

// CheckComments refuses a comment that SQLite extends over text that its author sees as SQL.
func CheckComments(script string) error {
	for _, comment := range scanComments(script) {
		if hidesFollowingLine(comment) {
			return ErrCarriageReturn
		}
		if comment[0] == '/' && !strings.HasSuffix(comment[2:], "*/") {
			return errUnclosedComment
		}
	}
	return nil
}

// JoinCommentLines replaces by a space each carriage return for which CheckComments would refuse sql.
func JoinCommentLines(sql string) string {
	joined := []byte(sql)
	for offset, comment := range scanComments(sql) {
		if hidesFollowingLine(comment) {
			copy(joined[offset:], strings.ReplaceAll(comment, "\r", " "))
		}
	}
	return string(joined)
}
