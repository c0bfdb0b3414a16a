package types

import (
	"bytes"
	"math"
	"strconv"
	"strings"
	"time"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

const (
	timeLayout = "15:04:05.999999"
	// timestampLayout is the canonical form, in UTC. It sorts as text and extends that of SQLite's datetime().
	timestampLayout = time.DateOnly + " " + timeLayout
	maxSecondDigits = 6

	// EpochMicroseconds is the Unix time of 2000-01-01, from which PostgreSQL counts.
	EpochMicroseconds = 946684800_000000
	// MicrosecondsPerDay is the length of every day, because the time zone is UTC.
	MicrosecondsPerDay = 86400_000000
)

// timeParser reads ISO 8601 dates and times. The standard library has no layout for their variants.
type timeParser struct {
	rest                      string
	isMalformed, isOutOfRange bool
}

func (p *timeParser) acceptByte(alternatives string) bool {
	if p.rest == "" || strings.IndexByte(alternatives, p.rest[0]) < 0 {
		return false
	}
	p.rest = p.rest[1:]
	return true
}

func (p *timeParser) countDigits() (count int) {
	for count < len(p.rest) && '0' <= p.rest[count] && p.rest[count] <= '9' {
		count++
	}
	return count
}

func (p *timeParser) readField(minDigits, maxDigits, maxValue int) (value int) {
	count := min(p.countDigits(), maxDigits)
	for index := range count {
		value = 10*value + int(p.rest[index]-'0')
	}
	p.rest = p.rest[count:]
	p.isMalformed = p.isMalformed || count < minDigits
	p.isOutOfRange = p.isOutOfRange || value > maxValue
	return value
}

// readNextField reads one or two digits after a separator, or exactly two without one.
func (p *timeParser) readNextField(separators string, maxValue int) int {
	if p.acceptByte(separators) {
		return p.readField(1, 2, maxValue)
	}
	return p.readField(2, 2, maxValue)
}

func (p *timeParser) readDate() time.Time {
	year, month, day := p.readField(4, 4, 9999), p.readNextField("-/", 12), p.readNextField("-/", 31)
	date := time.Date(year, time.Month(month), day, 0, 0, 0, 0, time.UTC)
	p.isOutOfRange = p.isOutOfRange || year == 0 || month == 0 || date.Day() != day
	return date
}

func (p *timeParser) readClock() time.Duration {
	clock := time.Duration(p.readField(1, 2, 24))*time.Hour + time.Duration(p.readNextField(":", 59))*time.Minute
	if strings.HasPrefix(p.rest, ":") || p.countDigits() > 0 {
		clock += time.Duration(p.readNextField(":", 60))*time.Second + p.readFraction()
	}
	p.isOutOfRange = p.isOutOfRange || clock > 24*time.Hour
	return clock
}

func (p *timeParser) readFraction() time.Duration {
	text := p.rest
	if !p.acceptByte(".") {
		return 0
	}
	p.rest = p.rest[p.countDigits():]
	fraction, _ := strconv.ParseFloat(text[:len(text)-len(p.rest)], 64)
	return time.Duration(math.RoundToEven(fraction*1e6)) * time.Microsecond
}

func (p *timeParser) readOffset() (offset time.Duration) {
	p.acceptByte(" ")
	if strings.EqualFold(p.rest, "Z") || strings.EqualFold(p.rest, "UTC") || strings.EqualFold(p.rest, "GMT") {
		p.rest = ""
	}
	isNegative := strings.HasPrefix(p.rest, "-")
	if !p.acceptByte("+-") {
		return 0
	}
	offset = time.Duration(p.readField(1, 2, 15)) * time.Hour
	for unit := time.Minute; unit >= time.Second && p.rest != ""; unit /= 60 {
		offset += time.Duration(p.readNextField(":", 59)) * unit
	}
	if isNegative {
		return -offset
	}
	return offset
}

// scanTime returns the local time in text, and its offset from UTC. A Time is on 1970-01-01.
func (k Kind) scanTime(text []byte) (local time.Time, offset time.Duration, err error) {
	p := timeParser{rest: codec.AliasString(bytes.TrimSpace(text))}
	date, hasClock := time.Unix(0, 0).UTC(), true
	if k != Time {
		date, hasClock = p.readDate(), p.acceptByte("Tt ") && p.countDigits() > 0
	} else if strings.IndexByte(p.rest, '-') == len("2006") {
		p.readDate()
		p.acceptByte(" ")
	}
	if local = date; hasClock {
		local = date.Add(p.readClock())
	}
	offset = p.readOffset()
	switch {
	case p.isMalformed || p.rest != "":
		err = sqlstate.NewError(sqlstate.InvalidDatetimeFormat, "invalid input syntax for type %s: %.64q", k, text).
			WithHint("Use ISO 8601, as in '2026-03-01 10:20:30+01', or now() and CURRENT_DATE.")
	case p.isOutOfRange || k == Time && local.Day() != 1:
		err = sqlstate.NewError(sqlstate.DatetimeFieldOverflow, "date/time field value out of range: %.64q", text)
	}
	return local, offset, err
}

// HasUTCOffset reports whether anything follows the date and the time of day in the text of a timestamp.
func HasUTCOffset(text []byte) bool {
	p := timeParser{rest: codec.AliasString(bytes.TrimSpace(text))}
	if p.readDate(); p.acceptByte("Tt ") && p.countDigits() > 0 {
		p.readClock()
	}
	return p.rest != ""
}

func (k Kind) parseTime(text []byte) (query.Value, error) {
	local, offset, err := k.scanTime(text)
	switch {
	case err != nil:
		return query.Value{}, err
	case k == Date: // A time of day that rounds to 24:00 does not advance a date.
		p := timeParser{rest: codec.AliasString(bytes.TrimSpace(text))}
		return k.NewTime(p.readDate())
	case k == Timestamptz:
		return k.NewTime(local.Add(-offset))
	default: // As in PostgreSQL, the kinds without a time zone ignore the offset.
		return k.NewTime(local)
	}
}

// ReadTime returns the instant of a value of kind k, which is not NULL. It also accepts the other
// ISO 8601 forms that SQLite's typing lets a column hold, and applies their offsets as SQLite does.
func (k Kind) ReadTime(value query.Value) (time.Time, error) {
	local, offset, err := k.scanTime(value.Bytes())
	instant := local.Add(-offset)
	if err != nil || value.Kind() != query.KindText || !hasSupportedYear(instant) ||
		k == Date && instant.UnixMicro()%MicrosecondsPerDay != 0 || k == Time && offset != 0 {
		return time.Time{}, k.NewMismatchError(value)
	}
	return instant, nil
}

func hasSupportedYear(instant time.Time) bool {
	year := instant.Year()
	return 1 <= year && year <= 9999
}

// ErrYearOutOfRange is the result of an operation on dates that leaves the supported range.
var ErrYearOutOfRange = sqlstate.NewError(sqlstate.DatetimeFieldOverflow, "the year is outside the range 1 to 9999").
	WithHint("For an open end, use NULL or 9999-12-31.")

// NewTime returns the canonical form of instant, which is in UTC, as kind k.
func (k Kind) NewTime(instant time.Time) (query.Value, error) {
	if !hasSupportedYear(instant) {
		return query.Value{}, ErrYearOutOfRange
	}
	return query.NewTextBytes(k.appendTime(make([]byte, 0, len(timestampLayout)), instant)), nil
}

func (k Kind) appendTime(buffer []byte, instant time.Time) []byte {
	switch k {
	case Date:
		return instant.AppendFormat(buffer, time.DateOnly)
	case Time:
		return instant.AppendFormat(buffer, timeLayout)
	default:
		return instant.AppendFormat(buffer, timestampLayout)
	}
}

// hasCanonicalLayout reports whether text has digits and separators where the canonical form of a date
// or timestamp has them. It runs for every row of a scan, so it does not parse the fields.
func (k Kind) hasCanonicalLayout(text []byte) bool {
	switch length := len(text); {
	case k == Date && length == len(time.DateOnly), k != Date && length == len(time.DateTime):
	case k == Date, length <= len(time.DateTime)+1, length > len(timestampLayout), text[length-1] == '0':
		return false
	}
	for index, character := range text {
		if expected := timestampLayout[index]; character != expected && (character-'0' > 9 || expected-'0' > 9) {
			return false
		}
	}
	const hourOffset, secondOffset = len("2006-01-02 "), len("2006-01-02 15:04:")
	return k == Date || string(text[hourOffset:hourOffset+2]) != "24" && text[secondOffset] != '6'
}

// FitWrappingTime is FitValue for a limited Time, except that 24:00:00 becomes 00:00:00 instead of an error.
func (t Type) FitWrappingTime(value query.Value) (query.Value, error) {
	value, err := t.Kind.ConvertValue(value)
	if err != nil {
		return query.Value{}, err
	}
	return t.roundTime(value, true)
}

// roundTime rounds a half away from the origin from which PostgreSQL counts.
func (t Type) roundTime(value query.Value, allowsWrap bool) (query.Value, error) {
	instant, err := t.Kind.ReadTime(value)
	if err != nil {
		return query.Value{}, err
	}
	if t.Kind != Time && instant.UnixMicro() < EpochMicroseconds {
		instant = instant.Add(-time.Nanosecond)
	}
	rounded := instant.Round(time.Second / time.Duration(math.Pow10(int(t.Precision))))
	if t.Kind == Time && !allowsWrap && rounded.Day() != instant.Day() {
		return query.Value{}, sqlstate.NewError(sqlstate.DatetimeFieldOverflow, "time %.64q rounds to 24:00:00 in type %s", value.Bytes(), t).
			WithHint("Use a higher precision, or 23:59:59.")
	}
	return t.Kind.NewTime(rounded)
}
