package rpc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/vanterra/gimbal/internal/bufferpool"
)

const (
	// readAheadSize is the most that one read system call returns.
	readAheadSize = 128 << 10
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

// socket batches the system calls below crypto/tls, and wakes it only for whole records. It holds no buffer while it is idle.
type socket struct {
	net.Conn
	raw syscall.RawConn

	readAhead func(descriptor uintptr) bool // fillInput, bound once to save an allocation per read
	input     []byte
	unread    []byte // the part of input after the last returned record
	record    []byte // the part of that record that Read has not returned
	wakeSize  int    // the socket's SO_RCVLOWAT
	readErr   error
	// With hasTimestamps, arrivedAt is when the kernel received the end of input, or zero.
	hasTimestamps bool
	arrivedAt     time.Time

	writeMutex  sync.Mutex                    // the reader also writes: alerts and key updates
	output      []byte                        // if not nil, collects writes
	writeBehind func(descriptor uintptr) bool // drainOutput
	unwritten   []byte
	writeErr    error
}

// newSocket takes ownership of tcp.
func newSocket(tcp net.Conn) (*socket, error) {
	raw, err := tcp.(*net.TCPConn).SyscallConn()
	var optionErr error
	if err == nil {
		err = raw.Control(func(descriptor uintptr) { optionErr = configureSocket(int(descriptor)) })
	}
	if err := errors.Join(err, optionErr); err != nil {
		tcp.Close()
		return nil, err
	}
	s := &socket{Conn: tcp, raw: raw, wakeSize: 1}
	s.readAhead, s.writeBehind = s.fillInput, s.drainOutput
	return s, nil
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
		if err := s.raw.Read(s.readAhead); err != nil {
			return nil, err
		}
	}
	return nil, s.readErr
}

// fillInput returns false if the socket has no data yet.
func (s *socket) fillInput(descriptor uintptr) bool {
	s.moveUnread(readAheadSize)
	count, err := 0, error(syscall.EINTR)
	for errors.Is(err, syscall.EINTR) {
		if s.hasTimestamps {
			count, s.arrivedAt, err = readSocketWithTime(int(descriptor), s.input[len(s.unread):])
		} else {
			count, err = readSocket(int(descriptor), s.input[len(s.unread):])
		}
	}
	switch {
	case count > 0:
		s.unread = s.input[:len(s.unread)+count]
	case errors.Is(err, syscall.EAGAIN):
		s.moveUnread(len(s.unread))
		s.readErr = s.updateWakeSize(int(descriptor))
		return s.readErr != nil
	case err == nil:
		s.readErr = io.EOF
	default:
		s.readErr = err
	}
	return true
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

// updateWakeSize keeps the kernel from waking the reader before the current record is complete. On a slow link, its
// packets arrive one by one.
func (s *socket) updateWakeSize(descriptor int) error {
	size := 1
	if len(s.unread) >= recordHeaderSize {
		size = getRecordSize(s.unread) - len(s.unread)
	}
	if size == s.wakeSize {
		return nil
	}
	s.wakeSize = size
	return setSocketWakeSize(descriptor, size)
}

func (s *socket) Write(data []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.output != nil {
		s.output = append(s.output, data...)
	} else if err := s.writeAll(data); err != nil {
		return 0, err
	}
	return len(data), nil
}

// batchWrites sends what write produces, about size bytes, in one system call.
func (s *socket) batchWrites(size int, write func() error) error {
	output := bufferpool.GetTransient(size)
	defer bufferpool.Put(output)
	s.writeMutex.Lock()
	s.output = output[:0]
	s.writeMutex.Unlock()

	err := write()

	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err == nil {
		err = s.writeAll(s.output)
	}
	s.output = nil
	return err
}

// writeAll blocks until the kernel has data. The caller holds writeMutex.
func (s *socket) writeAll(data []byte) error {
	s.unwritten, s.writeErr = data, nil
	err := s.raw.Write(s.writeBehind)
	s.unwritten = nil
	return errors.Join(err, s.writeErr)
}

// drainOutput returns false if the socket has no room for the rest.
func (s *socket) drainOutput(descriptor uintptr) bool {
	for len(s.unwritten) > 0 && s.writeErr == nil {
		switch count, err := writeSocket(int(descriptor), s.unwritten); {
		case err == nil:
			s.unwritten = s.unwritten[count:]
		case errors.Is(err, syscall.EAGAIN):
			return false
		case !errors.Is(err, syscall.EINTR):
			s.writeErr = err
		}
	}
	return true
}
