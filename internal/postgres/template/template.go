// Package template implements the templates of to_char, to_date and to_timestamp, in the locale C.
package template

import (
	"strings"
	"unicode/utf8"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// item is a keyword or one literal character of a template.
type item struct {
	// keyword is in upper case, and empty for a literal. text is as it was written.
	keyword, text string
	isQuoted      bool
	// isTrimmed marks the prefix FM, and ordinalSuffix is "TH", "th" or "".
	isTrimmed     bool
	ordinalSuffix string
}

// itemReader divides a template.
type itemReader struct {
	rest     string
	isQuoted bool
	// keywords lists them by their first letter, with longer ones first.
	keywords *[utf8.RuneSelf][]keyword
	// hasAffixes is set for dates, where FM and TH belong to a keyword.
	hasAffixes bool
}

type keyword struct{ spelling, name string }

// indexKeywords adds the spellings in lower case.
func indexKeywords(list string) (index [utf8.RuneSelf][]keyword) {
	for spelling := range strings.FieldsSeq(list) {
		for _, variant := range [...]string{spelling, strings.ToLower(spelling)} {
			index[variant[0]] = append(index[variant[0]], keyword{variant, strings.ToUpper(spelling)})
		}
	}
	return index
}

func (r *itemReader) accept(prefixes ...string) string {
	for _, prefix := range prefixes {
		if strings.HasPrefix(r.rest, prefix) {
			r.rest = r.rest[len(prefix):]
			return prefix
		}
	}
	return ""
}

func readItems(reader itemReader) (items []item, _ error) {
	const maxTemplateBytes = 64 << 10
	if len(reader.rest) > maxTemplateBytes {
		return nil, query.NewSQLError(sqlstate.ProgramLimitExceeded, "the template exceeds the limit of %d bytes", maxTemplateBytes)
	}
	for next := reader.readItem(); next.text != ""; next = reader.readItem() {
		items = append(items, next)
	}
	return items, nil
}

// readItem returns an item without text at the end.
func (r *itemReader) readItem() (next item) {
	for r.accept(`"`) != "" {
		r.isQuoted = !r.isQuoted
	}
	if !r.isQuoted && r.hasAffixes {
		// The names of TM are those of the locale, and never padded.
		if prefix := r.accept("FM", "fm", "TM", "tm"); prefix != "" {
			if next = r.readKeyword(); next.text == "" {
				return r.readItem()
			}
			next.isTrimmed = strings.EqualFold(prefix, "FM") || next.keyword == "MONTH" || next.keyword == "DAY"
			return next
		}
	}
	if !r.isQuoted {
		if next = r.readKeyword(); next.text != "" {
			return next
		}
	}
	if len(r.rest) > 1 && r.rest[0] == '\\' && (r.isQuoted || r.rest[1] == '"') {
		r.rest = r.rest[1:]
	}
	_, size := utf8.DecodeRuneInString(r.rest)
	next, r.rest = item{text: r.rest[:size], isQuoted: r.isQuoted}, r.rest[size:]
	return next
}

func (r *itemReader) readKeyword() (next item) {
	if r.rest == "" || r.rest[0] >= utf8.RuneSelf {
		return next
	}
	for _, candidate := range r.keywords[r.rest[0]] {
		if r.accept(candidate.spelling) != "" {
			if next = (item{keyword: candidate.name, text: candidate.spelling}); r.hasAffixes {
				next.ordinalSuffix = r.accept("TH", "th")
			}
			break
		}
	}
	return next
}

// appendOrdinalSuffix appends the English suffix for the number that digits ends with, in the case of spelling.
func appendOrdinalSuffix(output, digits []byte, spelling string) []byte {
	suffix := "th"
	if last := digits[len(digits)-1]; last >= '1' && last <= '3' && (len(digits) == 1 || digits[len(digits)-2] != '1') {
		suffix = [...]string{"st", "nd", "rd"}[last-'1']
	}
	return append(output, applyCase(suffix, spelling)...)
}

// applyCase converts a capitalized word to the case of a keyword's spelling.
func applyCase(word, spelling string) string {
	switch spelling {
	case strings.ToUpper(spelling):
		return strings.ToUpper(word)
	case strings.ToLower(spelling):
		return strings.ToLower(word)
	}
	return word
}

func newRefusal(keyword, use string) error {
	return query.NewSQLError(sqlstate.FeatureNotSupported, `the template pattern "%s" is not supported %s`, keyword, use)
}
