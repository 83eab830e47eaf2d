// Package program runs the third-party servers of the lab: nginx and the peers.
package program

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/lab/load"
	"github.com/vanterra/gimbal/internal/lab/monitor"
)

// Runner starts programs that keep all their files, home and temporary ones too, in Directory.
type Runner struct {
	Directory string
	// Environment is all that the programs get besides PATH: no proxy setting or credential of the caller.
	Environment []string
}

// Program is a running server.
type Program struct {
	name, logPath string
	processID     int
	exited        chan struct{}
}

func (r Runner) newCommand(ctx context.Context, input string, arguments []string) *exec.Cmd {
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Dir, command.Stdin = r.Directory, strings.NewReader(input)
	command.Env = append([]string{"PATH=" + os.Getenv("PATH"), "HOME=" + r.Directory, "TMPDIR=" + r.Directory}, r.Environment...)
	// SIGTERM lets a master process stop its workers if the lab is killed.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
	return command
}

// Run executes a command to its end and returns its standard output and error.
func (r Runner) Run(ctx context.Context, input string, arguments ...string) ([]byte, error) {
	output, err := r.newCommand(ctx, input, arguments).CombinedOutput()
	if err != nil {
		return output, fmt.Errorf("%s: %w: %s", strings.Join(arguments, " "), err, output)
	}
	return output, nil
}

// Start runs a command in the background, with its output appended to NAME.log.
func (r Runner) Start(name, input string, arguments ...string) (*Program, error) {
	logPath := filepath.Join(r.Directory, name+".log")
	log, err := os.OpenFile(logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := r.newCommand(context.Background(), input, arguments)
	command.Stdout, command.Stderr = log, log
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start %s: %w", name, err)
	}
	started := &Program{name: name, logPath: logPath, processID: command.Process.Pid, exited: make(chan struct{})}
	go func() {
		_ = command.Wait() // Callers learn of a failure from the log.
		close(started.exited)
	}()
	return started, nil
}

// IsRunning reports whether the program has not exited.
func (p *Program) IsRunning() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// ReadLog returns the program's output so far.
func (p *Program) ReadLog() string {
	content, _ := os.ReadFile(p.logPath) // Start created it.
	return string(content)
}

// Kill ends the program and its workers.
func (p *Program) Kill() {
	if p.IsRunning() {
		_ = syscall.Kill(-p.processID, syscall.SIGKILL) // It fails only if all have exited.
	}
	<-p.exited
}

// ListTargets returns the program and its current workers, for measuring their resources.
func (p *Program) ListTargets(role string) []monitor.Target {
	var targets []monitor.Target
	processes, _ := procfs.AllProcs() // Without procfs, the monitor measures nothing either.
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && stat.PGRP == p.processID {
			targets = append(targets, monitor.Target{ID: p.name, Role: role, GetProcessID: func() int { return process.PID }})
		}
	}
	return targets
}

// WaitUntil polls check until it succeeds, and returns its last error after timeout.
func WaitUntil(ctx context.Context, timeout time.Duration, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		err := check(ctx)
		if err == nil {
			return nil
		}
		if !wait.Sleep(ctx, 200*time.Millisecond) {
			return fmt.Errorf("%w: %w", context.Cause(ctx), err)
		}
	}
}

// WaitForURL waits until a GET of url answers 200.
func WaitForURL(ctx context.Context, timeout time.Duration, url string) error {
	return WaitUntil(ctx, timeout, func(ctx context.Context) error {
		_, err := load.FetchBody(ctx, nil, url)
		return err
	})
}
