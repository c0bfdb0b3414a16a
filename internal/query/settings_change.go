package query

import "maps"

// WithValue returns a copy of s in which the setting name, in lower case, has value.
func (s *Settings) WithValue(name, value string) *Settings {
	values := map[string]string{}
	maps.Copy(values, s.values)
	values[name] = value
	return NewSettings(s.Database, s.User, values)
}
