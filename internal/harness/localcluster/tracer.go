package localcluster

import (
	"fmt"
	"os/exec"
	"strconv"
	"time"
)

// DelaySystemCalls attaches strace to the node's process and delays each of systemCalls, a
// comma-separated list, until the returned process is killed. The output of strace goes to the node's log.
func (n *Node) DelaySystemCalls(systemCalls string, delay time.Duration) (*Process, error) {
	return StartProcess(exec.Command("strace", "-f", "-qq", "-o", "/dev/null", "-p", strconv.Itoa(n.ProcessID()),
		"-e", "trace="+systemCalls, "-e", fmt.Sprintf("inject=%s:delay_enter=%d", systemCalls, delay.Microseconds())), n.LogPath)
}
