package engine

import (
	"slices"
	"strings"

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

// SwitchSearchPath hides the earlier changes of search_path until restore, which discards the local ones since.
func (h routineHost) SwitchSearchPath(schemaNames []string) (restore func() error, err error) {
	const settingName = "search_path"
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
	quotedNames := make([]string, len(schemaNames))
	for index, name := range schemaNames {
		quotedNames[index] = types.QuoteIdentifier(name)
	}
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
	}, h.replaceSettings(saved.WithValue(settingName, strings.Join(quotedNames, ", ")))
}
