package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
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
		duration = min(duration, firstLeaderTarget*s.options.ChurnInterval)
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
	status := s.tracker.getLeaderStatus()
	location := url.URL{Path: "/debug/pprof/profile", RawQuery: fmt.Sprintf("seconds=%d", seconds)}
	for _, member := range status.Members {
		if member.NodeID == status.NodeID {
			location.Host = member.HTTPAddress
		}
	}
	profile, err := s.tracker.fetchDocument(ctx, location)
	if err != nil {
		return err
	}
	return s.options.saveFile(s.measurement.Case.String()+"-leader.pprof", profile)
}
