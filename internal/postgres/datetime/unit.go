package datetime

import "strings"

// Unit is a unit of an interval, or a field that extract returns.
type Unit uint8

// The units. Those up to UnitMillennium are durations, in ascending order.
const (
	UnitNone Unit = iota
	UnitMicrosecond
	UnitMillisecond
	UnitSecond
	UnitMinute
	UnitHour
	UnitDay
	UnitWeek
	UnitMonth
	UnitQuarter
	UnitYear
	UnitDecade
	UnitCentury
	UnitMillennium
	UnitTimezone
	UnitTimezoneHour
	UnitTimezoneMinute
	// date_trunc does not know the following.
	UnitEpoch
	UnitDayOfWeek
	UnitISODayOfWeek
	UnitDayOfYear
	UnitISOYear
	UnitJulian
)

// maxUnitBytes is the prefix of a unit's name that PostgreSQL compares.
const maxUnitBytes = 10

var unitsByName = func() map[string]Unit {
	units := map[string]Unit{}
	for unit, names := range [...]string{
		UnitMicrosecond: "us usec usecs usecond useconds microsecond", UnitMillisecond: "ms msec msecs msecond mseconds millisecond",
		UnitSecond: "s sec secs second seconds", UnitMinute: "m min mins minute minutes", UnitHour: "h hr hrs hour hours",
		UnitDay: "d day days", UnitWeek: "w week weeks", UnitMonth: "mon mons month months", UnitQuarter: "qtr quarter",
		UnitYear: "y yr yrs year years", UnitDecade: "dec decs decade decades", UnitCentury: "c cent century centuries",
		UnitMillennium: "mil mils millennia millennium", UnitTimezone: "timezone", UnitTimezoneHour: "timezone_hour",
		UnitTimezoneMinute: "timezone_minute", UnitEpoch: "epoch", UnitDayOfWeek: "dow", UnitISODayOfWeek: "isodow",
		UnitDayOfYear: "doy", UnitISOYear: "isoyear", UnitJulian: "j jd julian",
	} {
		for name := range strings.FieldsSeq(names) {
			units[name[:min(len(name), maxUnitBytes)]] = Unit(unit)
		}
	}
	return units
}()

// FindUnit returns the unit with name, in any case, or UnitNone.
func FindUnit(name string) Unit {
	name = name[:min(len(name), maxUnitBytes)]
	if unit, found := unitsByName[name]; found {
		return unit
	}
	return unitsByName[strings.ToLower(name)]
}

// GetLength returns the duration of a unit up to UnitMillennium.
func (u Unit) GetLength() Interval {
	return [...]Interval{
		UnitMicrosecond: {0, 0, 1}, UnitMillisecond: {0, 0, 1000}, UnitSecond: {0, 0, Second}, UnitMinute: {0, 0, Minute}, UnitHour: {0, 0, Hour},
		UnitDay: {0, 1, 0}, UnitWeek: {0, 7, 0}, UnitMonth: {1, 0, 0}, UnitQuarter: {3, 0, 0}, UnitYear: {12, 0, 0}, UnitDecade: {120, 0, 0},
		UnitCentury: {1200, 0, 0}, UnitMillennium: {12000, 0, 0},
	}[u]
}
