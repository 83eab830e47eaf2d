//go:build !linux

package client

import "net"

// getAckedBytes returns 0, so only reads of the body count as the progress of an upload.
func getAckedBytes(net.Conn) int64 { return 0 }
