package config

import (
	"fmt"
	"math"
	"strings"

	"github.com/dustin/go-humanize"
)

// ByteCount is a flag value such as 1048576, 400MB or 1.5GiB.
type ByteCount int64

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *ByteCount) UnmarshalText(text []byte) error {
	count, err := humanize.ParseBytes(string(text))
	// ParseBytes drops commas, and would read "1,5GB" as 15 GB.
	if err != nil || count > math.MaxInt64 || strings.Contains(string(text), ",") {
		return fmt.Errorf("invalid byte count %q: expected a value such as 1048576, 400MB or 1.5GiB", text)
	}
	*c = ByteCount(count)
	return nil
}
