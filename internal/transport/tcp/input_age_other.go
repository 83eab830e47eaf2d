//go:build !linux

package tcp

import "time"

// GetInputAge returns 0, since only Linux reports the age of the input.
func (*Conn) GetInputAge() time.Duration { return 0 }
