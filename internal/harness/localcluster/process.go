package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// Process is a child process that the kernel kills when this process exits. It has its own process
// group, so a terminal's Ctrl-C reaches only the parent, which decides how to stop it.
type Process struct {
	command   *exec.Cmd
	exited    chan struct{}
	exitError error // Valid once exited is closed.
	isPaused  atomic.Bool
}

// StartProcess starts command with its output appended to the file at logPath.
func StartProcess(command *exec.Cmd, logPath string) (*Process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command.Stdout, command.Stderr = logFile, logFile
	if command.SysProcAttr == nil {
		command.SysProcAttr = &syscall.SysProcAttr{}
	}
	command.SysProcAttr.Setpgid, command.SysProcAttr.Pdeathsig = true, syscall.SIGKILL
	process := &Process{command: command, exited: make(chan struct{})}
	startResult := make(chan error)
	go func() {
		// The kernel sends Pdeathsig when the forking thread exits, so the thread must outlive the child.
		runtime.LockOSThread()
		defer close(process.exited)
		startResult <- command.Start()
		process.exitError = command.Wait()
	}()
	if err := <-startResult; err != nil {
		return nil, err
	}
	return process, nil
}

// HasExited reports whether the process has exited.
func (p *Process) HasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// Stop sends signal and returns the exit error of the process. It sends SIGKILL when ctx ends.
func (p *Process) Stop(ctx context.Context, signal syscall.Signal) error {
	p.sendSignal(signal)
	p.sendSignal(syscall.SIGCONT)
	defer context.AfterFunc(ctx, func() { p.sendSignal(syscall.SIGKILL) })()
	<-p.exited
	return p.exitError
}

// sendSignal sends SIGKILL to the whole process group, as the loss of a container does, and other
// signals to the process alone. An error can only mean that the process has exited.
func (p *Process) sendSignal(signal syscall.Signal) {
	if signal == syscall.SIGKILL && !p.HasExited() {
		_ = syscall.Kill(-p.command.Process.Pid, signal)
	} else {
		_ = p.command.Process.Signal(signal)
	}
}

// pause returns once every thread of the process has stopped.
func (p *Process) pause() error {
	p.isPaused.Store(true)
	p.sendSignal(syscall.SIGSTOP)
	for {
		err := unix.Waitid(unix.P_PID, p.command.Process.Pid, nil, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
		if err == nil {
			return nil
		}
		if !errors.Is(err, unix.EINTR) {
			return fmt.Errorf("pause process %d: %w", p.command.Process.Pid, err)
		}
	}
}

func (p *Process) resume() {
	p.sendSignal(syscall.SIGCONT)
	p.isPaused.Store(false)
}
