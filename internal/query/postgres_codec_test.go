package query

import (
	"bytes"
	"encoding/hex"
	"errors"
	"reflect"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/platform/codec"
)

func newPostgresStatement(database string, values map[string]string) Statement {
	return Statement{
		SQL: "SELECT $1, lastval()", Parameters: []Value{NewText("7")}, Settings: NewSettings(database, "clerk", values),
		ParameterTypes: []uint32{20}, SessionID: 1 << 40, Sequences: []SequenceValue{{SequenceOID: 16384, Value: -3}},
		Analysis: Analysis{IsKnown: true, Verb: VerbSelect, MayWrite: true}, TransactionTime: 1 << 50, StatementTime: 1 << 51, ColumnSignature: ComputeColumnSignature(typedColumns),
	}
}

var typedColumns = []Column{{Name: "state", TypeOID: 16400, TypeModifier: -1, ValueTypeOID: 25, TableOID: 16390, AttributeNumber: 2}}

func TestPostgresRequestSurvivesEncodingAndReuse(t *testing.T) {
	expected := Request{Statements: []Statement{newPostgresStatement("billing", map[string]string{"timezone": "Europe/Berlin", "app.tenant": "4"})}}
	var actual Request
	if err := DecodeRequest(AppendRequest(nil, &expected), &actual); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("decoded %+v with error %v, expected %+v", actual, err, expected)
	}
	require.NoError(t, DecodeRequest(AppendRequest(nil, &sampleRequest), &actual))
	if reused := actual.Statements[0]; reused.IsPostgres() || len(reused.ParameterTypes) > 0 || reused.SessionID != 0 || reused.Sequences != nil {
		t.Fatalf("statement %+v keeps fields of the previous request", reused)
	}
}

func TestStatementOfDefaultDatabaseKeepsItsEncoding(t *testing.T) {
	const expected = "0853454c454354203101010205000001040000" // SQL, one parameter, options, no names.
	statement := Statement{SQL: "SELECT 1", Parameters: []Value{NewInteger(1)}, HasCounters: true, Counters: Counters{LastInsertID: 2}}
	if actual := hex.EncodeToString(AppendStatement(nil, &statement)); actual != expected {
		t.Fatalf("encoding = %s, expected %s", actual, expected)
	}
}

func TestIdentityCoversOnlySettingsThatAffectData(t *testing.T) {
	encodeIdentity := func(statement Statement) []byte {
		return AppendRequest(nil, &Request{Statements: RemoveTranslations([]Statement{statement})})
	}
	original := encodeIdentity(newPostgresStatement("billing", nil))
	retry := newPostgresStatement("billing", map[string]string{"application_name": "worker-2", "quorate.batched": "off"})
	retry.SessionID, retry.Sequences = 9, nil
	retry.TransactionTime, retry.StatementTime, retry.ColumnSignature = 0, 0, 0
	if !bytes.Equal(encodeIdentity(retry), original) {
		t.Error("a retry on another connection has another identity")
	}
	for _, other := range []Statement{
		newPostgresStatement("archive", nil),
		newPostgresStatement("billing", map[string]string{"search_path": "tenant"}),
		newPostgresStatement("billing", map[string]string{"timezone": "Asia/Tokyo"}),
		newPostgresStatement("billing", map[string]string{"app.tenant": "4"}),
		{SQL: retry.SQL, Parameters: retry.Parameters},
	} {
		if bytes.Equal(encodeIdentity(other), original) {
			t.Errorf("settings %+v do not change the identity", other.Settings)
		}
	}
}

func TestReplayRepeatsPostgresResults(t *testing.T) {
	effects := &Effects{
		Notices:        []Notice{{Severity: "NOTICE", Code: "00000", Message: "skipping", Detail: "detail", Hint: "hint"}},
		SettingChanges: []SettingChange{{Name: "search_path", IsLocal: true}},
		Sequences:      []SequenceValue{{SequenceOID: 16384, Value: 9}},
	}
	var recorder Recorder
	var expected, actual Collector
	for _, results := range []ResultWriter{&recorder, &expected} {
		require.NoError(t, errors.Join(
			results.BeginRows(typedColumns), results.EndStatement(Outcome{Tag: "INSERT", RowsAffected: 1, Effects: effects}),
			results.EndStatement(Outcome{}), results.EndStatement(Outcome{Tag: "CREATE TABLE"})))
	}
	if err := Replay(recorder.Buffer, &actual); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("replayed %+v with error %v, expected %+v", actual, err, expected)
	}
}

func TestPostgresDescriptionSurvivesEncoding(t *testing.T) {
	expected := &Description{Columns: typedColumns, SchemaVersion: 4, ParameterTypes: []uint32{23, 25}, ReturnsRows: true}
	reader := codec.NewReader(AppendDescription(nil, expected))
	if actual := ReadDescription(&reader); reader.Finish() != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("decoded %+v with error %v, expected %+v", actual, reader.Err(), expected)
	}
}
