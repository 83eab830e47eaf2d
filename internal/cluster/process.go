package cluster

import (
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// stopTimeout is how long a process may take to exit after SIGTERM.
const stopTimeout = 5 * time.Second

// Process is one child process of a cluster. It is safe for concurrent use.
type Process struct {
	Peer identity.Peer
	// LogPath is the file that receives the process's output.
	LogPath string

	name   string
	logger *slog.Logger

	mutex sync.Mutex
	info  ProcessInfo
	child *os.Process
	// exited is closed once child has been reaped.
	exited chan struct{}
	// isExitExpected suppresses the warning about child's exit.
	isExitExpected bool
}

// GetInfo describes the latest run of the process.
func (p *Process) GetInfo() ProcessInfo {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.info
}

// AppendArguments extends the command of the following runs.
func (p *Process) AppendArguments(arguments ...string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.info.Command = slices.Concat(p.info.Command, arguments)
}

// Start runs the process's command, which must not be running. The child dies with this process.
func (p *Process) Start() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isRunningLocked() {
		return fmt.Errorf("%s is already running", p.name)
	}
	logFile, err := os.OpenFile(p.LogPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(p.info.Command[0], p.info.Command[1:]...)
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, newProcessAttributes()
	// A variable such as GIMBAL_LISTEN is meant for the parent, and would override the child's configuration file.
	command.Env = slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, "GIMBAL_") })

	started, exited := make(chan error), make(chan struct{})
	go func() {
		// The parent-death signal is sent when the forking thread ends, so that thread must outlive the child.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer close(exited)
		err := command.Start()
		if started <- err; err == nil {
			_ = command.Wait()
			p.logExit(command.ProcessState)
		}
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", p.name, err)
	}
	p.child, p.info.PID, p.exited, p.isExitExpected = command.Process, command.Process.Pid, exited, false
	return nil
}

func (p *Process) logExit(state *os.ProcessState) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isExitExpected {
		p.logger.Warn("a process exited and is not restarted", "process", p.name, "state", state.String(), "log", p.LogPath)
	}
}

// IsRunning reports whether the latest run has not exited.
func (p *Process) IsRunning() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isRunningLocked()
}

func (p *Process) isRunningLocked() bool { return p.exited != nil && !wait.IsClosed(p.exited) }

// Signal sends signal to the process. The error is os.ErrProcessDone if it is not running.
func (p *Process) Signal(signal os.Signal) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.child == nil {
		return os.ErrProcessDone
	}
	return p.child.Signal(signal)
}

// Kill sends SIGKILL and waits for the exit.
func (p *Process) Kill() { p.terminateChild(syscall.SIGKILL) }

// Stop sends SIGTERM, and SIGKILL after a timeout, and waits for the exit.
func (p *Process) Stop() { p.terminateChild(syscall.SIGTERM) }

func (p *Process) terminateChild(signal syscall.Signal) {
	p.mutex.Lock()
	child, exited := p.child, p.exited
	p.isExitExpected = true
	p.mutex.Unlock()
	if child == nil {
		return
	}
	// Errors mean that the child has already exited. SIGCONT lets a paused child handle SIGTERM.
	_ = child.Signal(signal)
	_ = child.Signal(syscall.SIGCONT)
	select {
	case <-exited:
	case <-time.After(stopTimeout):
		p.logger.Warn("killing a process that outlasted the stop timeout", "process", p.name, "timeout", stopTimeout)
		_ = child.Kill()
		<-exited
	}
}

// getExitError describes an unexpected exit by the last line of the log.
func (p *Process) getExitError() error {
	content, _ := os.ReadFile(p.LogPath)
	log := strings.TrimSpace(string(content))
	return fmt.Errorf("%s exited (log: %s): %s", p.name, p.LogPath, log[strings.LastIndexByte(log, '\n')+1:])
}
