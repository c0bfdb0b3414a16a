package client

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"
)

// router chooses the node that receives the next attempt.
type router struct {
	// checkReadiness is called for a suspect endpoint that a request could have used. It must not block.
	checkReadiness func(*endpoint)
	listed         []*endpoint // Options.URLs. Immutable.

	mutex          sync.Mutex
	endpointsByURL map[string]*endpoint
	// candidates holds listed, followed by the other voters that discovery has found.
	candidates []*endpoint
	// preferred receives every call but spread reads: the leader, or a candidate until a node names one.
	preferred *endpoint
	// namedLeader is the leader of the last valid hint, or nil. It keeps its state even if it is no candidate.
	namedLeader *endpoint
	// The indexes in candidates of the last failover and of the last spread read.
	failoverIndex, readIndex int
}

func newRouter(nodeURLs []string, checkReadiness func(*endpoint)) *router {
	r := &router{checkReadiness: checkReadiness, endpointsByURL: make(map[string]*endpoint), readIndex: rand.IntN(len(nodeURLs))}
	for _, nodeURL := range nodeURLs {
		if r.endpointsByURL[nodeURL] == nil {
			r.endpointsByURL[nodeURL] = &endpoint{url: nodeURL, isListed: true}
			r.listed = append(r.listed, r.endpointsByURL[nodeURL])
		}
	}
	r.candidates, r.preferred = r.listed, r.listed[0]
	return r
}

func (r *router) chooseEndpoint(isSpread bool) *endpoint {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !isSpread {
		return r.preferred
	}
	limit, found := r.computeSlowLimitLocked()
	for { // The fastest candidate ends the loop.
		r.readIndex = r.findNextCandidateLocked(r.readIndex)
		next := r.candidates[r.readIndex]
		isSlow := found && (next.isAvoided() || time.Duration(next.typicalResponseTime.Load()) > limit)
		if next.skippedTurnCount++; !isSlow || next.skippedTurnCount >= slowTurnCount {
			next.skippedTurnCount = 0
			return next
		}
	}
}

// computeSlowLimitLocked returns the response time above which a candidate is slow, if there is one to compare with.
func (r *router) computeSlowLimitLocked() (limit time.Duration, found bool) {
	for _, candidate := range r.candidates {
		typical := time.Duration(candidate.typicalResponseTime.Load())
		if candidateLimit := slowRatio*typical + slowMargin; typical > 0 && !candidate.isSuspect.Load() && !candidate.isAvoided() && (!found || candidateLimit < limit) {
			limit, found = candidateLimit, true
		}
	}
	return limit, found
}

// findNextCandidateLocked returns the index of the first candidate after lastIndex that is not suspect. If
// all are, it returns the index of the next listed one.
func (r *router) findNextCandidateLocked(lastIndex int) int {
	for offset := range r.candidates {
		index := (lastIndex + 1 + offset) % len(r.candidates)
		if !r.candidates[index].isSuspect.Load() {
			return index
		}
		r.checkReadiness(r.candidates[index])
	}
	return (lastIndex + 1) % len(r.listed)
}

func (r *router) getCandidates() []*endpoint {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.candidates)
}

// hasAlternative reports whether an attempt that leaves current can go to another endpoint.
func (r *router) hasAlternative(current *endpoint) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(r.candidates, func(candidate *endpoint) bool {
		return candidate != current && (candidate.isListed || !candidate.isSuspect.Load())
	})
}

// reportFailure moves on to the next node, unless a concurrent request has already done so.
func (r *router) reportFailure(failed *endpoint) {
	failed.isSuspect.Store(true)
	failed.readinessCheck.claimIfDue(0) // The first check follows after a whole interval.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if failed == r.preferred {
		r.failoverIndex = r.findNextCandidateLocked(r.failoverIndex)
		r.preferred = r.candidates[r.failoverIndex]
	}
}

// followLeader prefers the leader that source has named, unless that address is suspect. A client that
// reaches the cluster through a proxy therefore dials an unreachable leader only in the background.
func (r *router) followLeader(source *endpoint, hint string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	leader, _ := r.getNamedEndpointLocked(source, hint)
	if leader == nil {
		return
	}
	if r.namedLeader = leader; leader.isSuspect.Load() {
		r.checkReadiness(leader)
	} else {
		r.preferred = leader
	}
}

// setVoters replaces the discovered candidates with the addresses that source has named. A new one
// receives no request before it has passed a readiness check.
func (r *router) setVoters(source *endpoint, addresses []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.candidates = slices.Clone(r.listed)
	for _, address := range addresses {
		voter, isNew := r.getNamedEndpointLocked(source, address)
		if isNew {
			voter.isSuspect.Store(true)
			r.checkReadiness(voter)
		}
		if voter != nil && !slices.Contains(r.candidates, voter) {
			r.candidates = append(r.candidates, voter)
		}
	}
	maps.DeleteFunc(r.endpointsByURL, func(_ string, known *endpoint) bool {
		return known != r.preferred && known != r.namedLeader && !slices.Contains(r.candidates, known)
	})
}

// getNamedEndpointLocked returns nil if address is invalid or has another scheme than source, so that a
// node cannot move credentials off TLS.
func (r *router) getNamedEndpointLocked(source *endpoint, address string) (named *endpoint, isNew bool) {
	usesTLS := strings.HasPrefix(source.url, "https:")
	nodeURL, err := normalizeURL(address, usesTLS)
	if err != nil || strings.HasPrefix(nodeURL, "https:") != usesTLS {
		return nil, false
	}
	isNew = r.endpointsByURL[nodeURL] == nil
	if isNew {
		r.endpointsByURL[nodeURL] = &endpoint{url: nodeURL}
	}
	return r.endpointsByURL[nodeURL], isNew
}

func normalizeURL(address string, defaultsToTLS bool) (string, error) {
	if !strings.Contains(address, "://") {
		scheme := "http://"
		if defaultsToTLS {
			scheme = "https://"
		}
		address = scheme + address
	}
	if strings.Contains(address, "@") {
		return "", errors.New("a node URL must not contain credentials: pass the user and password separately")
	}
	parsed, err := url.Parse(address)
	if err != nil || parsed.Host == "" || parsed.RawQuery != "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return "", fmt.Errorf("node URL %q is invalid, expected http://HOST:PORT or https://HOST:PORT", address)
	}
	return parsed.Scheme + "://" + parsed.Host + strings.TrimRight(parsed.EscapedPath(), "/"), nil
}
