package textsearch

import (
	"slices"
	"strings"
	"sync"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// grammar defines the longest token at an offset, as an automaton with backtracking. A line has a state and its rules, of
// which the first that matches the next byte applies:
//
//	CLASS>STATE  consumes the byte
//	CLASS?STATE  does so too, but tries the next rule if that leads to no token
//	CLASS=KIND   ends the token before the byte; without a class, at any byte or at the end
//
// A class lists bytes, with A for the letters of ASCII, L for all letters, 0 for digits, S for white space, H for hexadecimal
// digits, Z for the end and * for any byte. The states "email" and "url" are in matchSpecial.
const grammar = `
start <?tag A>ascii L>word 0>unsigned -+?sign &?entity ~?home /?slash .?dot *>blank
blank <-+&/L0=blank *>blank =blank
ascii A>ascii .?label .?suffix -?hostPart -?hyphen _?hostPart @?email :?scheme /?slash 0?host 0>mixed L>word =stemmed
word L>word 0>mixed -?hyphen =stemmed
mixed L0>mixed @?email /?slash .?suffix -?mixedHyphen =plain
hyphen L>compound 0>compoundDigits
compound L>compound 0>mixedCompound -?hyphen =stemmedCompound
mixedHyphen L>mixedCompound 0>compoundDigits
compoundDigits 0>compoundDigits L>mixedCompound
mixedCompound L0>mixedCompound -?mixedHyphen =plainCompound
unsigned 0>unsigned .?label .?point eE?exponent -_?hostPart @?email A?host L>mixed /?slash =number
point 0>decimal
decimal 0>decimal .?versionPoint eE?exponent =number
versionPoint 0>version
version 0>version .?versionPoint =number
sign 0>signed
signed 0>signed .?signedPoint eE?exponent =number
signedPoint 0>signedDecimal
signedDecimal 0>signedDecimal .?signedVersion eE?exponent =number
signedVersion 0=signedVersion
exponent 0>exponentDigits -+>exponentSign
exponentSign 0>exponentDigits
exponentDigits 0>exponentDigits =number
scheme />schemeSlash
schemeSlash />markup
markup =markup
tagEnd =tag
label A>labelLetter 0>host
labelLetter A>domain 0?host -_?hostPart .?label @?email
domain A>domain 0>host :?colon -_?hostPart .?label @?email /?url =host
colon 0>port
port 0>port /?url =host
hostPart A0>host
host A0>host @?email .?label -_?hostPart
slash A0_>file .>slashDot ~?home
home A0_>file />slash
slashDot A0_>file .>dots />slash
dot .>dots />slash
dots /?slash /SZ=plain
file A0_->file .?suffix /?slash =plain
suffix A0_>file
entity #>entityNumber A:_>entityName
entityName L0:_.->entityName ;>markup
entityNumber xX>hexadecimalStart 0>entityDigits
entityDigits 0>entityDigits ;>markup
hexadecimalStart H>hexadecimal
hexadecimal H>hexadecimal ;>markup
tag />closing !>declaration ?>instruction A:_>tagName
closing A>tagName
instruction x>attributes
declaration ->commentStart dD>attributes
tagName />emptyTag >>tagEnd S>attributes L0:_.->tagName
emptyTag >>tagEnd
attributes >>tagEnd '>quoted ">doubleQuoted A0S=-_#/:.&?%~>attributes
quoted \>quotedEscape '>attributes *>quoted
quotedEscape *>quoted
doubleQuoted \>doubleQuotedEscape ">attributes *>doubleQuoted
doubleQuotedEscape *>doubleQuoted
commentStart ->comment
comment ->commentDash *>comment
commentDash ->commentEnd *>comment
commentEnd ->commentEnd >>tagEnd *>comment
email
url`

type rule struct {
	// matches is indexed by the next byte, which is 0 at the end.
	matches  [256]bool
	operator byte
	name     string
	target   *state
}

type state struct {
	name  string
	rules []rule
}

func isASCIILetter(character byte) bool { return (character|0x20)-'a' < 26 }
func isLetter(character byte) bool      { return isASCIILetter(character) || character >= 0x80 }
func isDigit(character byte) bool       { return character-'0' <= 9 }
func isSpace(character byte) bool       { return character == ' ' || character-'\t' <= '\r'-'\t' }

func isURLCharacter(character byte) bool {
	return character > ' ' && character < 0x7f && strings.IndexByte("\"<>\\^`{|}", character) < 0
}

func getByte(text string, index int) byte {
	if index < len(text) {
		return text[index]
	}
	return 0
}

func isInClass(symbol, character byte) bool {
	switch symbol {
	case 'A':
		return isASCIILetter(character)
	case 'L':
		return isLetter(character)
	case '0':
		return isDigit(character)
	case 'S':
		return isSpace(character)
	case 'H':
		return isDigit(character) || (character|0x20)-'a' < 6
	case 'Z':
		return character == 0
	case '*':
		return character != 0
	}
	return character == symbol
}

var getStartState = sync.OnceValue(func() *state {
	states := map[string]*state{}
	getState := func(name string) *state {
		if states[name] == nil {
			states[name] = &state{name: name}
		}
		return states[name]
	}
	for line := range strings.Lines(strings.TrimSpace(grammar)) {
		fields := strings.Fields(line)
		current := getState(fields[0])
		for _, text := range fields[1:] {
			index := strings.LastIndexAny(text, ">?=")
			next := rule{operator: text[index], name: text[index+1:], target: getState(text[index+1:])}
			for character := range next.matches {
				next.matches[character] = index == 0 || slices.ContainsFunc([]byte(text[:index]), func(symbol byte) bool { return isInClass(symbol, byte(character)) })
			}
			current.rules = append(current.rules, next)
		}
	}
	return states["start"]
})

// tokenClass is a set of the properties of a token.
type tokenClass byte

const (
	isIndexed tokenClass = 1 << iota
	// isStemmed means that a language's dictionary applies.
	isStemmed
	// isUncounted means that the token does not count as a word of a headline.
	isUncounted
	// isBadEndpoint means that a headline should not start or end with the token.
	isBadEndpoint
	isTag
	// hasParts means that the next tokens repeat its text.
	hasParts

	blank     = isUncounted | isBadEndpoint
	composite = blank | isIndexed | hasParts
)

const stepsPerPoll = 1 << 16

// tokenizer divides a text into tokens.
type tokenizer struct {
	text  string
	visit func(token string, class tokenClass)
	// poll follows a number of steps, since backtracking can take more than linear time.
	poll func() error
	err  error
	// needsHost makes a host end before its path. hostEnd is where that of the last URL ended.
	needsHost                 bool
	hostEnd, stepCount, depth int
}

// match returns the end and the kind of the token, or no kind.
func (t *tokenizer) match(current *state, offset int) (end int, kind string) {
	const maxDepth = 10_000
	if t.depth++; t.depth > maxDepth {
		t.err = query.NewSQLError(sqlstate.ProgramLimitExceeded, "a token has more than %d parts", maxDepth)
	}
	defer func() { t.depth-- }()
advance:
	for ; t.err == nil; offset++ {
		if t.stepCount++; t.stepCount%stepsPerPoll == 0 {
			t.err = t.poll()
		}
		if current.rules == nil {
			return t.matchSpecial(current.name, offset)
		}
		for index := range current.rules {
			switch next := &current.rules[index]; {
			case !next.matches[getByte(t.text, offset)]:
			case next.operator == '=':
				return offset, next.name
			case next.operator == '>':
				current = next.target
				continue advance
			default:
				if end, kind = t.match(next.target, offset+1); kind != "" {
					return end, kind
				}
			}
		}
		break
	}
	return 0, ""
}

// matchSpecial reads the host of an email address, or the path of a URL.
func (t *tokenizer) matchSpecial(name string, offset int) (end int, kind string) {
	if name == "email" {
		neededHost := t.needsHost
		t.needsHost = true
		end, kind = t.match(getStartState(), offset)
		t.needsHost = neededHost
		return end, map[bool]string{true: "plain"}[kind == "host"]
	}
	for end = offset; !t.needsHost && isURLCharacter(getByte(t.text, end)); {
		end++
	}
	t.hostEnd = offset - 1
	return end, map[bool]string{true: "url"}[end > offset]
}

func (t *tokenizer) run() error {
	isInScript := false
	for start := 0; start < len(t.text) && t.err == nil; {
		end, kind := start+1, "blank"
		if !isInScript || t.text[start] == '<' {
			end, kind = t.match(getStartState(), start)
		}
		if t.text[start] == '<' {
			name := strings.ToLower(t.text[start:min(start+len("</script>"), len(t.text))])
			if index := strings.IndexAny(name, "> \t\n\r\v\f"); index > 0 && slices.Contains([]string{"<script", "<style", "</script", "</style"}, name[:index]) {
				isInScript = name[1] != '/'
			}
		}
		for isInScript && kind == "blank" && end < len(t.text) && t.text[end] != '<' {
			end++
		}
		start = t.emitTokens(start, max(start, end), kind)
	}
	return t.err
}

// emitTokens visits a match and its parts, and returns the offset of the next match.
func (t *tokenizer) emitTokens(start, end int, kind string) int {
	switch token := t.text[start:end]; kind {
	case "stemmed":
		t.visit(token, isIndexed|isStemmed)
	case "plain", "host":
		t.visit(token, isIndexed)
	case "number":
		t.visit(token, isIndexed|isBadEndpoint)
	case "markup":
		t.visit(token, isBadEndpoint)
	case "tag":
		t.visit(token, blank|isTag)
	case "url":
		t.visit(token, composite)
		t.visit(t.text[start:t.hostEnd], isIndexed)
		t.visit(t.text[t.hostEnd:end], isIndexed)
	case "stemmedCompound", "plainCompound":
		t.visit(token, map[bool]tokenClass{true: isStemmed}[kind == "stemmedCompound"]|composite)
		for index, part := range strings.Split(token, "-") {
			if index > 0 {
				t.visit("-", blank)
			}
			t.visit(part, map[bool]tokenClass{false: isStemmed}[strings.ContainsAny(part, "0123456789")]|isIndexed)
		}
		if getByte(t.text, end) == '-' && isDigit(getByte(t.text, end+1)) { // This hyphen is no sign.
			t.visit("-", blank)
			end++
		}
	case "signedVersion":
		end = start + 1
		t.visit(token[:1], blank)
	default:
		t.visit(token, blank)
	}
	return end
}
