package engine

import (
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/ddl"
	"quorate/internal/postgres/settings"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

func (h routineHost) ApplySettings() error {
	if h.effects == nil {
		return nil
	}
	current := h.statement.Settings
	for _, change := range h.effects.SettingChanges {
		if strings.ContainsAny(change.Name, ". ") { // The readers of a custom or internal setting consult the changes.
			continue
		}
		if value, exists := current.FindValue(change.Name); !exists || value != h.findSetting(change.Name) {
			current = current.WithValue(change.Name, h.findSetting(change.Name))
		}
	}
	return h.replaceSettings(current)
}

func (h routineHost) SaveSettings() (restore func() error) {
	saved := h.statement.Settings
	return func() error { return h.replaceSettings(saved) }
}

func (h routineHost) replaceSettings(current *query.Settings) error {
	if current == h.statement.Settings && current == h.formatSource {
		return nil
	}
	statement := *h.statement // The original belongs to the request.
	statement.Settings, h.statement = current, &statement
	h.formatSource, h.environment.Settings = current, settings.GetFormats(current)
	if h.catalog == nil { // A definition has failed.
		return nil
	}
	return h.resolveNames(current)
}

// SwitchSetting hides the earlier changes of the setting until restore, which discards the local ones since.
func (h routineHost) SwitchSetting(settingName, value string) (restore func() error, err error) {
	takeChanges := func() (taken []query.SettingChange) {
		if h.effects != nil {
			h.effects.SettingChanges = slices.DeleteFunc(h.effects.SettingChanges, func(change query.SettingChange) bool {
				if change.Name == settingName {
					taken = append(taken, change)
				}
				return change.Name == settingName
			})
		}
		return taken
	}
	settingName = strings.ToLower(settingName)
	saved, outerChanges := h.statement.Settings, takeChanges()
	return func() error {
		for _, change := range takeChanges() {
			if !change.IsLocal {
				outerChanges = []query.SettingChange{change}
			}
		}
		if outerChanges != nil {
			h.effects.SettingChanges = append(h.effects.SettingChanges, outerChanges...)
		}
		return h.replaceSettings(saved)
	}, h.replaceSettings(saved.WithValue(settingName, value))
}

// runSet implements SET and RESET in a routine as set_config.
func (h routineHost) runSet(statement *ast.VariableSetStmt) error {
	var value query.Value
	if statement.Kind != ast.VariableSetKind_VAR_RESET && statement.Kind != ast.VariableSetKind_VAR_SET_DEFAULT {
		text, err := ddl.GetSettingValue(h.statement.Settings, statement)
		if value = query.NewText(text); err != nil {
			return err
		}
	}
	_, err := h.callSetConfig([]query.Value{query.NewText(statement.Name), value, types.NewBool(statement.IsLocal)})
	return err
}
