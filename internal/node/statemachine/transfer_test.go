package statemachine

import (
	"testing"
	"time"

	"quorate/internal/storage/snapshot"
)

func TestTimeLeftCoversTheVerificationOfResumedPages(t *testing.T) {
	progress := snapshot.Progress{Pass: 1, TotalPages: 1000, CompletedPages: 1000, ResumedPages: 1000, FirstPassPages: 250}
	if actual := describeTransfer(progress, 10*time.Second).SecondsLeft; actual != 30 {
		t.Fatalf("seconds left = %v, expected 30", actual)
	}
}
