package tcp

import "time"

// InputAgeResolution is the longest tick of the kernel's clock for Conn.GetInputAge.
const InputAgeResolution = 10 * time.Millisecond
