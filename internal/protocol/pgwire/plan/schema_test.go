package plan

import (
	"errors"
	"testing"

	"quorate/internal/query"
)

// changingDatabase has no definitions, and changes its schema version before each description.
type changingDatabase struct{ version uint64 }

func (d *changingDatabase) Describe(string) (*query.Description, error) {
	d.version++
	return &query.Description{Columns: []query.Column{{Name: "added"}}, SchemaVersion: d.version}, nil
}

func (d *changingDatabase) Query(_ query.Statement, schemaVersion uint64, results query.ResultWriter) error {
	if schemaVersion != d.version {
		return query.ErrSchemaChanged
	}
	results.(*query.Collector).Results = make([]query.Result, 1)
	return nil
}

func TestSchemaCachesNoColumnsOfALaterVersion(t *testing.T) {
	schema := &Schema{Version: 1}
	_, _, err := schema.loadRelation(&changingDatabase{version: 1}, "t")
	if cached := schema.relations.getEntry("t"); !errors.Is(err, query.ErrSchemaChanged) || cached != nil {
		t.Errorf("error %v and cached relation %p, expected %v and none", err, cached, query.ErrSchemaChanged)
	}
}
