// Package knownbug marks tests as expected failures.
package knownbug

import (
	"context"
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

const (
	processTimeout = 4 * time.Minute
	outputTimeout  = time.Second
)

// ExpectFailure marks t as a test of a promise that the open bug bugNumber breaks. It must be the test's first statement, after any t.Parallel.
//
// It runs the test in a child process, and skips t with the child's result, so that no failure, panic or hang fails the suite.
// With GIMBAL_TEST_KNOWN_BUGS=1, which the child has, it returns at once.
func ExpectFailure(t *testing.T, bugNumber int) {
	t.Helper()
	if os.Getenv(strictVariable) != "" {
		return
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
	output, err := command.CombinedOutput()
	if command.Process == nil {
		t.Fatalf("cannot start the test of bug %d: %v", bugNumber, err)
	}
	// A panic or timeout skips the child's cleanup, which leaves its own child processes running.
	_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL)
	if err == nil {
		t.Skipf("bug %d did not occur in this run:\n%s", bugNumber, output)
	}
	t.Skipf("expected failure of bug %d (%v):\n%s", bugNumber, err, output)
}
