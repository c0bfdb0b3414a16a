package engine

import (
	"strings"

	"quorate/internal/postgres/settings"
	"quorate/internal/query"
)

func (h routineHost) ApplySettings() error {
	if h.effects == nil {
		return nil
	}
	current := h.statement.Settings
	for _, change := range h.effects.SettingChanges {
		if strings.Contains(change.Name, ".") { // The readers of such a setting consult the changes.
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
	return h.resolveNames(current)
}

func (h routineHost) GetChangedSetting(name string) string { return h.findSetting(name) }
