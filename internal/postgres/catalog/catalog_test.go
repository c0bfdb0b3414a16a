package catalog

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
)

type storedTable map[RowKey]Row

func (s storedTable) applyEditor(t *testing.T, editor *Editor) {
	t.Helper()
	rows, err := editor.Finish()
	if err != nil {
		t.Fatal(err)
	}
	for _, row := range rows {
		if s[row.RowKey] = row; row.Kind == "" {
			delete(s, row.RowKey)
		}
	}
}

func (s storedTable) decodeCatalog(previous *Catalog) (*Catalog, error) {
	decoder := Decoder{Previous: previous}
	for _, row := range slices.SortedFunc(maps.Values(s), func(left, right Row) int {
		return cmp.Or(cmp.Compare(left.Database, right.Database), cmp.Compare(left.OID, right.OID))
	}) {
		if err := decoder.AddRow(&row); err != nil {
			return nil, err
		}
	}
	return decoder.Result, nil
}

func createSampleCatalog() (editor *Editor, table, index *Relation) {
	editor = Empty.Edit()
	database := editor.CreateDatabase("shop")
	table = &Relation{Header: Header{OID: database.AllocateOID(), Name: "orders", Schema: PublicSchemaOID}, Kind: KindTable}
	table.Storage, table.Columns = editor.AllocateStorage(), []Column{{Number: 1, Name: "id", Type: 23, Modifier: NoModifier}}
	index = &Relation{Header: Header{OID: database.AllocateOID(), Name: "orders_id_idx", Schema: PublicSchemaOID}, Kind: KindIndex}
	index.Index = &Index{Table: table.OID, Method: "btree", Keys: []IndexKey{{Column: 1}}}
	editor.PutObject(database.OID, table)
	editor.PutObject(database.OID, index)
	return editor, table, index
}

func TestEditorLeavesThePreviousCatalogUnchanged(t *testing.T) {
	first, table, index := createSampleCatalog()
	before := first.FindDatabase("shop")
	second := first.Edit()
	second.DeleteObject(before.OID, index.OID)
	renamed := table.Clone()
	renamed.Name = "sales"
	second.PutObject(before.OID, renamed)

	path := []string{"missing", "public"}
	if scope := (Scope{Database: before}).NewScope(path); scope.ResolveRelation("", "orders") != table || len(scope.ListIndexes(table.OID)) != 1 {
		t.Error("the previous catalog lost the table or its index")
	}
	after := (Scope{Database: second.FindDatabase("shop")}).NewScope(path)
	if after.ResolveRelation("", "orders") != nil || after.ResolveRelation("public", "sales") != renamed || len(after.ListIndexes(table.OID)) != 0 {
		t.Error("the next catalog lacks the rename or the deletion")
	}
}

func TestStoredRowsDecodeToTheEditedCatalog(t *testing.T) {
	stored := storedTable{}
	first, table, _ := createSampleCatalog()
	stored.applyEditor(t, first)
	second := first.Edit()
	renamed := table.Clone()
	renamed.Name = "sales"
	second.PutObject(first.FindDatabase("shop").OID, renamed)
	second.DropDatabase(second.CreateDatabase("dropped").OID)
	stored.applyEditor(t, second)

	for _, previous := range []*Catalog{Empty, first.Catalog, second.Catalog} {
		if actual, err := stored.decodeCatalog(previous); err != nil || !reflect.DeepEqual(actual, second.Catalog) {
			t.Errorf("after version %d: catalog = %+v, error %v, expected %+v", previous.Version, actual, err, second.Catalog)
		}
	}
}

func TestDecoderRefusesALaterFormat(t *testing.T) {
	stored := storedTable{{}: {Kind: rowCatalog, Definition: []byte(`{"format_version": 2}`)}}
	if _, err := stored.decodeCatalog(Empty); err == nil || !strings.Contains(err.Error(), "format version 2") {
		t.Errorf("error = %v, expected a refusal of format version 2", err)
	}
}
