package rpc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/transport/bandwidth"
)

// preface starts the stream in each direction. Its last byte is the protocol version.
const preface = "GMB\x01"

type frameKind uint8

const (
	frameRequest frameKind = iota + 1 // starts a call, and carries the request's first fragment
	framePart                         // starts a reply part, and carries its first fragment
	frameData                         // the next fragment of the call's incomplete message
	frameEnd                          // ends a call; the body is the error text
	frameCancel
	frameKeepalive
	framePing     // asks for a frameKeepalive
	frameProgress // tells the receiver what was sent, when, and what is left
	frameCredit
	frameKindLimit
)

type endStatus uint8

const (
	statusOK endStatus = iota
	statusError
	statusOverloaded
)

const (
	frameHeaderSize = 8
	maxFieldsSize   = 24
	maxFragmentSize = 256 << 10
	maxErrorSize    = 1024
	maxOffset       = 1 << 62
	rateUnit        = 1000 // bytes/s
	// Within these sizes, a received header has an allocation of its own.
	minSeparatePayloadSize, maxSeparateHeaderSize = 32 << 10, 4 << 10
)

// fieldsSizes gives the size of the fixed fields between a frame's header and its body.
var fieldsSizes = [frameKindLimit]int{frameRequest: 17, framePart: 16, frameEnd: 1, frameProgress: maxFieldsSize, frameCredit: 8}

var errProtocol = errors.New("protocol violation")

// frame is everything that precedes a frame's body.
type frame struct {
	kind     frameKind
	class    Class
	callID   uint32
	bodySize int

	headerSize, payloadSize int // frameRequest and framePart: the sizes of the whole message

	method   uint8 // frameRequest
	priority int64

	report QueueReport // framePart
	status endStatus   // frameEnd
	offset int64       // frameCredit: granted bytes; frameProgress: sent bytes, this write included

	sentAt     time.Duration // frameProgress: on the sender's monotonic clock
	localDelay time.Duration
	queuedSize int
	coreDelay  time.Duration // travels in the field of callID, which earlier versions leave 0 and ignore
}

func (f *frame) getWireSize() int { return frameHeaderSize + fieldsSizes[f.kind] + f.bodySize }

func (f *frame) appendTo(output []byte) []byte {
	output = appendUint32(output, int(f.kind)<<28|int(f.class)<<24|f.bodySize)
	if f.kind == frameProgress {
		output = appendUint32(output, int(f.coreDelay/time.Microsecond))
	} else {
		output = binary.BigEndian.AppendUint32(output, f.callID)
	}
	switch f.kind {
	case frameRequest:
		output = appendUint32(appendUint32(output, f.headerSize), f.payloadSize)
		output = binary.BigEndian.AppendUint64(append(output, f.method), uint64(f.priority))
	case framePart:
		output = appendUint32(appendUint32(output, f.headerSize), f.payloadSize)
		output = appendUint32(appendUint32(output, f.report.QueuedBytes), f.report.BytesPerSecond/rateUnit)
	case frameEnd:
		output = append(output, byte(f.status))
	case frameCredit:
		output = binary.BigEndian.AppendUint64(output, uint64(f.offset))
	case frameProgress:
		output = binary.BigEndian.AppendUint64(output, uint64(f.offset))
		output = binary.BigEndian.AppendUint64(output, uint64(f.sentAt))
		output = appendUint32(appendUint32(output, int(f.localDelay/time.Microsecond)), f.queuedSize)
	}
	return output
}

// appendUint32 saturates.
func appendUint32(output []byte, value int) []byte {
	return binary.BigEndian.AppendUint32(output, uint32(min(value, math.MaxUint32)))
}

func getUint32(data []byte) int  { return int(binary.BigEndian.Uint32(data)) }
func getInt64(data []byte) int64 { return int64(binary.BigEndian.Uint64(data)) }

func (f *frame) parseFields(fields []byte) {
	switch f.kind {
	case frameRequest:
		f.headerSize, f.payloadSize = getUint32(fields), getUint32(fields[4:])
		f.method, f.priority = fields[8], getInt64(fields[9:])
	case framePart:
		f.headerSize, f.payloadSize = getUint32(fields), getUint32(fields[4:])
		f.report = QueueReport{getUint32(fields[8:]), getUint32(fields[12:]) * rateUnit}
	case frameEnd:
		f.status = endStatus(fields[0])
	case frameCredit:
		f.offset = getInt64(fields)
	case frameProgress:
		f.offset, f.sentAt = getInt64(fields), time.Duration(getInt64(fields[8:]))
		f.localDelay = time.Duration(getUint32(fields[16:])) * time.Microsecond
		f.queuedSize = getUint32(fields[20:])
		f.coreDelay, f.callID = time.Duration(f.callID)*time.Microsecond, 0
	}
}

