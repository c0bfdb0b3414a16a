package types

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// Duration is a value of kind Interval. Its canonical form is PostgreSQL's text output.
type Duration struct{ Months, Days, Microseconds int64 }

// DaysPerMonth is the length of a month wherever PostgreSQL compares or scales intervals.
const DaysPerMonth = 30

// maxDurationDays keeps the sum of all fields of a Duration within 64 bits of microseconds.
const maxDurationDays = 10_000_000

var errDurationOverflow = sqlstate.NewError(sqlstate.DatetimeFieldOverflow, "interval exceeds the limit of %d days", maxDurationDays)

var durationUnits = func() map[string]Duration {
	units := map[string]Duration{}
	for names, unit := range map[string]Duration{
		"us usec usecs microsecond microseconds": {Microseconds: 1},
		"ms msec msecs millisecond milliseconds": {Microseconds: 1e3},
		"s sec secs second seconds":              {Microseconds: 1e6},
		"m min mins minute minutes":              {Microseconds: 60e6},
		"h hr hrs hour hours":                    {Microseconds: 3600e6},
		"d day days":                             {Days: 1},
		"w week weeks":                           {Days: 7},
		"mon mons month months":                  {Months: 1},
		"y yr yrs year years":                    {Months: 12},
	} {
		for name := range strings.FieldsSeq(names) {
			units[name] = unit
		}
	}
	return units
}()

// AddMultiple returns d plus factor times other.
func (d Duration) AddMultiple(other Duration, factor int64) (Duration, error) {
	estimateSum := func(field, otherField int64) float64 {
		return math.Abs(float64(field) + float64(otherField)*float64(factor))
	}
	if max(estimateSum(d.Months, other.Months)*DaysPerMonth, estimateSum(d.Days, other.Days),
		estimateSum(d.Microseconds, other.Microseconds)/MicrosecondsPerDay) > maxDurationDays {
		return Duration{}, errDurationOverflow
	}
	return Duration{d.Months + other.Months*factor, d.Days + other.Days*factor, d.Microseconds + other.Microseconds*factor}, nil
}

// GetTotalMicroseconds returns the length by which intervals are compared.
func (d Duration) GetTotalMicroseconds() int64 {
	return (d.Months*DaysPerMonth+d.Days)*MicrosecondsPerDay + d.Microseconds
}

// ReadDuration parses numbers with units and an optional clock, as in "1 mon -2 days 03:00:00".
func ReadDuration(value query.Value) (total Duration, err error) {
	const separators = " ,"
	rest := strings.Trim(strings.ToLower(string(value.Bytes())), separators)
	for hasNext := true; hasNext; hasNext = rest != "" {
		number := takePrefix(&rest, "+-0123456789.:")
		takePrefix(&rest, separators)
		unit := takePrefix(&rest, "abcdefghijklmnopqrstuvwxyz")
		takePrefix(&rest, separators)
		part, isValid := parseDurationPart(number, unit)
		if !isValid {
			return Duration{}, sqlstate.NewError(sqlstate.InvalidDatetimeFormat, "invalid or unsupported input for type interval: %.64q", value.Bytes()).
				WithHint("Write numbers with units, as in INTERVAL '1 month 2 days 3 hours'.")
		}
		total, err = total.AddMultiple(part, 1)
		if err != nil {
			return Duration{}, err
		}
	}
	return total, nil
}

// takePrefix removes and returns the longest prefix of text that consists of characters.
func takePrefix(text *string, characters string) string {
	rest := strings.TrimLeft(*text, characters)
	prefix := (*text)[:len(*text)-len(rest)]
	*text = rest
	return prefix
}

func parseDurationPart(number, unitName string) (_ Duration, isValid bool) {
	p, sign := timeParser{rest: number}, int64(1)
	if p.acceptByte("+-") && number[0] == '-' {
		sign = -1
	}
	count := int64(p.readField(1, 18, math.MaxInt))
	unit, hasUnit := durationUnits[unitName]
	var remainder Duration
	if unitName == "" && strings.HasPrefix(p.rest, ":") {
		p.rest, unit, hasUnit = "0"+p.rest, durationUnits["hour"], true
		remainder.Microseconds = sign * p.readClock().Microseconds()
	} else if strings.HasPrefix(p.rest, ".") && unit.Months == 0 {
		fraction, err := strconv.ParseFloat(p.rest, 64)
		days, dayFraction := math.Modf(fraction * float64(unit.Days))
		microseconds := dayFraction*MicrosecondsPerDay + fraction*float64(unit.Microseconds)
		p.rest, p.isMalformed = "", p.isMalformed || err != nil
		remainder = Duration{Days: sign * int64(days), Microseconds: sign * int64(math.Ceil(microseconds-0.5))}
	}
	part, err := remainder.AddMultiple(unit, sign*count)
	return part, err == nil && hasUnit && p.rest == "" && !p.isMalformed && !p.isOutOfRange
}

// ToValue returns the canonical form of d.
func (d Duration) ToValue() query.Value {
	var text []byte
	followsNegative := false
	appendSign := func(field int64) {
		if len(text) > 0 {
			text = append(text, ' ')
		}
		if field < 0 {
			text = append(text, '-')
		} else if followsNegative {
			text = append(text, '+')
		}
		followsNegative = field < 0
	}
	for index, field := range [...]int64{d.Months / 12, d.Months % 12, d.Days} {
		if field == 0 {
			continue
		}
		appendSign(field)
		text = fmt.Appendf(text, "%d %s", max(field, -field), [...]string{"year", "mon", "day"}[index])
		if field != 1 {
			text = append(text, 's')
		}
	}
	if magnitude := max(d.Microseconds, -d.Microseconds); magnitude != 0 || len(text) == 0 {
		appendSign(d.Microseconds)
		text = time.UnixMicro(magnitude).UTC().AppendFormat(fmt.Appendf(text, "%02d", magnitude/3600e6), timeLayout[len("15"):])
	}
	return query.NewTextBytes(text)
}
