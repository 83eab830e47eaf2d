package daemon

import (
	"errors"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// gatewayNiceness gives a gateway's threads nine times the default weight. The kernel shares busy cores by thread, so
// many nodes on its machine would otherwise starve the few threads that all reads pass. See journal/benchmarks/busy-cores.md.
const gatewayNiceness = -10

// raisePriority sets gatewayNiceness on all threads, from which later ones inherit it. It keeps a niceness other than 0,
// and fails without CAP_SYS_NICE or a sufficient RLIMIT_NICE.
func raisePriority() error {
	const defaultPriority = 20 // The system call returns 20 minus the niceness.
	if priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0); err != nil || priority != defaultPriority {
		return err
	}
	threads, err := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		threadID, _ := strconv.Atoi(thread.Name()) // The kernel lists only numbers.
		if err := unix.Setpriority(unix.PRIO_PROCESS, threadID, gatewayNiceness); err != nil && !errors.Is(err, unix.ESRCH) {
			return err
		}
	}
	return err
}
