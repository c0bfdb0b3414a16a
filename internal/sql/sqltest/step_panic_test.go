package sqltest

import (
	"os"
	"os/exec"
	"testing"

	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/writer"
)

// A step cannot be rolled back. If its panic were recovered, the writer would replicate the half-written pages.
func TestPanicInAStepEndsTheProcessBeforeItsPagesCommit(t *testing.T) {
	const childVariable = "QUORATE_TEST_STEP_PANIC"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1", "TMPDIR="+t.TempDir())
		output, err := child.CombinedOutput()
		requireContains(t, err, "exit status 2")
		requireContains(t, string(output), "panic: injected after half a merge")
		return
	}
	node := newTestNode(t, accountSchema)
	var epoch *writer.Epoch
	node.StopWriter()
	node.Writer.SetEpochObserver(func(started *writer.Epoch) { epoch = started })
	node.StartWriter()
	_, runError, commitError := epoch.RunStep(func(head *writer.Head) error {
		if err := head.WritePage(1, new(fileformat.Page)); err != nil {
			return err
		}
		panic("injected after half a merge")
	})
	t.Errorf("the process survived with runError %v and commitError %v", runError, commitError)
}
