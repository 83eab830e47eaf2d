//go:build unix

package client

import "syscall"

const nonblockingFlag = syscall.O_NONBLOCK
