package hrana

import (
	"bytes"
	"time"
)

// The limits that docs/libsql.md states.
const (
	// maxElementCount limits the pipeline requests of one body, and likewise its statements.
	maxElementCount   = 250_000
	maxValueCount     = 2_000_000
	maxConditionCount = 4 * maxElementCount
	maxConditionDepth = 32

	streamIdleTimeout = time.Minute

	maxStreamStoredSQLBytes = 8 << 20
	maxNodeStoredSQLBytes   = 64 << 20
	// storedSQLOverheadBytes is charged for each stored text, so the budget also bounds the streams.
	storedSQLOverheadBytes = 512

	// chunkBytes is the size from which a response is streamed.
	chunkBytes = 256 << 10
	// maxBufferedResponseBytes limits a relayed response, which cannot be streamed.
	maxBufferedResponseBytes = 64 << 20
	// maxErrorMessageBytes limits a message, which can quote a stored SQL text once for each step.
	maxErrorMessageBytes = 1 << 10
)

// EstimateDecodedBytes returns the memory that Serve may need for body, beside body itself.
func EstimateDecodedBytes(body []byte) int {
	const bytesPerObject = 96 // Half a step, a request, a condition, or a value with its name.
	objectCount := min(bytes.Count(body, []byte("{")), 3*maxElementCount+maxValueCount)
	return len(body) + objectCount*bytesPerObject
}
