package query

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"quorate/internal/platform/codec"
)

// DefaultDatabase is the name of the database that has SQLite's dialect.
const DefaultDatabase = "quorate"

// The values of Settings.SearchPath and Settings.TimeZone unless the client sets others.
const (
	DefaultSearchPath = `"$user", public`
	DefaultTimeZone   = "UTC"
)

// Settings is the state of a client's session that a statement for a PostgreSQL database can read. It is
// immutable, aliases no request, and must come from NewSettings.
type Settings struct {
	Database, User string
	// SearchPath and TimeZone are the values of search_path and timezone. SearchPath is a list of SQL identifiers.
	SearchPath, TimeZone string

	values  map[string]string
	encoded string
	// identity holds the settings that identify a request. It is nil in the result of getIdentity.
	identity *Settings
}

// NewSettings takes the settings that the client has changed, by their names in lower case. It retains values.
func NewSettings(database, user string, values map[string]string) *Settings {
	s := newSettings(database, user, values)
	slot := &sharedSettings[xxh3.HashString(s.encoded)%uint64(len(sharedSettings))]
	if cached := slot.Load(); cached != nil && cached.encoded == s.encoded {
		return cached
	}
	identifying := map[string]string{}
	for name, value := range values {
		if identifiesRequest(name) {
			identifying[name] = value
		}
	}
	s.identity = newSettings(database, "", identifying)
	slot.Store(s)
	return s
}

func newSettings(database, user string, values map[string]string) *Settings {
	encoded := codec.AppendString(codec.AppendString(nil, database), user)
	for _, name := range slices.Sorted(maps.Keys(values)) {
		encoded = codec.AppendString(codec.AppendString(encoded, name), values[name])
	}
	searchPath, found := values["search_path"]
	if !found {
		searchPath = DefaultSearchPath
	}
	return &Settings{
		Database: database, User: user, SearchPath: searchPath, TimeZone: cmp.Or(values["timezone"], DefaultTimeZone),
		values: values, encoded: string(encoded),
	}
}

// identifiesRequest reports whether a setting can change what a write stores. A retry on another connection may
// differ in the others, such as application_name. The resulting hashes are persisted, so the set cannot change.
func identifiesRequest(name string) bool {
	isCustom := strings.Contains(name, ".") && !strings.HasPrefix(name, "quorate.")
	return isCustom || name == "search_path" || name == "timezone" || name == "datestyle" || name == "intervalstyle"
}

func (s *Settings) getIdentity() *Settings { return cmp.Or(s.identity, s) }

// FindValue returns the value of a setting that the client has changed. name is in lower case.
func (s *Settings) FindValue(name string) (value string, found bool) {
	value, found = s.values[name]
	return value, found
}

// sharedSettings is a direct-mapped cache, because the connections of a pool have equal settings. An executor that sees
// the same pointer again derives nothing from it.
var sharedSettings [256]atomic.Pointer[Settings]

func readSettings(reader *codec.Reader) *Settings {
	encoded := reader.ReadBytes()
	slot := &sharedSettings[xxh3.Hash(encoded)%uint64(len(sharedSettings))]
	if cached := slot.Load(); cached != nil && cached.encoded == string(encoded) {
		return cached
	}
	fields, values := codec.NewReader(encoded), map[string]string{}
	database, user := fields.ReadString(), fields.ReadString()
	for fields.Len() > 0 && fields.Err() == nil {
		name := fields.ReadString()
		values[name] = fields.ReadString()
	}
	if err := fields.Err(); err != nil {
		reader.Fail("settings: %v", err)
		return nil
	}
	return NewSettings(database, user, values)
}
