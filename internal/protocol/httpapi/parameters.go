package httpapi

import (
	"cmp"
	"context"
	"strconv"
	"strings"
	"time"

	"github.com/valyala/fasthttp"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
)

// urlParameters are the flags and durations of a query string.
type urlParameters struct {
	transaction, queue, redirect, batched, split   bool
	timings, pretty, associative, blobArray        bool
	qualifyColumns, raftIndex, exact               bool
	omitsErrorV1, omitsErrorV2                     bool
	overwrite, compress, nonVoters, noLeader, sync bool
	healthy                                        bool
	timeout, statementTimeout, lease               time.Duration
	// blockingTimeout is query.Request.BlockingTimeout.
	blockingTimeout time.Duration
	// database is empty for query.DefaultDatabase. Only a PostgreSQL database has the two settings.
	database, searchPath, timeZone string
	// unknownKey is a parameter that may be a misspelling of transaction, or "".
	unknownKey string
}

func (p *urlParameters) parse(arguments *fasthttp.Args) error {
	*p = urlParameters{}
	for key, value := range arguments.All() {
		if expected := p.setParameter(codec.AliasString(key), codec.AliasString(value)); expected != "" {
			return query.NewError(query.ClassInvalid, "the URL parameter %s is %.100q, expected %s", string(key), string(value), expected)
		}
	}
	return nil
}

// setParameter returns a description of the valid values if value is invalid.
func (p *urlParameters) setParameter(key, value string) (expected string) {
	switch key {
	case "timeout":
		return parseDuration(value, &p.timeout)
	case "db_timeout":
		return parseDuration(value, &p.statementTimeout)
	case "lease":
		return parseDuration(value, &p.lease)
	case "blocking_timeout":
		expected = parseDuration(value, &p.blockingTimeout)
		p.blockingTimeout = cmp.Or(p.blockingTimeout, query.NoTimeout)
		return expected
	case "database":
		p.database = strings.Clone(value)
		return ""
	case "search_path":
		p.searchPath = strings.Clone(value)
		return ""
	case "timezone":
		p.timeZone = strings.Clone(value)
		return ""
	case "q", "level", "freshness", "freshness_strict", "linearizable_timeout", "wait", "retries", "norwrandom", "norwtime", "noparse":
		return "" // q is read with the body. rqlite clients send the others, which do not apply.
	case "errors":
		if p.omitsErrorV1, p.omitsErrorV2 = value == "v2", value == "v1"; p.omitsErrorV1 == p.omitsErrorV2 {
			return "v1 or v2"
		}
		return ""
	}
	flag := p.findFlag(key)
	if flag == nil {
		p.unknownKey = strings.Clone(key)
		return ""
	}
	if value == "" {
		value = "true"
	}
	isSet, err := strconv.ParseBool(value)
	if err != nil {
		return "true, false or no value"
	}
	*flag = *flag || isSet // atomic=false must not undo transaction.
	return ""
}

func (p *urlParameters) findFlag(key string) *bool {
	switch key {
	case "transaction", "atomic":
		return &p.transaction
	case "batched":
		return &p.batched
	case "split":
		return &p.split
	case "queue":
		return &p.queue
	case "redirect":
		return &p.redirect
	case "timings":
		return &p.timings
	case "pretty":
		return &p.pretty
	case "associative":
		return &p.associative
	case "blob_array":
		return &p.blobArray
	case "qualify_columns":
		return &p.qualifyColumns
	case "raft_index":
		return &p.raftIndex
	case "exact":
		return &p.exact
	case "overwrite":
		return &p.overwrite
	case "compress":
		return &p.compress
	case "nonvoters":
		return &p.nonVoters
	case "noleader":
		return &p.noLeader
	case "healthy":
		return &p.healthy
	case "sync":
		return &p.sync
	default:
		return nil
	}
}

func parseDuration(text string, duration *time.Duration) (expected string) {
	parsed, err := time.ParseDuration(text)
	if err != nil || parsed < 0 {
		return "a duration such as 750ms or 2m"
	}
	*duration = parsed
	return ""
}

// applyTimeout creates no context or timer unless the request names a timeout.
func (p *urlParameters) applyTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if p.timeout == 0 {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, p.timeout)
}
