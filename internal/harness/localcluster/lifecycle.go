package localcluster

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
)

// Start starts the node's process unless it is running. It does not wait for the listeners.
func (n *Node) Start() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.IsRunning() {
		return nil
	}
	if err := os.MkdirAll(n.RuntimeDirectory(), 0o700); err != nil {
		return fmt.Errorf("start node %s: %w", n.ID, err)
	}
	command := n.BuildCommand(context.Background(), cmp.Or(n.BinaryPath, n.cluster.options.BinaryPath), n.buildArguments()...)
	command.Env = append(listInheritedEnvironment(), n.cluster.options.Environment...)
	if chooseEnvironment := n.cluster.options.ChooseEnvironment; chooseEnvironment != nil {
		command.Env = append(command.Env, chooseEnvironment(n.ID)...)
	}
	process, err := StartProcess(command, n.LogPath)
	if err != nil {
		return fmt.Errorf("start node %s: %w", n.ID, err)
	}
	n.process.Store(process)
	return nil
}

// listInheritedEnvironment omits the QUORATE_ variables. They set the flags of `quorate serve`, and
// would give a local node the archive, peers or files of another cluster.
func listInheritedEnvironment() []string {
	return slices.DeleteFunc(os.Environ(), func(pair string) bool { return strings.HasPrefix(pair, "QUORATE_") })
}

// BuildCommand returns a command that runs on the node's processors.
func (n *Node) BuildCommand(ctx context.Context, path string, arguments ...string) *exec.Cmd {
	if n.processorList == "" {
		return exec.CommandContext(ctx, path, arguments...)
	}
	return exec.CommandContext(ctx, "taskset", append([]string{"--cpu-list", n.processorList, path}, arguments...)...)
}

func (n *Node) getRunningProcess() *Process {
	if process := n.process.Load(); process != nil && !process.HasExited() {
		return process
	}
	return nil
}

// IsRunning reports whether the node has a process, which may be paused.
func (n *Node) IsRunning() bool { return n.getRunningProcess() != nil }

// IsPaused reports whether the node's process is paused.
func (n *Node) IsPaused() bool {
	process := n.getRunningProcess()
	return process != nil && process.isPaused.Load()
}

// ProcessID returns the ID of the node's process, or 0 if it is not running.
func (n *Node) ProcessID() int {
	if process := n.getRunningProcess(); process != nil {
		return process.command.Process.Pid
	}
	return 0
}

// CheckUnexpectedExit returns an error with the end of the log if the node's last process exited
// although no operation stopped it.
func (n *Node) CheckUnexpectedExit() error {
	if process := n.process.Load(); process != nil && process.HasExited() && n.process.Load() == process {
		return fmt.Errorf("node %s exited unexpectedly (%s); its log ends with:\n%s", n.ID, process.command.ProcessState, n.ReadLogTail(40))
	}
	return nil
}

// Kill sends SIGKILL, if the node is running, and waits until the process has exited.
func (n *Node) Kill() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.killLocked()
}

func (n *Node) killLocked() {
	if process := n.process.Swap(nil); process != nil {
		_ = process.Stop(context.Background(), syscall.SIGKILL) // The error reports the signal.
	}
}

// Terminate sends SIGTERM, if the node is running, and waits until the process has exited. It sends
// SIGKILL when ctx ends. It returns an error unless the exit status is 0.
func (n *Node) Terminate(ctx context.Context) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if process := n.process.Swap(nil); process != nil {
		if err := process.Stop(ctx, syscall.SIGTERM); err != nil {
			return fmt.Errorf("terminate node %s: %w", n.ID, err)
		}
	}
	return nil
}

// Pause sends SIGSTOP, if the node is running, and waits until the process has stopped.
func (n *Node) Pause() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if process := n.getRunningProcess(); process != nil {
		return process.pause()
	}
	return nil
}

// Resume sends SIGCONT if the node is running.
func (n *Node) Resume() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if process := n.getRunningProcess(); process != nil {
		process.resume()
	}
}

// PowerOff kills the process and empties the host's tmpfs, so the continuity token is lost. The
// machine's page cache survives, so writes that were not synced are kept.
func (n *Node) PowerOff() error {
	return n.changeStopped("power off", func() error { return os.RemoveAll(n.RuntimeDirectory()) })
}

// Reboot is PowerOff followed by Start.
func (n *Node) Reboot() error {
	if err := n.PowerOff(); err != nil {
		return err
	}
	return n.Start()
}

// MoveToNewHost kills the process and moves its disk to a host with another address and no
// continuity token. The previous address becomes reusable.
func (n *Node) MoveToNewHost() error {
	return n.changeStopped("move", func() error {
		if err := os.RemoveAll(n.RuntimeDirectory()); err != nil {
			return err
		}
		host, err := n.cluster.subnet.allocateHost()
		if err != nil {
			return err
		}
		n.cluster.subnet.releaseHost(*n.host.Swap(&host))
		return nil
	})
}

// changeStopped kills the process and calls change before any other operation can start it again.
func (n *Node) changeStopped(operation string, change func() error) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.killLocked()
	if err := change(); err != nil {
		return fmt.Errorf("%s node %s: %w", operation, n.ID, err)
	}
	return nil
}
