package cluster

import "syscall"

// newProcessAttributes gives a child its own process group, so that Ctrl-C reaches only the parent,
// which stops the children in order. The kernel kills the child if the parent dies first.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
