//go:build !linux

package cluster

import "syscall"

// newProcessAttributes leaves a child in the parent's process group. There is no parent-death signal
// here, so a signal to the group is the only way to reach the children of a killed parent.
func newProcessAttributes() *syscall.SysProcAttr {
	return nil
}
