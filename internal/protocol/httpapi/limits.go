package httpapi

import (
	"time"

	"quorate/internal/query"
)

// DefaultMaxConnections is the default of Options.MaxConnections.
const DefaultMaxConnections = 16_384

// The limits that docs/http-api.md states.
const (
	maxHeaderBytes    = 1 << 20 // The request line and all headers.
	maxBodyBytes      = query.MaxRequestBytes
	maxDocumentBytes  = 8 << 10 // The body of an administration request.
	maxStatementCount = 250_000
	maxValueCount     = 2_000_000
	// A request reserves its memory beyond unbudgetedBytes, which the connection limit bounds.
	unbudgetedBytes = 16 << 10
	// bodyCopyCount allows for a body and the encoding that is hashed or forwarded.
	bodyCopyCount = 2
	// maxLargeHeadersBytes limits the headers in flight that exceed unbudgetedBytes. It is a separate
	// budget because a header precedes authentication.
	maxLargeHeadersBytes = 16 << 20

	// readTimeout is how long a client may send nothing, and how long a buffered body may take.
	readTimeout = 2 * time.Minute
	// writeTimeout is how long a client may take to accept chunkBytes of a response.
	writeTimeout = time.Minute
	// chunkBytes is the size from which a response is streamed.
	chunkBytes = 256 << 10
)