func (f *frame) validate() error {
	maxBodySize := 0
	switch f.kind {
	case frameRequest, framePart:
		if f.headerSize+f.payloadSize > MaxMessageSize {
			return fmt.Errorf("%w: message of %d+%d bytes exceeds %d", errProtocol, f.headerSize, f.payloadSize, MaxMessageSize)
		}
		maxBodySize = min(maxFragmentSize, f.headerSize+f.payloadSize)
	case frameData:
		maxBodySize = maxFragmentSize
	case frameEnd:
		maxBodySize = maxErrorSize
	}
	if f.bodySize > maxBodySize {
		return fmt.Errorf("%w: frame of kind %d has a body of %d bytes, expected at most %d", errProtocol, f.kind, f.bodySize, maxBodySize)
	}
	if f.class >= bandwidth.ClassCount || f.status > statusOverloaded || f.offset < 0 || f.offset > maxOffset {
		return fmt.Errorf("%w: class %d, status %d or offset %d is out of range", errProtocol, f.class, f.status, f.offset)
	}
	return nil
}

// frameReader parses a stream. After readFrame, the caller consumes the frame's body.
type frameReader struct {
	input   io.Reader
	scratch [frameHeaderSize + maxFieldsSize]byte
}

func (r *frameReader) readPreface() error {
	data := r.scratch[:len(preface)]
	if _, err := io.ReadFull(r.input, data); err != nil {
		return err
	}
	if string(data) != preface {
		return fmt.Errorf("%w: preface is %q, expected %q (the last byte is the version)", errProtocol, data, preface)
	}
	return nil
}

func (r *frameReader) readFrame() (frame, error) {
	header := r.scratch[:frameHeaderSize]
	if _, err := io.ReadFull(r.input, header); err != nil {
		return frame{}, err
	}
	f := frame{
		kind:     frameKind(header[0] >> 4),
		class:    Class(header[0] & 0xf),
		bodySize: int(binary.BigEndian.Uint32(header) & 0xffffff),
		callID:   binary.BigEndian.Uint32(header[4:]),
	}
	if f.kind == 0 || f.kind >= frameKindLimit {
		return frame{}, fmt.Errorf("%w: frame kind %d is unknown", errProtocol, f.kind)
	}
	fields := r.scratch[frameHeaderSize:][:fieldsSizes[f.kind]]
	if _, err := io.ReadFull(r.input, fields); err != nil {
		return frame{}, err
	}
	f.parseFields(fields)
	return f, f.validate()
}

func (r *frameReader) discardBody(f *frame) error {
	_, err := io.CopyN(io.Discard, r.input, int64(f.bodySize))
	return err
}

// incomingMessage reassembles a message. Only the connection's reader uses it.
type incomingMessage struct {
	Part         // its buffer is nil between messages
	receivedSize int
}

// newIncomingMessage gives a large payload a buffer of its own, for TakePayload. Limiting the capacities hides the
// previous content of a pooled buffer.
func newIncomingMessage(first *frame) incomingMessage {
	part, payloadOffset := Part{Report: first.report}, first.headerSize
	if first.payloadSize >= minSeparatePayloadSize && first.headerSize <= maxSeparateHeaderSize {
		part.buffer, part.Header, payloadOffset = bufferpool.Get(first.payloadSize), make([]byte, first.headerSize), 0
	} else {
		part.buffer = bufferpool.Get(first.headerSize + first.payloadSize)
		part.Header = slices.Clip(part.buffer[:first.headerSize])
	}
	part.Payload = slices.Clip(part.buffer[payloadOffset:])
	return incomingMessage{Part: part}
}

// readFragment consumes the body of f, and returns the message if that completes it.
func (m *incomingMessage) readFragment(input io.Reader, f *frame) (message Part, isComplete bool, err error) {
	headerSize, start, end := len(m.Header), m.receivedSize, m.receivedSize+f.bodySize
	if m.buffer == nil || end > headerSize+len(m.Payload) {
		return Part{}, false, fmt.Errorf("%w: fragment of %d bytes is outside any message of call %d", errProtocol, f.bodySize, f.callID)
	}
	if _, err := io.ReadFull(input, m.Header[min(start, headerSize):min(end, headerSize)]); err != nil {
		return Part{}, false, err
	}
	if _, err := io.ReadFull(input, m.Payload[max(start-headerSize, 0):max(end-headerSize, 0)]); err != nil {
		return Part{}, false, err
	}
	if m.receivedSize = end; end < headerSize+len(m.Payload) {
		return Part{}, false, nil
	}
	message, *m = m.Part, incomingMessage{}
	return message, true, nil
}
