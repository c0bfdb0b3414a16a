package translate

import (
	"regexp"
	"slices"
	"strings"

	"quorate/internal/sql/syntax"
)

// GORM and Knex rebuild a table from its definition, and their parsers do not know comments. They receive the
// marker comments as a constraint, which becomes the comments again in their CREATE TABLE statement.

// float4ConstraintSuffix says that each column with isFloat4Column has float4Marker.
const float4ConstraintSuffix = " float4"

// markerConstraintPattern allows the quotes and spaces that Knex adds.
var markerConstraintPattern = regexp.MustCompile("^\\s*,\\s*CONSTRAINT [`\"]?(" + typedMarker + "|" + untypedMarker + ")[`\"]? " +
	`CHECK \(\s*'comment(` + float4ConstraintSuffix + `)?' IS NOT NULL\s*\)`)

// conditionMarkers can precede the condition of a check or partial index.
var conditionMarkers = [...]string{timeZoneMarker, anyTimeZoneMarker}

// formatMarkerOperand returns the SQL that replaces an element of conditionMarkers. It does not change the condition's result.
func formatMarkerOperand(marker string) string {
	return "'comment " + strings.Trim(marker, "/* ") + "' IS NULL OR"
}

func convertConditionMarkers(definition string) string {
	tokens := syntax.Tokenize(definition)
	for index := len(tokens) - 1; index >= 2; index-- {
		if !tokens[index-1].Is("WHERE") && !tokens[index-2].Is("CHECK") {
			continue
		}
		offset := tokens[index].Offset
		for _, marker := range conditionMarkers {
			if before, found := strings.CutSuffix(definition[:offset], marker); found {
				definition = before + formatMarkerOperand(marker) + " " + definition[offset:]
				break
			}
		}
	}
	return definition
}

func restoreConditionMarkers(sql string) string {
	for _, marker := range conditionMarkers {
		operand := formatMarkerOperand(marker)
		sql = strings.NewReplacer(operand+" ", marker, operand+"(", marker+"(").Replace(sql) // Knex removes a space before "(".
	}
	return sql
}

// parseTableDefinition returns nil unless definition is a CREATE TABLE statement with columns.
func parseTableDefinition(definition string) *syntax.CreateTable {
	tree, _ := syntax.SQLite.Parse(definition)
	if table, isTable := tree.(*syntax.CreateTable); isTable && len(table.Columns) > 0 {
		return table
	}
	return nil
}

func isFloat4Column(column *syntax.ColumnDefinition, definition string) bool {
	typeName := column.Type.GetText(definition)
	return isRealName(typeName) && !strings.EqualFold(typeName, "real")
}

// ConvertMarkersToConstraint returns definition without conditionMarkers, and without its other marker comments
// if it is a table with a typing comment.
func ConvertMarkersToConstraint(definition string) string {
	definition = convertConditionMarkers(definition)
	table := parseTableDefinition(definition)
	if table == nil {
		return definition
	}
	hasOnlyMarkedFloat4 := !slices.ContainsFunc(table.Columns, func(column *syntax.ColumnDefinition) bool {
		return isFloat4Column(column, definition) != hasFloat4Marker(column, definition)
	})
	var text strings.Builder
	marker, suffix, copiedEnd, columnsEnd := "", "", 0, 0
	for _, token := range syntax.Tokenize(definition) {
		separator := definition[copiedEnd:token.Offset]
		for _, candidate := range [...]string{typedMarker, untypedMarker} {
			if before, after, found := strings.Cut(separator, formatMarkerComment(candidate)); found {
				marker, separator = candidate, before+" "+after
			}
		}
		if before, found := strings.CutSuffix(separator, float4Marker); found && hasOnlyMarkedFloat4 {
			suffix, separator = float4ConstraintSuffix, strings.TrimSuffix(before, " ")+" "
		}
		text.WriteString(separator + definition[token.Offset:token.EndOffset()])
		if copiedEnd = token.EndOffset(); copiedEnd <= table.Columns[len(table.Columns)-1].End {
			columnsEnd = text.Len()
		}
	}
	if marker == "" {
		return definition
	}
	return text.String()[:columnsEnd] + ", CONSTRAINT " + marker + " CHECK ('comment" + suffix + "' IS NOT NULL)" +
		text.String()[columnsEnd:] + definition[copiedEnd:]
}

// RestoreMarkerComments is the inverse of ConvertMarkersToConstraint for sql, one statement.
func RestoreMarkerComments(sql string) string {
	if !strings.Contains(sql, "'comment") {
		return sql
	}
	if sql = restoreConditionMarkers(sql); !NamesTypingMarker(sql) {
		return sql
	}
	definition, _ := syntax.CutStatement(sql)
	table := parseTableDefinition(definition)
	if table == nil {
		return sql
	}
	columnsEnd := table.Columns[len(table.Columns)-1].End
	match := markerConstraintPattern.FindStringSubmatch(sql[columnsEnd:])
	if match == nil {
		return sql
	}
	copiedEnd := table.Columns[0].Start
	var text strings.Builder
	text.WriteString(sql[:copiedEnd] + formatMarkerComment(match[1]) + " ")
	for _, column := range table.Columns {
		if match[2] != "" && isFloat4Column(column, sql) {
			text.WriteString(sql[copiedEnd:column.Type.Start] + float4Marker)
			copiedEnd = column.Type.Start
		}
	}
	return text.String() + sql[copiedEnd:columnsEnd] + sql[columnsEnd+len(match[0]):]
}
