package rpc

import (
	"errors"
	"io"
	"net"
	"sync"
	"syscall"

	"github.com/vanterra/gimbal/internal/bufferpool"
)

// readAheadSize is the most that one read system call returns.
const readAheadSize = 128 << 10

// socket batches the system calls below crypto/tls. It holds no buffer while it is idle.
type socket struct {
	net.Conn
	raw       syscall.RawConn
	readAhead func(descriptor uintptr) bool // fillInput, bound once to save an allocation per read
	input     []byte
	unread    []byte // the unconsumed end of input
	readErr   error

	writeMutex  sync.Mutex                    // the reader also writes: alerts and key updates
	output      []byte                        // if not nil, collects writes
	writeBehind func(descriptor uintptr) bool // drainOutput
	unwritten   []byte
	writeErr    error
}

func (s *socket) Write(data []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.output == nil {
		if err := s.writeAll(data); err != nil {
			return 0, err
		}
		return len(data), nil
	}
	s.output = append(s.output, data...)
	return len(data), nil
}

func (s *socket) Read(data []byte) (int, error) {
	if s.input == nil {
		if err := s.raw.Read(s.readAhead); err != nil {
			return 0, err
		}
		if s.readErr != nil {
			return 0, s.readErr
		}
	}
	count := copy(data, s.unread)
	if s.unread = s.unread[count:]; len(s.unread) == 0 {
		bufferpool.Put(s.input)
		s.input, s.unread = nil, nil
	}
	return count, nil
}

// fillInput returns false if the socket has no data yet.
func (s *socket) fillInput(descriptor uintptr) bool {
	input := bufferpool.Get(readAheadSize)
	count, err := readSocket(int(descriptor), input)
	for errors.Is(err, syscall.EINTR) {
		count, err = readSocket(int(descriptor), input)
	}
	if count > 0 {
		s.input, s.unread = input, input[:count]
		return true
	}
	bufferpool.Put(input)
	if errors.Is(err, syscall.EAGAIN) {
		return false
	}
	if s.readErr = err; err == nil {
		s.readErr = io.EOF
	}
	return true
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
