package job

import "testing"

func TestRecordWithABacklogFailsTheStatementUnderAnEarlierBuild(t *testing.T) {
	for _, hasUntrackedRows := range []bool{false, true} {
		record := moveRecord{table: "t", hasTable: true, hasUntrackedRows: hasUntrackedRows}
		earlierLength := len(record.encode())
		record.hasBacklog = true
		if actual, isValid := decodeMoveRecord(record.encode()); !isValid || !actual.hasBacklog || actual.hasUntrackedRows != hasUntrackedRows {
			t.Errorf("decoded %+v, expected %+v", actual, record)
		}
		if actual, isValid := decodeMoveRecord(record.encode()[:earlierLength]); !isValid || !actual.hasUntrackedRows {
			t.Errorf("the fields of an earlier build are %+v, expected hasUntrackedRows", actual)
		}
	}
}
