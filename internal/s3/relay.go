package s3

import (
	"io"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/base/wait"
)

// journal/design/s3.md has the measurements behind these values.
const (
	relayBufferSize = 1 << 20
	// maxRelayCount bounds the memory of relays, which have two buffers each. Further downloads use one small buffer.
	maxRelayCount = 64
)

// relayContent is io.Copy that reads the next buffer while it writes the previous one. No Read outlasts it.
func relayContent(destination io.Writer, source io.Reader) (writtenBytes int64, err error) {
	filled, hasWriteFailed := make(chan []byte), make(chan struct{})
	var readErr error
	go func() {
		defer close(filled)
		for readErr == nil && !wait.IsClosed(hasWriteFailed) {
			buffer, byteCount := bufferpool.Get(relayBufferSize), 0
			byteCount, readErr = source.Read(buffer)
			filled <- buffer[:byteCount]
		}
	}()
	for buffer := range filled {
		if err == nil {
			var byteCount int
			if byteCount, err = destination.Write(buffer); err != nil {
				close(hasWriteFailed)
			}
			writtenBytes += int64(byteCount)
		}
		bufferpool.Put(buffer)
	}
	if err == nil && readErr != io.EOF {
		err = readErr
	}
	return writtenBytes, err
}
