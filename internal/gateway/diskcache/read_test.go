package diskcache

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A CPU quota pauses a process like this (bug 5324). A loaded machine may also cause a real timeout, hence the attempts.
func TestPauseOfTheProcessIsNoTimeout(t *testing.T) {
	h := &harness{t: t, directory: t.TempDir(), capacity: 1 << 30}
	h.createCache() // Its writers never start, so it reads from the queue.
	b := newTestBlob(t, testParams, 1, 100)
	h.queueBlob(b, false)
	request := ReadRequest{ID: b.id, Params: testParams, StripeCount: 1, HasMemory: func() bool {
		script := fmt.Sprintf("kill -STOP %[1]d; sleep %[2]g; kill -CONT %[1]d", os.Getpid(), 2*ReadTimeout.Seconds())
		command := exec.Command("sh", "-c", script)
		command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // An interrupt must not leave the test stopped.
		err := command.Run()
		time.Sleep(ReadTimeout / 10)
		return err == nil
	}}
	for attempt := 1; len(h.ReadStripes(request)) == 0; attempt++ {
		require.Less(t, attempt, 10)
		time.Sleep(suspensionDuration)
	}
}
