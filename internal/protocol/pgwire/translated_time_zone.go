package pgwire

import (
	"time"
	_ "time/tzdata" // A container may have no time zone database.

	"quorate/internal/protocol/pgwire/datatype"
	"quorate/internal/protocol/pgwire/wire"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/types"
)

// checkTimeZone refuses run if its result in the time zone of the client could differ from that in UTC.
func (run *execution) checkTimeZone() error {
	zone, use := run.settings.ClientTimeZone, run.currentPlan.TimeZoneUse
	if zone == "" {
		return nil
	}
	fields := wire.NewFields(run.parameterData)
	for index := range run.ParameterCount {
		data, isNull := fields.ReadParameter()
		parameter := &run.currentPlan.Parameters[index]
		needsOffset := parameter.IsZonedText ||
			run.currentPlan.ParameterTypes[index] == datatype.Timestamptz && !run.parameterFormats.IsBinary(index) && !parameter.IsLocalTime
		if !isNull && needsOffset && !types.HasUTCOffset(data) {
			use = "a timestamptz parameter without a UTC offset"
		}
	}
	if use == "" {
		return nil
	}
	return newTimeZoneError(use, zone)
}

// convertToLocalTime returns the date and time of value, a timestamptz, in the named zone. "" stands for UTC.
func convertToLocalTime(value query.Value, zone string) (query.Value, error) {
	if zone == "" {
		return value, nil
	}
	location, err := time.LoadLocation(zone)
	if err != nil || location == time.Local {
		return value, newTimeZoneError("the conversion of timestamptz to date", zone)
	}
	instant, err := types.Timestamptz.ReadTime(value)
	if err != nil {
		return value, err
	}
	_, offsetSeconds := instant.In(location).Zone()
	return types.Timestamp.NewTime(instant.Add(time.Duration(offsetSeconds) * time.Second))
}

func newTimeZoneError(use, zone string) error {
	return sqlstate.NewError(sqlstate.FeatureNotSupported, "%s depends on the time zone, and only UTC is supported: the driver asked for %.64q", use, zone).
		WithHint("To compute in UTC, add options=-c%20timezone=UTC to the JDBC URL, or run SET TIME ZONE 'UTC'.")
}
