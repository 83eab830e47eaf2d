//go:build !linux

package rpc

import (
	"syscall"
	"time"
)

// Only Linux reports a socket's share of the device queue. Elsewhere the receiver's credits alone
// pace the lower classes.

func configureSocket(int) error { return nil }

func setCongestionControl(int, string) {}

func getSocketBacklog(int) int { return 0 }

func getSocketRoundTrip(int) time.Duration { return 0 }

func setSocketWakeSize(int, int) error { return nil }

func enableTimestamps(int) {}

func readSocketWithTime(descriptor int, data []byte) (int, time.Time, error) {
	count, err := readSocket(descriptor, data)
	return count, time.Time{}, err
}

var readSocket, writeSocket = syscall.Read, syscall.Write
