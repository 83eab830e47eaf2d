//go:build !unix

package client

const nonblockingFlag = 0
