package tcp

// ReserveSendBuffer sets the send buffer to about size bytes, and lets the kernel go on tuning it from there. A slow
// peer otherwise keeps the buffer small. It needs Linux 5.14.
func (c *Conn) ReserveSendBuffer(size int) {
	c.controlSocket(func(descriptor int) { reserveSendBuffer(descriptor, size) })
}
