package store

import "context"

// RunForeground runs a request that a client waits for, on other files of the store's disk.
func (s *Store) RunForeground(request func() error) error { return s.scheduler.RunForeground(request) }

// RunBackground is RunForeground for a request of size bytes that no client waits for.
func (s *Store) RunBackground(ctx context.Context, size int, request func() error) error {
	return s.runBackground(ctx, size, request)
}
