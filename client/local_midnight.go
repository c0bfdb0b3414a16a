package client

import "time"

// appendLocalMidnight appends the UTC time of day of value to timesOfDay if value is a midnight east of UTC.
func appendLocalMidnight(timesOfDay []string, value time.Time) []string {
	year, month, day := value.Date()
	if value.UTC().Day() == day || !value.Equal(time.Date(year, month, day, 0, 0, 0, 0, value.Location())) {
		return timesOfDay
	}
	return append(timesOfDay, value.UTC().Format(time.TimeOnly))
}
