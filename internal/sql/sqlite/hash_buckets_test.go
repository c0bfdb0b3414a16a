package sqlite

import (
	"fmt"
	"testing"
)

func TestFullHashTableHasTheBucketCountThatSQLiteExpects(t *testing.T) {
	const tableCount, bucketCountOffset, expectedBucketCount = 400, 8, 128
	conn, _ := openTestConn(t)
	initialCount := conn.CountTables()
	for number := range tableCount {
		if err := conn.Execute(fmt.Sprintf("CREATE TABLE many_%d (a)", number)); err != nil {
			t.Fatal(err)
		}
	}
	if actual := conn.CountTables(); actual < tableCount || actual > initialCount+tableCount+1 {
		t.Errorf("CountTables() = %d after %d more tables than %d", actual, tableCount, initialCount)
	}
	if actual := conn.memory.readInt32(conn.getSchemaAddress() + bucketCountOffset); actual != expectedBucketCount {
		t.Errorf("the hash table of tables has %d buckets, expected %d", actual, expectedBucketCount)
	}
}
