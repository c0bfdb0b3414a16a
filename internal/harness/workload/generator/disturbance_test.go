package generator

import (
	"net/http"
	"testing"
	"time"
)

func TestDisturbanceEndsWithItsLastDelayedRequest(t *testing.T) {
	fault := &Fault{start: time.Second}
	for _, ended := range []struct {
		scheduledMilliseconds, endMilliseconds int
		fault                                  *Fault
	}{
		{900, 990, nil}, {999, 1080, fault}, {1010, 1050, nil}, {1050, 1400, fault},
		{1500, 1520, nil}, {1600, 1610, nil}, {1800, 1850, nil}, {99000, 99020, fault},
	} {
		fault.recordRequest(&request{scheduledAt: time.Duration(ended.scheduledMilliseconds) * time.Millisecond, fault: ended.fault},
			time.Duration(ended.endMilliseconds)*time.Millisecond)
	}
	expected := Disturbance{TargetClients: Delays{2, 400}, OtherClients: Delays{2, 520}, LaterCount: 2}
	if actual := fault.GetDisturbance(); actual != expected {
		t.Errorf("disturbance = %+v, expected %+v", actual, expected)
	}
}

func TestClientsOfSilentServerWaitForTheDriverTimeout(t *testing.T) {
	server := newTestServer(t)
	server.options.DriverTimeout, server.options.Pacing, server.options.ThreadCount = 500*time.Millisecond, PacingPoll, 1
	healthy := server.startListener(answerCorrectly)
	silent := server.startListener(func(int64, http.ResponseWriter, *http.Request, func() string) { <-t.Context().Done() })
	run := server.startLoad()
	fault := run.BeginFault(silent)
	server.waitForRequests(4)
	server.options.Router.SetRoute(Route{Preferred: []string{healthy}, Silent: []string{silent}})
	server.expectCleanRun(run, 50)
	actual, expectedEnd := fault.GetDisturbance(), ToMilliseconds(server.options.DriverTimeout-fault.start)
	if actual.TargetClients.Count < 4 || actual.TargetClients.End < expectedEnd || actual.Reconnection < expectedEnd || actual.OtherClients.Count != 0 {
		t.Errorf("disturbance = %+v, expected delays of the target's 4 connections only, until at least %v ms", actual, expectedEnd)
	}
}
