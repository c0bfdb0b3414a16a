package pgwire

import (
	"quorate/internal/protocol/pgwire/datatype"
	"quorate/internal/protocol/pgwire/wire"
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
		if !isNull && run.currentPlan.ParameterTypes[index] == datatype.Timestamptz && !run.parameterFormats.IsBinary(index) && !types.HasUTCOffset(data) {
			use = "a timestamptz parameter without a UTC offset"
		}
	}
	if use == "" {
		return nil
	}
	return sqlstate.NewError(sqlstate.FeatureNotSupported, "%s depends on the time zone, and only UTC is supported: the driver asked for %.64q", use, zone).
		WithHint("To compute in UTC, add options=-c%20timezone=UTC to the JDBC URL, or run SET TIME ZONE 'UTC'.")
}
