package rpc

// GetQueuedReadSize returns the bytes of replies of ClassRead that wait for the uplink, on all connections. That includes
// indivisible writes in the kernel.
func (e *Endpoint) GetQueuedReadSize() int {
	return int(e.queuedReadSize.Load()) + e.uplink.MeasureIndivisibleBacklog()
}
