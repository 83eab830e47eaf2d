// Package http2frame follows and amends the frames of an HTTP/2 connection that net/http serves.
package http2frame

import (
	"encoding/binary"
	"slices"
)

// The framing of RFC 9113.
const (
	clientPrefaceSize = 24
	frameHeaderSize   = 9
	pingPayloadSize   = 8

	typeOffset, flagsOffset, streamIDOffset        = 3, 4, 5
	typeHeaders, typePushPromise, typeContinuation = 1, 5, 9
	typeData, typeReset, typeWindowUpdate          = 0, 3, 8
	flagEndStream, flagEndHeaders                  = 1, 4
	reservedBit                                    = 1 << 31
	settingSize, settingInitialWindowSize          = 6, 4

	pingHeader                = "\x00\x00\x08\x06\x00\x00\x00\x00\x00"
	pingAcknowledgementHeader = "\x00\x00\x08\x06\x01\x00\x00\x00\x00"
)

// Scanner finds the frame boundaries in one direction of an HTTP/2 connection. It validates nothing.
type Scanner struct {
	// prefix is the start of the current frame, of which scannedSize bytes have been scanned.
	prefix      [frameHeaderSize + pingPayloadSize]byte
	scannedSize int
	// remainingPrefaceSize is the number of bytes before the first frame.
	remainingPrefaceSize int
}

// NewClientScanner returns a Scanner for the bytes of a client. The zero value is for those of a server.
func NewClientScanner() Scanner {
	return Scanner{remainingPrefaceSize: clientPrefaceSize}
}

// getFrameSize returns frameHeaderSize until the header is complete.
func (s *Scanner) getFrameSize() int {
	if s.scannedSize < frameHeaderSize {
		return frameHeaderSize
	}
	return frameHeaderSize + getPayloadSize(s.prefix[:])
}

// IsFrameComplete reports whether a frame has just ended.
func (s *Scanner) IsFrameComplete() bool { return s.scannedSize == s.getFrameSize() }

func getPayloadSize(header []byte) int { return int(binary.BigEndian.Uint32(header) >> 8) }

// ScanFrame consumes at least one byte of data, which is not empty, and none beyond the end of a frame.
func (s *Scanner) ScanFrame(data []byte) (count int) {
	if count = min(len(data), s.remainingPrefaceSize); count > 0 {
		s.remainingPrefaceSize -= count
		return count
	}
	if s.IsFrameComplete() {
		s.scannedSize = 0
	}
	count = min(len(data), s.getFrameSize()-s.scannedSize)
	copy(s.prefix[min(s.scannedSize, len(s.prefix)):], data[:count])
	s.scannedSize += count
	return count
}

// AllowsInsertion reports whether any frame may follow. That is false before the first frame, which must be SETTINGS.
func (s *Scanner) AllowsInsertion() bool {
	switch s.prefix[typeOffset] {
	case typeHeaders, typePushPromise, typeContinuation:
		return s.IsFrameComplete() && s.prefix[flagsOffset]&flagEndHeaders != 0
	}
	return s.IsFrameComplete()
}

// GetPingAcknowledgement returns the payload of the frame that has just ended, if that acknowledges a PING.
func (s *Scanner) GetPingAcknowledgement() (payload uint64, isAcknowledgement bool) {
	return binary.BigEndian.Uint64(s.prefix[frameHeaderSize:]),
		s.IsFrameComplete() && string(s.prefix[:frameHeaderSize]) == pingAcknowledgementHeader
}

func (s *Scanner) hasEndedFrame(frameType byte) bool {
	return s.IsFrameComplete() && s.prefix[typeOffset] == frameType
}

// GetStreamID returns the stream of the current frame, or 0 for the connection, once its header is complete.
func (s *Scanner) GetStreamID() uint32 {
	return binary.BigEndian.Uint32(s.prefix[streamIDOffset:]) &^ reservedBit
}

// IsHeaders reports whether a HEADERS frame has just ended.
func (s *Scanner) IsHeaders() bool { return s.hasEndedFrame(typeHeaders) }

// IsReset reports whether a RST_STREAM frame has just ended.
func (s *Scanner) IsReset() bool { return s.hasEndedFrame(typeReset) }

// IsEndOfStream reports whether a frame with the END_STREAM flag has just ended.
func (s *Scanner) IsEndOfStream() bool {
	return (s.IsHeaders() || s.hasEndedFrame(typeData)) && s.prefix[flagsOffset]&flagEndStream != 0
}

// GetWindowIncrement returns what the frame that has just ended adds to the window of GetStreamID, or 0.
func (s *Scanner) GetWindowIncrement() int {
	if !s.hasEndedFrame(typeWindowUpdate) {
		return 0
	}
	return int(binary.BigEndian.Uint32(s.prefix[frameHeaderSize:]))
}

// GetDataSize returns what the frame that has just ended takes from the windows of its stream and the connection.
func (s *Scanner) GetDataSize() int {
	if !s.hasEndedFrame(typeData) {
		return 0
	}
	return s.getFrameSize() - frameHeaderSize
}

// EncodePing returns a PING frame.
func EncodePing(payload uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(pingHeader), payload)
}

// ReplaceInitialWindowSize returns a copy of data, which starts with a complete SETTINGS frame, in which that frame's
// SETTINGS_INITIAL_WINDOW_SIZE is size.
func ReplaceInitialWindowSize(data []byte, size uint32) []byte {
	var scanner Scanner
	scanner.ScanFrame(data)
	data = slices.Clone(data)
	for setting := range slices.Chunk(data[frameHeaderSize:scanner.getFrameSize()], settingSize) {
		if binary.BigEndian.Uint16(setting) == settingInitialWindowSize {
			binary.BigEndian.PutUint32(setting[2:], size)
		}
	}
	return data
}
