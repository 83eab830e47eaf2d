package rpc

import (
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/transport/tcp"
)

const (
	// maxUnsentSize limits what the kernel holds for a peer that is not reading.
	maxUnsentSize = 64 << 10
	// readAheadSize is the most that one read system call returns.
	readAheadSize = 128 << 10
	// maxKeptOutputSize exceeds any one write. It limits the answers to key updates.
	maxKeptOutputSize = 4 * maxControlSize
	// The sizes of a TLS 1.3 record (RFC 8446, section 5.2).
	recordHeaderSize     = 5
	maxRecordContentSize = 1 << 14
	maxRecordSize        = recordHeaderSize + maxRecordContentSize + 256
)

// getRecordSize returns the length of the TLS record that data starts with, or of its header if that is incomplete.
func getRecordSize(data []byte) int {
	if len(data) < recordHeaderSize {
		return recordHeaderSize
	}
	return recordHeaderSize + int(binary.BigEndian.Uint16(data[3:]))
}

// socket batches the reads below crypto/tls, and gives it only whole records. It holds no buffer while it is idle.
type socket struct {
	*tcp.Conn

	waitForInput func() error // calls fillInput
	input        []byte
	unread       []byte // the part of input after the last returned record
	record       []byte // the part of that record that Read has not returned
	readErr      error

	// isPolled makes Write keep its records until sendKeptOutput. A polled reader must not block, but crypto/tls writes
	// on the reader's goroutine after a key update or a bad record.
	isPolled    bool
	outputMutex sync.Mutex
	output      []byte // from bufferpool, or nil
}

// newSocket takes ownership of connection.
func newSocket(connection *tcp.Conn) *socket {
	connection.SetMaxUnsentSize(maxUnsentSize)
	connection.SeparateWrites()
	s := &socket{Conn: connection}
	s.waitForInput = connection.NewInputWaiter(s.fillInput)
	return s
}

// Read stops at the end of a record, so the buffer of crypto/tls never grows beyond one.
func (s *socket) Read(data []byte) (_ int, err error) {
	if len(s.record) == 0 {
		s.record, err = s.readRecord()
	}
	count := copy(data, s.record)
	if s.record = s.record[count:]; len(s.record) == 0 {
		s.record = nil // An empty slice would keep input alive.
	}
	return count, err
}

// readRecord returns the next record, which the caller may modify and use until the next call.
func (s *socket) readRecord() ([]byte, error) {
	for s.readErr == nil {
		size := getRecordSize(s.unread)
		if size > maxRecordSize {
			return nil, fmt.Errorf("tls: record has %d bytes, expected at most %d", size, maxRecordSize)
		}
		if size <= len(s.unread) {
			record := s.unread[:size]
			s.unread = s.unread[size:]
			return record, nil
		}
		if s.isPolled { // It waits before its first read.
			s.moveUnread(len(s.unread))
		}
		if err := s.waitForInput(); err != nil {
			return nil, err
		}
	}
	return nil, s.readErr
}

// fillInput returns false if the socket has no data yet.
func (s *socket) fillInput(descriptor uintptr) bool {
	s.moveUnread(readAheadSize)
	count, err := s.ReadAvailable(descriptor, s.input[len(s.unread):])
	if s.unread, s.readErr = s.input[:len(s.unread)+count], err; count > 0 || err != nil {
		return true
	}
	s.moveUnread(len(s.unread))
	return false
}

// moveUnread moves the unread bytes to the start of a buffer of the given size.
func (s *socket) moveUnread(size int) {
	previous := s.input
	if size == len(previous) {
		s.unread = previous[:copy(previous, s.unread)]
		return
	}
	if s.input = nil; size > 0 {
		s.input = bufferpool.Get(size)
	}
	s.unread = s.input[:copy(s.input, s.unread)]
	bufferpool.Put(previous)
}

func (s *socket) Write(data []byte) (int, error) {
	if !s.isPolled {
		return s.Conn.Write(data)
	}
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	if len(s.output) > maxKeptOutputSize {
		return 0, fmt.Errorf("tls: %d bytes of records are unsent, expected at most %d", len(s.output), maxKeptOutputSize)
	}
	if s.output == nil {
		s.output = bufferpool.GetTransient(len(data))[:0]
	}
	s.output = append(s.output, data...)
	return len(data), nil
}

// sendKeptOutput sends what Write has kept. Only the connection's writer calls it.
func (s *socket) sendKeptOutput() error {
	s.outputMutex.Lock()
	output := s.output
	s.output = nil
	s.outputMutex.Unlock()
	defer bufferpool.Put(output)
	_, err := s.Conn.Write(output)
	return err
}
