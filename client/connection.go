package client

import (
	"context"
	"io"
	"net"
)

// sendSize is the size of the writes of a request body. It is small enough to stay in a core's cache.
const sendSize = 256 << 10

// connection sends a request body in larger writes than the 32 KiB of net/http.
type connection struct{ net.Conn }

func dialConnection(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: DefaultStallTimeout}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return connection{conn}, nil
}

func (c connection) ReadFrom(source io.Reader) (int64, error) {
	block := blockPool.Get().(*[blockSize]byte)
	defer blockPool.Put(block)
	return io.CopyBuffer(struct{ io.Writer }{c.Conn}, source, block[:sendSize])
}
