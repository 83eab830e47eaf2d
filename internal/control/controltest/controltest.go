// Package controltest provides a control.StateStore for tests and simulations.
package controltest

import (
	"context"
	"fmt"
	"sync"
)

// MemoryStore holds the state in memory. The zero value is empty and leads.
type MemoryStore struct {
	mutex   sync.Mutex
	data    []byte
	version int64
}

// IsLeader returns true. Embed the store to control leadership.
func (*MemoryStore) IsLeader() bool { return true }

// Load implements control.StateStore.
func (s *MemoryStore) Load(context.Context) ([]byte, int64, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.data, s.version, nil
}

// CompareAndSwap implements control.StateStore.
func (s *MemoryStore) CompareAndSwap(_ context.Context, version int64, data []byte) (int64, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if version != s.version {
		return 0, fmt.Errorf("the state has version %d, expected %d", s.version, version)
	}
	s.data, s.version = data, version+1
	return s.version, nil
}

// Clone returns an independent copy, which stands for a disk image to roll back to.
func (s *MemoryStore) Clone() *MemoryStore {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &MemoryStore{data: s.data, version: s.version}
}
