package datetime

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	_ "embed" // For the zones and their abbreviations.
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"quorate/internal/postgres/numeric"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// zoneArchive holds release 2026c of the IANA time zone database, which is in the public domain, as compiled by
// "zic -b fat". Package time would prefer the files of the host, and then the nodes of a cluster could disagree.
//
//go:embed zones.tar.gz
var zoneArchive []byte

// abbreviationTable lists the abbreviations that PostgreSQL accepts by default: each has an offset or names a zone.
//
//go:embed abbreviations.tsv
var abbreviationTable string

// Zone is a time zone. It is safe for concurrent use. A nil *Zone is UTC.
type Zone struct {
	name string
	// location is nil if the zone always has fixedOffset and fixedAbbreviation.
	location          *time.Location
	fixedOffset       int
	fixedAbbreviation string
	// isPeriodic means that one rule applies in all years.
	isPeriodic bool

	historyOnce sync.Once
	// history maps each abbreviation of the zone, in lower case, to the periods that use it.
	history map[string][]period
}

// period starts at a timestamp with time zone.
type period struct {
	start  int64
	offset int
}

// loadZones returns a function that loads each zone, by its name in lower case.
var loadZones = sync.OnceValue(func() map[string]func() *Zone {
	require := func(err error) {
		if err != nil {
			panic(fmt.Sprintf("read the embedded time zones: %v", err))
		}
	}
	decompressed, err := gzip.NewReader(bytes.NewReader(zoneArchive))
	require(err)
	archive, zones := tar.NewReader(decompressed), map[string]func() *Zone{}
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return zones
		}
		require(err)
		content, err := io.ReadAll(archive)
		require(err)
		zones[strings.ToLower(header.Name)] = sync.OnceValue(func() *Zone {
			location, err := time.LoadLocationFromTZData(header.Name, content)
			require(err)
			return newZone(header.Name, location)
		})
	}
})

func newZone(name string, location *time.Location) *Zone {
	instant := time.Unix(0, 0).In(location)
	if start, end := instant.ZoneBounds(); !start.IsZero() || !end.IsZero() {
		return &Zone{name: name, location: location}
	}
	abbreviation, offset := instant.Zone()
	return &Zone{name: name, fixedOffset: offset, fixedAbbreviation: abbreviation}
}

var utc = &Zone{name: "UTC", fixedAbbreviation: "UTC"}

// ListZones returns the zones of the database in the order of their names.
func ListZones() (zones []*Zone) {
	for _, load := range loadZones() {
		zones = append(zones, load())
	}
	slices.SortFunc(zones, func(left, right *Zone) int { return strings.Compare(left.name, right.name) })
	return zones
}

// NewFixedZone returns a zone without transitions.
func NewFixedZone(offset int) *Zone {
	abbreviation := string(AppendOffset(nil, offset))
	return &Zone{name: "<" + abbreviation + ">" + string(AppendOffset(nil, -offset)), fixedOffset: offset, fixedAbbreviation: abbreviation}
}

// LoadZone returns the zone that has name, in any case, or that name specifies in POSIX's syntax. There, as in "UTC+3"
// or "+03:00", offsets count to the west.
func LoadZone(name string) (*Zone, error) {
	const maxNameBytes = 255
	if strings.EqualFold(name, utc.name) {
		return utc, nil
	}
	if len(name) <= maxNameBytes {
		if load := loadZones()[strings.ToLower(name)]; load != nil {
			return load(), nil
		}
		if zone := parsePOSIXZone(strings.ToUpper(name)); zone != nil {
			return zone, nil
		}
	}
	return nil, query.NewSQLError(sqlstate.InvalidParameterValue, `time zone "%.255s" not recognized`, name)
}

var getPOSIXPattern = sync.OnceValue(func() *regexp.Regexp {
	const clock, rule = `[-+]?\d{1,3}(?::\d\d?){0,2}`, `,(?:M(?:[1-9]|1[0-2])\.[1-5]\.[0-6]|J?\d{1,3})(?:/[-+]?\d{1,3}(?::\d\d?){0,2})?`
	return regexp.MustCompile(`^(<[^>]*>|[^-+,\d<]*)(` + clock + `)(?:(<[^>]+>|[^-+,\d<:]+)((?:` + clock + `)?(?:` + rule + rule + `)?))?$`)
})

func parsePOSIXZone(name string) *Zone {
	match := getPOSIXPattern().FindStringSubmatch(name)
	if match == nil || name[0] == ':' {
		return nil
	}
	offset, unit := 0, 3600
	for part := range strings.SplitSeq(strings.TrimLeft(match[2], "+-"), ":") {
		number, _ := strconv.Atoi(part)
		if number > 167 || unit < 3600 && number > 59 {
			return nil
		}
		offset, unit = offset+number*unit, unit/60
	}
	if match[2][0] != '-' {
		offset = -offset
	}
	standard, daylight := strings.Trim(match[1], "<>"), strings.Trim(match[3], "<>")
	if daylight == "" {
		return &Zone{name: name, fixedOffset: offset, fixedAbbreviation: standard}
	}
	// A TZif file without transitions applies the rule in its footer at all times.
	section := "TZif2" + strings.Repeat("\x00", 15+4*4) + "\x00\x00\x00\x01\x00\x00\x00\x01" + strings.Repeat("\x00", 7)
	location, err := time.LoadLocationFromTZData(name, []byte(section+section+"\n<"+standard+">"+match[2]+"<"+daylight+">"+match[4]+"\n"))
	if err != nil {
		return nil
	}
	if zone := newZone(name, location); zone.location != nil {
		zone.isPeriodic = true
		return zone
	}
	return nil
}

// Name returns the canonical spelling of the name.
func (z *Zone) Name() string {
	if z == nil {
		return utc.name
	}
	return z.name
}

