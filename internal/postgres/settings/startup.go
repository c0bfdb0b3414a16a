package settings

import (
	"cmp"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// Login identifies a session.
type Login struct {
	Database, User string
	// IsLeader is false on a node that presents itself as a hot standby.
	IsLeader func() bool
	// Defaults is query.Description.SessionDefaults.
	Defaults []string
}

// New returns the settings for the parameters of a startup message, without user and database.
func New(login Login, parameters map[string]string) (*Settings, error) {
	s := &Settings{login: login, definitions: defaultDatabaseDefinitions}
	if s.IsPostgres() {
		s.definitions = postgresDefinitions
	}
	s.Current = s.newSnapshot(nil, nil)
	s.initial = s.Current
	for _, setting := range login.Defaults {
		name, value, _ := strings.Cut(setting, "=")
		if err := s.SetValue(strings.ToLower(name), value, false); err != nil {
			return nil, err
		}
	}
	values, err := parseOptions(parameters["options"])
	if err != nil {
		return nil, err
	}
	// JDBC sends the time zone of its JVM unasked, so that zone must not fail the connection. Any other
	// client names a zone only if its user did.
	isJDBC := parameters["DateStyle"] == "ISO"
	for name, value := range parameters {
		switch {
		case name == "TimeZone" && isJDBC && !s.IsPostgres():
			normalized, _ := requireUTC(value)
			if err := s.storeValue(timeZone, cmp.Or(normalized, value), false); err != nil {
				return nil, err
			}
		case name != "options":
			values[name] = value
		}
	}
	for name, value := range values {
		if err := s.SetValue(strings.ToLower(name), value, false); err != nil {
			return nil, err
		}
	}
	s.EndTransaction(true)
	s.initial = s.Current
	return s, nil
}

const escapedSpace = "\x00" // A startup parameter cannot contain NUL.

var optionUnescaper = strings.NewReplacer(`\\`, `\`, `\ `, escapedSpace)

// parseOptions parses "-c name=value --name=value", in which a backslash escapes a space.
func parseOptions(options string) (map[string]string, error) {
	values := map[string]string{}
	for option := range strings.FieldsSeq(optionUnescaper.Replace(options)) {
		if option == "-c" {
			continue
		}
		option = strings.ReplaceAll(option, escapedSpace, " ")
		name, value, found := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(option, "-c"), "--"), "=")
		if !found {
			return nil, query.NewSQLError(sqlstate.SyntaxError, "startup option %q is not of the form -c name=value", option)
		}
		values[strings.ReplaceAll(name, "-", "_")] = value
	}
	return values, nil
}
