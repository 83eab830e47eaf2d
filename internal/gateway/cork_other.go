//go:build !linux

package gateway

import "net"

func setCork(*net.TCPConn, bool) {}
