//go:build !linux

package store

import "github.com/cockroachdb/pebble/v2/vfs"

// DefaultFS is the operating system's file system.
var DefaultFS = vfs.Default
