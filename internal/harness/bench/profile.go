package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"runtime/pprof"
	"time"
)

const maximumProfileDuration = 30 * time.Second

// captureProfiles saves CPU profiles of this process and of Quorate's leader. They end before the
// first leader is replaced.
func (s *session) captureProfiles(ctx context.Context) error {
	duration := min(s.options.Duration, maximumProfileDuration)
	if s.options.ChurnInterval > 0 {
		duration = min(duration, firstLeaderVictim*s.options.ChurnInterval)
	}
	var ownProfile bytes.Buffer
	if err := pprof.StartCPUProfile(&ownProfile); err != nil {
		return err
	}
	var err error
	if s.tracker != nil {
		err = s.captureLeaderProfile(ctx, max(int(duration.Seconds()), 1))
	}
	err = errors.Join(err, s.load.WaitUntil(ctx, duration))
	pprof.StopCPUProfile()
	return errors.Join(err, s.options.saveFile(s.measurement.Case.String()+"-bench.pprof", ownProfile.Bytes()))
}

func (s *session) captureLeaderProfile(ctx context.Context, seconds int) error {
	options, status := s.tracker.clientOptions, s.tracker.getLeaderStatus()
	location := url.URL{Scheme: "http", Path: "/debug/pprof/profile", RawQuery: fmt.Sprintf("seconds=%d", seconds)}
	if options.TLSConfig != nil {
		location.Scheme = "https"
	}
	if options.Password != "" {
		location.User = url.UserPassword(options.User, options.Password)
	}
	for _, member := range status.Members {
		if member.NodeID == status.NodeID {
			location.Host = member.HTTPAddress
		}
	}
	httpClient := http.Client{Transport: &http.Transport{TLSClientConfig: options.TLSConfig, DisableKeepAlives: true}}
	response, err := httpClient.Do((&http.Request{URL: &location}).WithContext(ctx))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	profile, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return errors.Join(fmt.Errorf("get %s: HTTP status %s", location.Redacted(), response.Status), err)
	}
	return s.options.saveFile(s.measurement.Case.String()+"-leader.pprof", profile)
}
