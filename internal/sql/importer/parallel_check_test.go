package importer

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/sql/sqlite"
	"quorate/internal/storage/pagestore"
)

// fillerSQL makes a file large enough for checkInParallel. Its pages are the first ones.
const fillerSQL = "CREATE TABLE filler (content); INSERT INTO filler VALUES (zeroblob(4200000))"

// checkBothWays returns the errors of the parallel and of the serial integrity check of content.
func checkBothWays(t *testing.T, content []byte) (parallelErr, serialErr error) {
	job := &importJob{directory: t.TempDir(), poll: continueImport, connectionCount: 1}
	job.file = sqlite.NewTemporaryFile(job.directory)
	defer job.file.Reset()
	_, err := job.file.WriteAt(content, 0)
	require.NoError(t, err)
	require.NoError(t, job.useDatabase(job.file, func(conn *sqlite.Conn) error {
		_, parallelErr = job.checkInParallel(conn)
		serialErr = checkIntegrity(conn)
		return nil
	}))
	return parallelErr, serialErr
}

func TestParallelCheckAgreesWithIntegrityCheck(t *testing.T) {
	file := buildSampleFile(t, fillerSQL+`;
		CREATE TABLE "12" (name TEXT PRIMARY KEY, size INTEGER NOT NULL) WITHOUT ROWID;
		INSERT INTO "12" VALUES ('a', 1), ('b', 2), ('c', 3);
		CREATE TABLE "it's" (a UNIQUE, b); CREATE INDEX partial ON "it's" (b) WHERE b > 1;
		INSERT INTO "it's" VALUES (1, 1), (2, 2), (3, 3)`)
	parallelErr, serialErr := checkBothWays(t, file)
	require.NoError(t, parallelErr)
	require.NoError(t, serialErr)
	// Each table's few cells are at the end of its page.
	const fillerPageCount, cellBytes = 1029, 16
	random, damagedCount := rand.New(rand.NewPCG(1, 1)), 0
	for pageEnd := len(file); pageEnd > fillerPageCount*pagestore.PageSize; pageEnd -= pagestore.PageSize {
		for range 4 {
			offset, damaged := pageEnd-1-random.IntN(cellBytes), bytes.Clone(file)
			damaged[offset] ^= 1 << random.IntN(7)
			parallelErr, serialErr := checkBothWays(t, damaged)
			if serialErr == nil {
				continue
			}
			if damagedCount++; parallelErr == nil {
				t.Errorf("the parallel check accepted a flipped bit at offset %d, which the serial one reports as: %v", offset, serialErr)
			}
		}
	}
	if damagedCount < 20 {
		t.Fatalf("%d flipped bits were damage, expected at least 20", damagedCount)
	}
}

func TestLargeFileGetsItsWarningsAndErrors(t *testing.T) {
	file := buildSampleFile(t, fillerSQL+"; CREATE TABLE amounts (cents INTEGER); INSERT INTO amounts VALUES ('many')")
	imported, err := Import(bytes.NewReader(file), t.TempDir(), continueImport)
	require.NoError(t, err)
	defer imported.Reset()
	if len(imported.Warnings) != 1 || !strings.Contains(imported.Warnings[0], `"amounts"."cents"`) {
		t.Fatalf("warnings = %q, expected one about amounts.cents", imported.Warnings)
	}
	_, err = Import(bytes.NewReader(bytes.Replace(file, []byte("west"), []byte("east"), 1)), t.TempDir(), continueImport)
	if err == nil || !strings.Contains(err.Error(), "integrity check") {
		t.Fatalf("error = %v, expected one about the integrity check", err)
	}
}
