package audit

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	dto "github.com/prometheus/client_model/go"

	"quorate/internal/harness/require"
	"quorate/internal/service"
)

// simulatedFile keeps, in a power loss, only what was written before the start of a completed sync.
type simulatedFile struct {
	writeDuration, syncDuration time.Duration
	writeError, syncError       error
	mutex                       sync.Mutex
	written, durable            []byte
}

func (f *simulatedFile) Write(record []byte) (int, error) {
	time.Sleep(f.writeDuration)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.written = append(f.written, record...)
	return len(record), f.writeError
}

func (f *simulatedFile) Sync() error {
	f.mutex.Lock()
	written := f.written
	f.mutex.Unlock()
	time.Sleep(f.syncDuration)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.syncError == nil {
		f.durable = written
	}
	return f.syncError
}

func (*simulatedFile) Close() error { return nil }

func (f *simulatedFile) checkDurable(text string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !bytes.Contains(f.durable, []byte(text)) {
		return fmt.Errorf("a power loss would lose the record with %s", text)
	}
	return nil
}

func (f *simulatedFile) expectDurable(t *testing.T, text string) {
	if err := f.checkDurable(text); err != nil {
		t.Error(err)
	}
}

func TestLoginsAndStartsSurviveAPowerLossAndShareSyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		file := &simulatedFile{syncDuration: 5 * time.Millisecond}
		log, startTime := newLog(Options{Path: "audit"}, file), time.Now()
		var clients sync.WaitGroup
		for index := range 500 {
			clients.Go(func() {
				client := service.Client{User: fmt.Sprint("user", index)}
				log.RecordEvent(EventLogin, client)
				file.expectDurable(t, fmt.Sprintf(`"login","user":%q`, client.User))
				log.RecordStart(EventBackup, client)
				log.Sync()
				file.expectDurable(t, fmt.Sprintf(`"backup_started","user":%q`, client.User))
			})
		}
		clients.Wait()
		if syncCount := time.Since(startTime) / file.syncDuration; syncCount > 4 {
			t.Errorf("the clients waited for %d syncs, expected at most 4", syncCount)
		}
	})
}

func TestSingleClientWaitsOnlyForItsOwnSyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		const loginCount = 500
		file := &simulatedFile{syncDuration: 200 * time.Microsecond}
		log, startTime := newLog(Options{Path: "audit"}, file), time.Now()
		for range loginCount {
			log.RecordEvent(EventLogin, service.Client{})
		}
		if actual, expected := time.Since(startTime), loginCount*file.syncDuration; actual != expected {
			t.Errorf("%d logins took %v, expected %v", loginCount, actual, expected)
		}
	})
}

func TestFaultyFileBlocksNoOperationAndLosesNoRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(3 * time.Hour)
		var fallback bytes.Buffer
		file := &simulatedFile{syncDuration: time.Hour, writeError: os.ErrPermission}
		log, startTime := newLog(Options{Path: "audit", Handler: slog.NewTextHandler(&fallback, nil)}, file), time.Now()
		log.RecordStart(EventLeadership, service.Client{})
		log.Sync()
		if delay := time.Since(startTime); delay != stallTimeout || !strings.Contains(fallback.String(), "leadership_started") {
			t.Errorf("delay = %v, expected %v; the node's log has %q", delay, stallTimeout, &fallback)
		}
	})
}

func TestStalledWriteDelaysOnlyTheFirstLogin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(3 * time.Hour)
		var fallback bytes.Buffer
		file := &simulatedFile{writeDuration: time.Hour}
		log, startTime := newLog(Options{Path: "audit", Handler: slog.NewTextHandler(&fallback, nil)}, file), time.Now()
		log.RecordEvent(EventLogin, service.Client{User: "first"})
		log.RecordEvent(EventLogin, service.Client{User: "second"})
		if delay := time.Since(startTime); delay != stallTimeout || !strings.Contains(fallback.String(), "second") || countFailures(t, log) != 2 {
			t.Errorf("delay = %v with %v failures, expected %v with 2; the node's log has %q", delay, countFailures(t, log), stallTimeout, &fallback)
		}
		time.Sleep(time.Hour)
		file.mutex.Lock()
		file.writeDuration = 0
		file.mutex.Unlock()
		log.RecordEvent(EventLogin, service.Client{User: "third"})
		file.expectDurable(t, "third")
	})
}

func countFailures(t *testing.T, log *Log) float64 {
	var metric dto.Metric
	require.NoError(t, log.failures.Write(&metric))
	return metric.GetCounter().GetValue()
}

