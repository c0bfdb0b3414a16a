package localcluster

import (
	"fmt"
	"os/exec"
	"strconv"
	"time"
)

// DelaySystemCalls attaches strace to the node's process and delays each of systemCalls, a
// comma-separated list, until the returned process is killed. The output of strace goes to the node's log.
// If there are paths, only the calls on those files are delayed.
func (n *Node) DelaySystemCalls(systemCalls string, delay time.Duration, paths ...string) (*Process, error) {
	command := exec.Command("strace", "-f", "-qq", "-o", "/dev/null", "-p", strconv.Itoa(n.ProcessID()),
		"-e", "trace="+systemCalls, "-e", fmt.Sprintf("inject=%s:delay_enter=%d", systemCalls, delay.Microseconds()))
	for _, path := range paths {
		command.Args = append(command.Args, "-P", path)
	}
	return StartProcess(command, n.LogPath)
}
