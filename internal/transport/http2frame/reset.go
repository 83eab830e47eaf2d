package http2frame

import "encoding/binary"

// ResetFrameSize is the size of a RST_STREAM frame, and of a WINDOW_UPDATE frame.
const ResetFrameSize = frameHeaderSize + 4

// IsResetWithoutError reports whether a RST_STREAM frame with the code NO_ERROR has just ended.
func (s *Scanner) IsResetWithoutError() bool {
	return s.IsReset() && binary.BigEndian.Uint32(s.prefix[frameHeaderSize:]) == 0
}

// EncodeResetWithoutError returns a RST_STREAM frame with the code NO_ERROR.
func EncodeResetWithoutError(streamID uint32) []byte { return encodeFrame(typeReset, streamID, 0) }

// EncodeWindowUpdate returns a WINDOW_UPDATE frame.
func EncodeWindowUpdate(streamID, increment uint32) []byte {
	return encodeFrame(typeWindowUpdate, streamID, increment)
}

func encodeFrame(frameType byte, streamID, payload uint32) []byte {
	header := binary.BigEndian.AppendUint32([]byte{0, 0, ResetFrameSize - frameHeaderSize, frameType, 0}, streamID)
	return binary.BigEndian.AppendUint32(header, payload)
}