func (z *Zone) isFixed() bool { return z == nil || z.location == nil }

func (z *Zone) convertToTime(timestamp int64) time.Time {
	if z.isPeriodic { // Package time misplaces the transitions of a rule before 1970.
		_, timestamp = numeric.DivideFloor(timestamp, daysPer400Years*Day)
	}
	seconds, _ := numeric.DivideFloor(timestamp, Second)
	return time.Unix(seconds-UnixEpoch/Second, 0).In(z.location)
}

// Describe returns the abbreviation and offset that apply at a timestamp with time zone.
func (z *Zone) Describe(timestamp int64) (abbreviation string, offset int) {
	switch {
	case z == nil:
		return utc.fixedAbbreviation, 0
	case z.location == nil:
		return z.fixedAbbreviation, z.fixedOffset
	}
	return z.convertToTime(timestamp).Zone()
}

// IsDaylightTime reports whether daylight saving time applies at a timestamp with time zone.
func (z *Zone) IsDaylightTime(timestamp int64) bool {
	return !z.isFixed() && z.convertToTime(timestamp).IsDST()
}

// GetOffset returns the offset at a timestamp with time zone.
func (z *Zone) GetOffset(timestamp int64) int {
	_, offset := z.Describe(timestamp)
	return offset
}

// FindLocalOffset returns the offset at a local date and time. A time that a transition skips has the offset before the
// transition, and one that it repeats has the offset after it.
func (z *Zone) FindLocalOffset(date, time int64) int {
	if z.isFixed() {
		return z.GetOffset(0)
	}
	local := min(max(date, firstDate-2), endTimestamp/Day+2)*Day + time
	before, after := z.GetOffset(local-Day), z.GetOffset(local+Day)
	if before == after || z.GetOffset(local-int64(after)*Second) == after {
		return after
	}
	return before
}

// JoinLocal returns the timestamp with time zone of a local date and time.
func (z *Zone) JoinLocal(date, time int64) (int64, error) {
	return JoinTimestamp(date, time-int64(z.FindLocalOffset(date, time))*Second)
}

// SplitLocal returns the local date and time of a finite timestamp with time zone.
func (z *Zone) SplitLocal(timestamp int64) (date, time int64) {
	return SplitTimestamp(timestamp + int64(z.GetOffset(timestamp))*Second)
}

// findPeriods returns the periods in which the zone has an abbreviation, which is in lower case.
func (z *Zone) findPeriods(abbreviation string) []period {
	if z == nil {
		z = utc
	}
	z.historyOnce.Do(func() {
		const lastYear = 2040 // Only recurring rules follow.
		z.history = map[string][]period{}
		if z.location == nil {
			z.history[strings.ToLower(z.fixedAbbreviation)] = []period{{offset: z.fixedOffset}}
			return
		}
		for instant := time.Date(1800, 1, 1, 0, 0, 0, 0, z.location); !instant.IsZero() && instant.Year() < lastYear; {
			name, offset := instant.Zone()
			name = strings.ToLower(name)
			z.history[name] = append(z.history[name], period{start: instant.UnixMicro() + UnixEpoch, offset: offset})
			_, end := instant.ZoneBounds()
			if !end.IsZero() && !end.After(instant) { // Package time can report an empty period at the end of a year.
				end = instant.Add(24 * time.Hour)
			}
			instant = end
		}
	})
	return z.history[abbreviation]
}

// Abbreviation is the meaning of a short name of a zone, such as "CEST".
type Abbreviation struct {
	// zone is nil if the abbreviation always means offset.
	zone    *Zone
	offset  int
	periods []period
}

var loadAbbreviations = sync.OnceValue(func() map[string]string {
	meanings := map[string]string{}
	for line := range strings.Lines(abbreviationTable) {
		fields := strings.Fields(line)
		meanings[fields[0]] = fields[1]
	}
	return meanings
})

// FindAbbreviation resolves name, which is in lower case. Its meaning in z, the zone of the session, takes precedence.
func (z *Zone) FindAbbreviation(name string) (_ Abbreviation, found bool) {
	if periods := z.findPeriods(name); periods != nil {
		if !slices.ContainsFunc(periods, func(p period) bool { return p.offset != periods[0].offset }) {
			return Abbreviation{offset: periods[0].offset}, true
		}
		return Abbreviation{zone: z, periods: periods}, true
	}
	meaning, found := loadAbbreviations()[name]
	if offset, err := strconv.Atoi(meaning); err == nil || !found {
		return Abbreviation{offset: offset}, found
	}
	zone, _ := LoadZone(meaning)
	return Abbreviation{zone: zone, periods: zone.findPeriods(name)}, true
}

// GetOffset returns what the abbreviation means at a timestamp with time zone: its latest meaning, or else its first.
func (a Abbreviation) GetOffset(timestamp int64) int {
	switch {
	case a.zone == nil:
		return a.offset
	case a.periods == nil:
		return a.zone.GetOffset(timestamp)
	}
	offset := a.periods[0].offset
	for _, p := range a.periods {
		if p.start <= timestamp {
			offset = p.offset
		}
	}
	return offset
}

// FindLocalOffset is GetOffset for a local date and time.
func (a Abbreviation) FindLocalOffset(date, time int64) int {
	if a.zone == nil {
		return a.offset
	}
	offset := a.zone.FindLocalOffset(date, time)
	if timestamp, err := JoinTimestamp(date, time-int64(offset)*Second); err == nil && a.periods != nil {
		return a.GetOffset(timestamp)
	}
	return offset
}

// GetZone returns the zone that defines the abbreviation, or one with its constant offset.
func (a Abbreviation) GetZone() *Zone {
	if a.zone == nil {
		return &Zone{fixedOffset: a.offset}
	}
	return a.zone
}
