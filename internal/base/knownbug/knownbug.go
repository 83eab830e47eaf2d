// Package knownbug marks tests as expected failures.
package knownbug

import (
	"bytes"
	"context"
	"io"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

// strictVariable names the environment variable that makes expected failures run as ordinary tests.
const strictVariable = "GIMBAL_TEST_KNOWN_BUGS"

// SkipVariable names the environment variable that skips expected failures without running them.
const SkipVariable = "GIMBAL_TEST_SKIP_KNOWN_BUGS"

const (
	processTimeout = 4 * time.Minute
	outputTimeout  = time.Second
	exitTimeout    = time.Minute
	// maxRunCount is the number of consecutive passes that show a bug to be fixed. A test that reproduces its bug in
	// half of its runs thus fails the suite once in a million.
	maxRunCount = 20
)

// ExpectFailure marks t as a test of a promise that the open bug bugNumber breaks. It must be the test's first statement, after any t.Parallel.
//
// It runs the test in a child process until it fails, and then skips t, so that no failure, panic or hang fails the suite. If
// the test passes maxRunCount times, t fails. With GIMBAL_TEST_KNOWN_BUGS=1, which the child has, it returns at once.
func ExpectFailure(t *testing.T, bugNumber int) {
	t.Helper()
	if os.Getenv(strictVariable) != "" {
		return
	}
	for range maxRunCount {
		skipUnlessChildPasses(t, bugNumber)
	}
	t.Fatalf("bug %d did not occur in %d runs: if it is fixed, remove ExpectFailure and the bug's line in README.md",
		bugNumber, maxRunCount)
}

// AllowFailure is ExpectFailure for a latency target, which other hardware may meet. It runs the test once, and skips t with either result.
func AllowFailure(t *testing.T, bugNumber int) {
	t.Helper()
	if os.Getenv(strictVariable) == "" {
		t.Skipf("bug %d did not occur in this run:\n%s", bugNumber, skipUnlessChildPasses(t, bugNumber))
	}
}

// skipUnlessChildPasses runs t in a child process, and returns its output if it passes without skipping a test.
func skipUnlessChildPasses(t *testing.T, bugNumber int) []byte {
	t.Helper()
	if testing.Short() || os.Getenv(SkipVariable) != "" {
		t.Skipf("expected failure of bug %d, not run", bugNumber)
	}
	patterns := strings.Split(t.Name(), "/")
	for index, name := range patterns {
		patterns[index] = "^" + regexp.QuoteMeta(name) + "$"
	}
	ctx, cancel := context.WithTimeout(t.Context(), processTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, os.Args[0], "-test.v", "-test.run="+strings.Join(patterns, "/"))
	command.Env = append(os.Environ(), strictVariable+"=1", "TMPDIR="+t.TempDir())
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.WaitDelay = outputTimeout
	// Every descendant inherits exitWriter, so exitReader ends when the last one has exited.
	exitReader, exitWriter, err := os.Pipe()
	if err != nil {
		t.Fatalf("cannot start the test of bug %d: %v", bugNumber, err)
	}
	defer exitReader.Close()
	command.ExtraFiles = []*os.File{exitWriter}
	output, err := command.CombinedOutput()
	exitWriter.Close()
	if command.Process == nil {
		t.Fatalf("cannot start the test of bug %d: %v", bugNumber, err)
	}
	// A panic or timeout skips the child's cleanup, which leaves its own child processes running.
	_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL)
	// Those in other process groups stop later, and their writes would fail the removal of t.TempDir.
	_ = exitReader.SetReadDeadline(time.Now().Add(exitTimeout))
	_, _ = io.Copy(io.Discard, exitReader)
	if err != nil {
		t.Skipf("expected failure of bug %d (%v):\n%s", bugNumber, err, output)
	}
	if bytes.Contains(output, []byte("--- SKIP: ")) {
		t.Skipf("the test of bug %d was skipped:\n%s", bugNumber, output)
	}
	return output
}
