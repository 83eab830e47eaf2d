package client

import (
	"net/http"
	"strconv"
)

const eraHeader = "X-Era"

// GetEra returns the highest era that a response to a write or a certificate request has named, or 0. An era is a seventh
// of the time for which the cluster remembers a deletion.
func (c *Client) GetEra() uint32 { return c.era.Load() }

// WithEra names a result of GetEra from before the caller decided on the write, instead of the one at the start of the call.
// If the cluster may have forgotten a deletion since that era, the write gets a 428 and calls WithReservationCheck.
func WithEra(era uint32) Option { return func(o *options) { o.era = &era } }

// parseEra returns 0 for a response without a valid era.
func parseEra(response *http.Response) uint32 {
	if era, err := strconv.ParseUint(response.Header.Get(eraHeader), 10, 32); err == nil {
		return uint32(era)
	}
	return 0
}

func (c *Client) recordEra(era uint32) {
	for known := c.era.Load(); known < era && !c.era.CompareAndSwap(known, era); {
		known = c.era.Load()
	}
}
