package client

import (
	"errors"
	"fmt"
	"net/url"
	"strings"
	"sync"
	"time"
)

// leaderHintCooldown is how long a leader URL that failed is ignored. Without it, a client that
// reaches the cluster through a proxy would dial the unreachable leader before every request.
const leaderHintCooldown = 30 * time.Second

// router chooses the node that receives the next attempt.
type router struct {
	nodeURLs []string // Immutable.

	mutex      sync.Mutex
	currentURL string // nodeURLs[nodeIndex], or a leader that a node named.
	nodeIndex  int
	failedHint string
	failedTime time.Time
}

func (r *router) getURL() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.currentURL
}

// reportFailure moves on to the next node, unless a concurrent request has already done so.
func (r *router) reportFailure(nodeURL string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if nodeURL != r.currentURL {
		return
	}
	if nodeURL == r.nodeURLs[r.nodeIndex] {
		r.nodeIndex = (r.nodeIndex + 1) % len(r.nodeURLs)
	} else {
		r.failedHint, r.failedTime = nodeURL, time.Now()
	}
	r.currentURL = r.nodeURLs[r.nodeIndex]
}

// followLeader routes to the leader that the node at sourceURL named. It never changes the scheme,
// so a hint cannot move credentials off TLS.
func (r *router) followLeader(sourceURL, hint string) {
	usesTLS := strings.HasPrefix(sourceURL, "https:")
	leaderURL, err := normalizeURL(hint, usesTLS)
	if err != nil || strings.HasPrefix(leaderURL, "https:") != usesTLS {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if leaderURL != r.failedHint || time.Since(r.failedTime) > leaderHintCooldown {
		r.currentURL = leaderURL
	}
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