func TestStalledSyncIsAFailureButASlowOneIsNot(t *testing.T) {
	for syncDuration, expectedCount := range map[time.Duration]float64{300 * time.Millisecond: 0, time.Minute: 1} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Hour)
			log := newLog(Options{Path: "audit", Handler: slog.DiscardHandler}, &simulatedFile{syncDuration: syncDuration})
			log.RecordEvent(EventLogin, service.Client{})
			time.Sleep(10 * time.Second)
			if actualCount := countFailures(t, log); actualCount != expectedCount {
				t.Errorf("a sync of %v counted as %v failures, expected %v", syncDuration, actualCount, expectedCount)
			}
		})
	}
}

func TestRotationKeepsTheNewestRecordsAcrossRestarts(t *testing.T) {
	path := filepath.Join(t.TempDir(), rotatingFileName)
	for _, records := range []string{"abcd", "efgh"} {
		file := &rotatingFile{path: path, maxBytes: 3}
		for _, record := range []byte(records) {
			_, err := file.Write([]byte{record})
			require.NoError(t, err)
		}
		require.NoError(t, file.Close())
	}
	for suffix, expected := range map[string]string{".1": "def", "": "gh"} {
		if actual, err := os.ReadFile(path + suffix); string(actual) != expected {
			t.Errorf("%s = %q with error %v, expected %q", path+suffix, actual, err, expected)
		}
	}
}

func TestFloodOfLoginsHidesNoOtherClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		file := &simulatedFile{}
		log := newLog(Options{Path: "audit"}, file)
		log.limits[EventLogin].AllowN(time.Now(), recordBurst)
		for _, address := range []string{"192.0.2.1:1", "192.0.2.1:2", "192.0.2.2:1"} {
			log.RecordEvent(EventLogin, service.Client{User: "clerk", Address: address})
		}
		file.expectDurable(t, "192.0.2.2:1")
		if bytes.Contains(file.written, []byte("192.0.2.1:2")) {
			t.Error("a repeated login beyond the rate limit was recorded")
		}
	})
}

func TestLoginIsDurableDespiteASlowSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour)
		file := &simulatedFile{syncDuration: time.Second}
		newLog(Options{Path: "audit", Handler: slog.DiscardHandler}, file).RecordEvent(EventLogin, service.Client{User: "first"})
		require.KnownBug(t, "core-28", file.checkDurable("first"))
	})
}

func TestOperationBehindASlowSyncWaitsForItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour)
		file := &simulatedFile{syncDuration: stallTimeout - time.Millisecond}
		log := newLog(Options{Path: "audit"}, file)
		log.RecordEvent(EventDenied, service.Client{})
		synctest.Wait()
		log.RecordStart(EventBackup, service.Client{})
		log.Sync()
		file.expectDurable(t, "backup_started")
	})
}

func TestUnsyncedRecordsReachTheLogOfTheNode(t *testing.T) {
	for expectedDelay, file := range map[time.Duration]*simulatedFile{loginSyncTimeout: {syncDuration: time.Minute}, 0: {syncError: os.ErrPermission}} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Hour)
			var fallback bytes.Buffer
			log, delay := newLog(Options{Path: "audit", Handler: slog.NewTextHandler(&fallback, nil)}, file), time.Duration(0)
			for _, user := range []string{"first", "second", "third"} {
				startTime := time.Now()
				log.RecordEvent(EventLogin, service.Client{User: user})
				delay = max(delay, time.Since(startTime))
				if strings.Count(fallback.String(), user) != 1 {
					t.Errorf("the node's log has %q, expected one login of %s", &fallback, user)
				}
			}
			if delay != expectedDelay || countFailures(t, log) != 3 {
				t.Errorf("delay = %v with %v failures, expected %v with 3", delay, countFailures(t, log), expectedDelay)
			}
			time.Sleep(time.Hour)
			file.mutex.Lock()
			file.syncDuration, file.syncError = loginSyncTimeout-time.Millisecond, nil
			file.mutex.Unlock()
			log.RecordEvent(EventLogin, service.Client{User: "fourth"})
			file.expectDurable(t, "fourth")
		})
	}
}

func TestSlowSyncsKeepLoginsWithinTheConnectionTimeout(t *testing.T) {
	for _, syncDuration := range []time.Duration{600 * time.Millisecond, 1200 * time.Millisecond, 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Hour)
			var fallback bytes.Buffer
			file := &simulatedFile{syncDuration: syncDuration}
			log := newLog(Options{Path: "audit", Handler: slog.NewTextHandler(&fallback, nil)}, file)
			for index := range 10 {
				time.Sleep(310 * time.Millisecond)
				user, startTime := fmt.Sprint("user", index), time.Now()
				log.RecordEvent(EventLogin, service.Client{User: user})
				if delay := time.Since(startTime); delay >= time.Second {
					t.Errorf("a login took %v with syncs of %v", delay, syncDuration)
				}
				if synctest.Wait(); !strings.Contains(fallback.String(), user) {
					file.expectDurable(t, user)
				}
			}
		})
	}
}
