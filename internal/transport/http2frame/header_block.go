package http2frame

import "encoding/binary"

// invalidField is the HPACK encoding of a field with an uppercase name and no value, which enters no table.
const invalidField = "\x00\x01X\x00"

// InvalidateHeaders returns nil unless scanned, the bytes last given to ScanFrame, ends with the header of a HEADERS frame
// that is a whole header block. It then clears END_HEADERS in scanned, and returns a CONTINUATION frame to insert after
// the frame. net/http decodes that block, which keeps its HPACK table current, and takes it for an error of its stream only.
func (s *Scanner) InvalidateHeaders(scanned []byte) (continuation []byte) {
	flagsIndex := len(scanned) - frameHeaderSize + flagsOffset
	if s.scannedSize != frameHeaderSize || s.prefix[typeOffset] != typeHeaders || s.prefix[flagsOffset]&flagEndHeaders == 0 || flagsIndex < 0 {
		return nil
	}
	scanned[flagsIndex] &^= flagEndHeaders
	header := binary.BigEndian.AppendUint32([]byte{0, 0, byte(len(invalidField)), typeContinuation, flagEndHeaders}, s.GetStreamID())
	return append(header, invalidField...)
}
