package datetime

import (
	"errors"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// parts is a set of the parts of a moment. Input may give each only once.
type parts uint16

const (
	partYear parts = 1 << iota
	partMonth
	partDay
	partTime
	partZone
	partDayOfYear
	partMeridiem
	partEra
	partWeekday
	partsDate = partYear | partMonth | partDay
)

// decoder interprets the fields of a free-form date and time by PostgreSQL's rules, which its manual gives in the
// appendix "Date/Time Input Interpretation".
type decoder struct {
	Parser
	isTimeOnly bool

	seen                        parts
	year, month, day, dayOfYear int
	clock                       clock
	// The zone is namedZone, or else abbreviation.
	namedZone    *Zone
	abbreviation Abbreviation
	infinity     int
	// prefix is "t" or "j" if the previous field announced a time or a Julian day.
	prefix string

	hasClock, hasMonthName, hasShortYear, isYearFinal, isBC, isPM bool
}

func (d *decoder) addParts(added parts) error {
	if d.seen&added != 0 {
		return errSyntax
	}
	d.seen |= added
	return nil
}

func (d *decoder) setDate(date int64) {
	d.year, d.month, d.day = SplitDate(date)
	d.isYearFinal = true
}

func (d *decoder) decode(fields []field) (m moment, err error) {
	for index, f := range fields {
		prefix := d.prefix
		// A time can start with a date only if another field is clearly the time.
		mayBeDate := !d.isTimeOnly || index == 0 && len(fields) > 1 && (fields[len(fields)-1].kind == fieldCompound || f.kind == fieldCompound && fields[1].kind == fieldClock)
		switch d.prefix = ""; {
		case prefix == "j":
			err = d.decodeJulianDay(f.text)
		case prefix != "" && !isDigit(f.text[0]):
			err = errSyntax
		case f.kind == fieldCompound:
			err = d.decodeCompound(f.text, prefix == "t" || !mayBeDate)
		case f.kind == fieldClock:
			if d.clock, err = parseClock(f.text, false); err == nil {
				d.hasClock, err = true, d.addParts(partTime)
			}
		case f.kind == fieldSigned:
			err = d.decodeOffset(f.text)
		case f.kind == fieldNumber:
			err = d.decodeNumberField(f.text, prefix == "t" || !mayBeDate || d.isTimeOnly && !strings.Contains(f.text, "."))
		default:
			err = d.decodeWord(f.text)
		}
		if err != nil {
			return m, err
		}
	}
	if d.prefix != "" {
		return m, errSyntax
	}
	if d.infinity != 0 {
		return moment{infinity: d.infinity}, nil
	}
	return d.finish()
}

func (d *decoder) finish() (m moment, err error) {
	if err := d.validateDate(); err != nil {
		return m, err
	}
	if d.seen&partMeridiem != 0 {
		if d.clock.hour > 12 {
			return m, errFieldOverflow
		}
		if d.clock.hour %= 12; d.isPM {
			d.clock.hour += 12
		}
	}
	m.time, m.hasOffset = d.clock.getMicroseconds(), d.seen&partZone != 0
	switch {
	case d.seen&partsDate == partsDate:
		m.date = MakeDate(d.year, d.month, d.day)
	case !d.isTimeOnly || d.seen&partsDate != 0 || !d.namedZone.isFixed():
		err = errSyntax
	default:
		m.date, _ = d.Zone.SplitLocal(d.Now)
	}
	switch {
	case (d.isTimeOnly || d.hasClock) && (d.clock.hour > 24 || m.time > Day): // PostgreSQL checks no concatenated time of a timestamp.
		return m, errFieldOverflow
	case err != nil, d.isTimeOnly && d.seen&partTime == 0:
		return m, errSyntax
	case d.namedZone != nil:
		m.offset = d.namedZone.FindLocalOffset(m.date, m.time)
	default:
		m.offset = d.abbreviation.FindLocalOffset(m.date, m.time)
	}
	return m, nil
}

func (d *decoder) validateDate() error {
	switch {
	case d.seen&partYear == 0 || d.isYearFinal:
	case d.hasShortYear && !d.isBC:
		d.year = 1970 + (d.year+30)%100
	case d.year <= 0:
		return errFieldOverflow
	case d.isBC:
		d.year = 1 - d.year
	}
	if d.seen&partDayOfYear != 0 {
		d.setDate(MakeDate(d.year, 1, d.dayOfYear))
	}
	if d.seen&partMonth != 0 && (d.month < 1 || d.month > 12) || d.seen&partDay != 0 && (d.day < 1 || d.day > 31) ||
		d.seen&partsDate == partsDate && d.day > CountDays(d.year, d.month) {
		return errFieldOverflow
	}
	return nil
}

func (d *decoder) decodeOffset(text string) (err error) {
	if d.abbreviation.offset, err = parseOffset(text); err != nil {
		return err
	}
	return d.addParts(partZone)
}

func (d *decoder) decodeJulianDay(text string) error {
	day, rest, err := cutInteger(text, 32)
	if err != nil || !isDigit(text[0]) {
		return errors.Join(err, errSyntax)
	}
	switch d.setDate(day - JulianEpoch); getByte(rest, 0) {
	case 0:
		return d.addParts(partsDate)
	case '.':
		if rest == "." {
			return errSyntax
		}
		fraction, err := parseFraction(rest)
		d.clock.microsecond = int64(fraction * Day)
		return errors.Join(err, d.addParts(partsDate|partTime))
	}
	return errors.Join(d.decodeOffset(rest), d.addParts(partsDate|partTime))
}

// decodeCompound reads a date, or once that is known, a time with an offset or the name of a zone.
func (d *decoder) decodeCompound(text string, isDateExcluded bool) (err error) {
	if !isDateExcluded && d.seen&(partMonth|partDay) != partMonth|partDay {
		return d.decodeDate(text)
	}
	if !isDigit(text[0]) {
		if d.namedZone, err = LoadZone(text); err != nil {
			return err
		}
		return d.addParts(partZone)
	}
	index := strings.IndexByte(text, '-')
	if index == len(text)-1 {
		return newAmbiguityError()
	} else if index < 0 || d.seen&partTime != 0 {
		return errSyntax
	}
	if err := d.decodeOffset(text[index:]); err != nil {
		return err
	}
	return d.decodeConcatenated(text[:index], d.isTimeOnly)
}

func (d *decoder) decodeDate(text string) error {
	defer func(hadMonthName bool) { d.hasMonthName = hadMonthName }(d.hasMonthName) // A name in another field does not count here.
	d.hasMonthName = false
	var numbers []string
	if strings.ContainsAny(text[len(text)-1:], "+-/_.:") && d.seen&partsDate != 0 {
		return newAmbiguityError()
	}
	for text != "" {
		text = strings.TrimLeft(text, "+-/_.:")
		end := max(skipLetters(text, 0), skipClass(text, 0, ""))
		switch piece := text[:end]; {
		case end == 0:
			return errSyntax
		case isDigit(piece[0]):
			numbers = append(numbers, piece)
		case findMonth(piece) == 0 || d.addParts(partMonth) != nil:
			return errSyntax
		default:
			d.month, d.hasMonthName = findMonth(piece), true
		}
		text = text[min(end+1, len(text)):]
	}
	for _, number := range numbers {
		if err := d.decodeNumber(number); err != nil {
			return err
		}
	}
	if d.seen&^(partDayOfYear|partZone) != partsDate {
		return errSyntax
	}
	return nil
}

func (d *decoder) decodeNumberField(text string, isTime bool) error {
	switch pointIndex := strings.IndexByte(text, '.'); {
	case isTime:
		return d.decodeConcatenated(text, true)
	case pointIndex >= 0 && d.seen&partsDate == 0:
		return d.decodeDate(text)
	case pointIndex > 2, len(text) >= 6 && (d.seen&partsDate == 0 || d.seen&partTime == 0):
		return d.decodeConcatenated(text, false)
	}
	return d.decodeNumber(text)
}

// decodeConcatenated reads YYYYMMDD, YYMMDD, HHMMSS[.F] or HHMM.
func (d *decoder) decodeConcatenated(text string, isTime bool) (err error) {
	if pointIndex := strings.IndexByte(text, '.'); pointIndex >= 0 {
		if d.clock.microsecond, err = parseMicroseconds(text[pointIndex:]); err != nil {
			return err
		}
		text, isTime = text[:pointIndex], true
	}
	number, _, err := cutInteger(text, 64)
	switch {
	case err != nil:
		return err
	case !isTime && d.seen&partsDate != partsDate && len(text) >= 6:
		d.year, d.month, d.day, d.hasShortYear = int(min(number/10000, 1<<31)), int(number/100%100), int(number%100), len(text) == 6
		return d.addParts(partsDate)
	case len(text) == 4:
		number *= 100
	case len(text) != 6:
		return errSyntax
	}
	if d.clock.hour, d.clock.minute, d.clock.second = number/10000, number/100%100, number%100; d.isTimeOnly && (d.clock.minute > 59 || d.clock.second > 60) {
		return errFieldOverflow
	}
	return d.addParts(partTime)
}

// decodeNumber assigns one number to the part of the date that is next.
func (d *decoder) decodeNumber(text string) error {
	parsed, rest, err := cutInteger(text, 32)
	number, isLong := int(parsed), len(text) >= 3
	switch {
	case err != nil:
		return err
	case d.seen&partsDate == partsDate:
		return d.decodeConcatenated(text, true)
	case rest != "":
		return newAmbiguityError()
	case d.seen&partsDate == partYear && len(text) == 3 && number >= 1 && number <= 366:
		d.dayOfYear = number
		return d.addParts(partDayOfYear | partMonth | partDay)
	}
	next := partDay
	switch d.seen & partsDate {
	case 0:
		if next = [...]parts{partMonth, partDay, partYear}[d.Order]; isLong {
			next = partYear
		}
	case partYear, partDay:
		next = partMonth
	case partMonth:
		if d.hasMonthName && (isLong || d.Order == OrderYMD) {
			next = partYear
		}
	case partYear | partMonth:
		if d.hasMonthName && isLong && d.hasShortYear { // The first number was the day.
			number, d.year, d.hasShortYear = d.year, number, false
		}
	case partMonth | partDay:
		next = partYear
	default:
		return errSyntax
	}
	switch next {
	case partYear:
		d.year, d.hasShortYear = number, !isLong
	case partMonth:
		d.month = number
	default:
		d.day = number
	}
	return d.addParts(next)
}

func (d *decoder) decodeWord(word string) error {
	if abbreviation, found := d.Zone.FindAbbreviation(word); found {
		d.abbreviation = abbreviation
		return d.addParts(partZone)
	}
	switch word {
	case "at", "on":
		return nil
	case "t":
		if d.prefix = "t"; !d.isTimeOnly && d.seen&partsDate != partsDate {
			return errSyntax
		}
		return nil
	case "j", "jd", "julian":
		d.prefix = "j"
		return nil
	case "am", "pm":
		d.isPM = word == "pm"
		return d.addParts(partMeridiem)
	case "ad", "bc":
		d.isBC = word == "bc"
		return d.addParts(partEra)
	case "dst":
		return query.NewSQLError(sqlstate.FeatureNotSupported, "the time zone modifier DST is not supported")
	case "allballs":
		return d.addParts(partTime | partZone)
	case "now":
		var date int64
		date, d.clock.microsecond = d.Zone.SplitLocal(d.Now)
		d.setDate(date)
		d.abbreviation.offset = d.Zone.GetOffset(d.Now)
		return d.addParts(partsDate | partTime | partZone)
	}
	if !d.isTimeOnly {
		if added := d.decodeDateWord(word); added != 0 {
			return d.addParts(added)
		}
	}
	var err error
	if d.namedZone, err = LoadZone(word); err != nil {
		return errSyntax
	}
	return d.addParts(partZone)
}

// decodeDateWord returns no parts for a word that it does not know.
func (d *decoder) decodeDateWord(word string) parts {
	switch word {
	case "yesterday", "today", "tomorrow":
		date, _ := d.Zone.SplitLocal(d.Now)
		d.setDate(date + map[string]int64{"yesterday": -1, "tomorrow": 1}[word])
		return partsDate
	case "epoch":
		d.setDate(UnixEpoch / Day)
		return partsDate | partTime | partZone
	case "infinity", "+infinity":
		d.infinity = 1
		return partsDate | partTime | partZone
	case "-infinity":
		d.infinity = -1
		return partsDate | partTime | partZone
	}
	if isWeekday(word) {
		return partWeekday
	}
	month, added := findMonth(word), partMonth
	if month == 0 {
		return 0
	}
	if d.seen&(partMonth|partDay) == partMonth && !d.hasMonthName && d.month >= 1 && d.month <= 31 { // That number was the day.
		d.day, added = d.month, partDay
	}
	d.month, d.hasMonthName = month, true
	return added
}

// newAmbiguityError refuses malformed input that PostgreSQL accepts in some cases.
func newAmbiguityError() error {
	return query.NewSQLError(sqlstate.FeatureNotSupported, "this form of a date, time or interval is not supported")
}
