package ddl

import (
	"slices"
	"strings"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/datetime"
	"quorate/internal/postgres/types"
	"quorate/internal/sql/sqlstate"
)

func isRetentionOption(name string) bool {
	return slices.Contains([]string{catalog.RetentionColumnOption, catalog.RetentionPeriodOption, catalog.RetentionUnitOption}, name)
}

func hasRetentionPrefix(option string) bool {
	return strings.HasPrefix(option, catalog.RetentionPrefix)
}

// updateRetentions follows the statement. A retention follows its column to a new name, and ends with it.
func updateRetentions(c *change) {
	for _, oid := range c.listChangedOIDs() {
		table := c.getRelation(oid)
		if table == nil || !slices.ContainsFunc(table.Options, hasRetentionPrefix) {
			continue
		}
		name := table.GetRetention().Column
		if former := c.before.FindRelationByOID(oid); former != nil && name != "" && former.GetRetention().Column == name {
			table = followRetentionColumn(c, table, table.GetColumn(former.FindColumn(name).Number))
		}
		if slices.ContainsFunc(table.Options, hasRetentionPrefix) {
			checkRetention(c, table)
		}
	}
}

func followRetentionColumn(c *change, table *catalog.Relation, column *catalog.Column) *catalog.Relation {
	formerOption := catalog.RetentionColumnOption + "=" + table.GetRetention().Column
	switch {
	case column.IsDropped:
		c.addNotice("00000", `the rows of table "%s" no longer expire, because its retention column was dropped`, table.Name)
		return c.editRelation(table.OID, func(table *catalog.Relation) {
			table.Options = slices.DeleteFunc(slices.Clone(table.Options), hasRetentionPrefix)
		})
	case column.Name != table.GetRetention().Column:
		return c.editRelation(table.OID, func(table *catalog.Relation) {
			table.Options = slices.Clone(table.Options)
			table.Options[slices.Index(table.Options, formerOption)] = catalog.RetentionColumnOption + "=" + column.Name
		})
	}
	return table
}

func checkRetention(c *change, table *catalog.Relation) {
	retention := table.GetRetention()
	switch {
	case table.Kind != catalog.KindTable || c.Scope.IsTemporary(table):
		fail(sqlstate.InvalidParameterValue, `"%s" cannot have a retention, because it is not a permanent table`, table.Name)
	case retention.Column == "" || retention.Period == "":
		fail(sqlstate.InvalidParameterValue, `the retention of table "%s" needs both of the parameters %s and %s`,
			table.Name, catalog.RetentionColumnOption, catalog.RetentionPeriodOption)
	case strings.Trim(retention.Period, "0123456789.+ ") == "" && strings.Trim(retention.Period, "0") != "":
		fail(sqlstate.InvalidParameterValue, `%s = %s needs a unit, as in '90 days'`, catalog.RetentionPeriodOption, retention.Period)
	}
	period := datetime.DecodeInterval(checkResult(types.Interval.ParseText(&types.Context{}, []byte(retention.Period))).Bytes())
	if !period.IsFinite() || period.Sign() < 0 {
		fail(sqlstate.InvalidParameterValue, `%s is "%s", but must be finite and not negative`, catalog.RetentionPeriodOption, retention.Period)
	}
	columnType := c.Scope.GetType(resolveColumn(table, retention.Column).Type).GetBase()
	_, hasUnit := catalog.RetentionUnits[retention.Unit]
	switch columnType {
	case types.Timestamptz, types.Timestamp, types.Date:
		if retention.Unit != "" {
			fail(sqlstate.InvalidParameterValue, `%s applies only to an integer column, and "%s" is none`, catalog.RetentionUnitOption, retention.Column)
		}
	case types.Int4, types.Int8:
		if !hasUnit {
			fail(sqlstate.InvalidParameterValue, `the integer column "%s" needs %s = seconds, milliseconds or microseconds`, retention.Column, catalog.RetentionUnitOption)
		}
	default:
		fail(sqlstate.DatatypeMismatch, `the retention column "%s" must be a timestamp, a date or an integer`, retention.Column)
	}
}
