package presence

import "encoding/binary"

// The framing of RFC 9113.
const (
	clientPrefaceSize = 24
	frameHeaderSize   = 9
	pingPayloadSize   = 8

	typeOffset, flagsOffset                        = 3, 4
	typeHeaders, typePushPromise, typeContinuation = 1, 5, 9
	flagEndHeaders                                 = 4

	pingHeader                = "\x00\x00\x08\x06\x00\x00\x00\x00\x00"
	pingAcknowledgementHeader = "\x00\x00\x08\x06\x01\x00\x00\x00\x00"
)

// frameScanner finds the frame boundaries in one direction of an HTTP/2 connection. It validates nothing.
type frameScanner struct {
	// prefix is the start of the current frame, of which scannedSize bytes have been scanned.
	prefix      [frameHeaderSize + pingPayloadSize]byte
	scannedSize int
	// remainingPrefaceSize is the number of bytes before the first frame.
	remainingPrefaceSize int
}

func newClientFrameScanner() frameScanner {
	return frameScanner{remainingPrefaceSize: clientPrefaceSize}
}

// getFrameSize returns frameHeaderSize until the header is complete.
func (s *frameScanner) getFrameSize() int {
	if s.scannedSize < frameHeaderSize {
		return frameHeaderSize
	}
	return frameHeaderSize + int(binary.BigEndian.Uint32(s.prefix[:])>>8)
}

func (s *frameScanner) isFrameComplete() bool { return s.scannedSize == s.getFrameSize() }

// scanFrame consumes at least one byte of data, which is not empty, and none beyond the end of a frame.
func (s *frameScanner) scanFrame(data []byte) (count int) {
	if count = min(len(data), s.remainingPrefaceSize); count > 0 {
		s.remainingPrefaceSize -= count
		return count
	}
	if s.isFrameComplete() {
		s.scannedSize = 0
	}
	count = min(len(data), s.getFrameSize()-s.scannedSize)
	copy(s.prefix[min(s.scannedSize, len(s.prefix)):], data[:count])
	s.scannedSize += count
	return count
}

// allowsInsertion reports whether any frame may follow. That is false before the first frame, which must be SETTINGS.
func (s *frameScanner) allowsInsertion() bool {
	switch s.prefix[typeOffset] {
	case typeHeaders, typePushPromise, typeContinuation:
		return s.isFrameComplete() && s.prefix[flagsOffset]&flagEndHeaders != 0
	}
	return s.isFrameComplete()
}

// getPingAcknowledgement returns the payload of the frame that has just ended, if that acknowledges a PING.
func (s *frameScanner) getPingAcknowledgement() (payload uint64, isAcknowledgement bool) {
	return binary.BigEndian.Uint64(s.prefix[frameHeaderSize:]),
		s.isFrameComplete() && string(s.prefix[:frameHeaderSize]) == pingAcknowledgementHeader
}
