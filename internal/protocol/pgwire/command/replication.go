package command

import (
	"regexp"
	"slices"
	"strings"

	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// The verbs of the replication protocol that are implemented.
const (
	IdentifySystem        = "IDENTIFY_SYSTEM"
	CreateReplicationSlot = "CREATE_REPLICATION_SLOT"
	DropReplicationSlot   = "DROP_REPLICATION_SLOT"
	StartReplication      = "START_REPLICATION"
)

// maxReplicationCommandBytes exceeds the names of a thousand publications.
const maxReplicationCommandBytes = 100 << 10

// Replication is a command of the streaming replication protocol.
type Replication struct {
	Verb, SlotName, Plugin string
	StartLSN               uint64
	// Options is keyed by names in lower case. An option without a value has "true".
	Options map[string]string
}

var (
	replicationVerbPattern  = regexp.MustCompile(`(?i)^\s*(IDENTIFY_SYSTEM|(CREATE|DROP|ALTER|READ)_REPLICATION_SLOT|START_REPLICATION|BASE_BACKUP|TIMELINE_HISTORY|UPLOAD_MANIFEST)\b`)
	replicationTokenPattern = regexp.MustCompile(`"(?:[^"]|"")*"|'(?:[^']|'')*'|[^\s(),;"']+|[^\s;]`)
)

// replicationParser holds the remaining tokens.
type replicationParser []string

func (p *replicationParser) accept(keyword string) bool {
	isNext := len(*p) > 0 && strings.EqualFold((*p)[0], keyword)
	if isNext {
		*p = (*p)[1:]
	}
	return isNext
}

// takeText returns the next name or string, or "" if there is none.
func (p *replicationParser) takeText() (text string) {
	if len(*p) == 0 || slices.Contains([]string{"(", ")", ",", `"`, "'"}, (*p)[0]) {
		return ""
	}
	text, *p = (*p)[0], (*p)[1:]
	if quote := text[:1]; quote == `"` || quote == "'" {
		return strings.ReplaceAll(text[1:len(text)-1], quote+quote, quote)
	}
	return strings.ToLower(text)
}

// takeOptions reports whether the list in parentheses, if any, is well-formed.
func (p *replicationParser) takeOptions(options map[string]string) bool {
	if !p.accept("(") {
		return true
	}
	for hasNext := true; hasNext; hasNext = p.accept(",") {
		name := p.takeText()
		if options[name] = "true"; len(*p) > 0 && (*p)[0] != "," && (*p)[0] != ")" {
			options[name] = p.takeText()
		}
	}
	return p.accept(")") && options[""] == ""
}

// legacySlotOptions has the option for each keyword of the syntax before PostgreSQL 15.
var legacySlotOptions = map[string][2]string{
	"export_snapshot": {"snapshot", "export"}, "noexport_snapshot": {"snapshot", "nothing"}, "use_snapshot": {"snapshot", "use"}, "two_phase": {"two_phase", "true"},
}

// ParseReplication returns nil if text is no replication command, and so is SQL.
func ParseReplication(text string) (_ *Replication, err error) {
	if !replicationVerbPattern.MatchString(text[:min(len(text), maxReplicationCommandBytes)]) {
		return nil, nil
	} else if len(text) > maxReplicationCommandBytes {
		return nil, query.NewError(query.ClassLimit, "a replication command has at most %d bytes", maxReplicationCommandBytes)
	}
	p := replicationParser(replicationTokenPattern.FindAllString(strings.Clone(text), -1))
	parsed, isValid := &Replication{Verb: strings.ToUpper(p.takeText()), Options: map[string]string{}}, true
	refuse := func(feature string) error {
		return query.NewSQLError(sqlstate.FeatureNotSupported, "%s is not supported", feature)
	}
	switch parsed.Verb {
	case IdentifySystem:
	case DropReplicationSlot:
		parsed.SlotName = p.takeText()
		p.accept("WAIT")
	case CreateReplicationSlot:
		if parsed.SlotName = p.takeText(); p.accept("TEMPORARY") {
			return nil, refuse("a temporary replication slot")
		} else if p.accept("PHYSICAL") {
			return nil, refuse("physical replication")
		}
		isValid = p.accept("LOGICAL")
		for parsed.Plugin = p.takeText(); len(p) > 0 && legacySlotOptions[strings.ToLower(p[0])][0] != ""; {
			option := legacySlotOptions[p.takeText()]
			parsed.Options[option[0]] = option[1]
		}
		isValid = isValid && parsed.Plugin != "" && p.takeOptions(parsed.Options)
	case StartReplication:
		if p.accept("SLOT") {
			parsed.SlotName = p.takeText()
		}
		if !p.accept("LOGICAL") {
			return nil, refuse("physical replication")
		}
		parsed.StartLSN, err = types.ParseLSN(p.takeText())
		isValid = err == nil && p.takeOptions(parsed.Options)
	default:
		return nil, refuse(parsed.Verb)
	}
	if !isValid || len(p) > 0 || parsed.SlotName == "" && parsed.Verb != IdentifySystem {
		return nil, query.NewSQLError(sqlstate.SyntaxError, "syntax error in %s", parsed.Verb)
	}
	return parsed, nil
}

// ListPublicationNames splits the option publication_names.
func (r *Replication) ListPublicationNames() (names []string, _ error) {
	p := replicationParser(replicationTokenPattern.FindAllString(r.Options["publication_names"], -1))
	for hasNext := true; hasNext; hasNext = p.accept(",") {
		names = append(names, p.takeText())
	}
	if len(p) > 0 || slices.Contains(names, "") {
		return nil, query.NewSQLError(sqlstate.InvalidParameterValue, `option "publication_names" is missing or is no list of names`)
	}
	return names, nil
}
