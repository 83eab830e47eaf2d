package catalog

import (
	"io"
	"net"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

func TestServerWithoutFsyncIsRefused(t *testing.T) {
	t.Parallel()
	_, err := Open(t.Context(), catalogtest.StartPostgres(t, "fsync=off"))
	require.ErrorContains(t, err, "fsync=off")
}

func TestWritesThatWaitForALockDelayNoRead(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f fixture) {
		var writes sync.WaitGroup
		defer writes.Wait()
		isReadDone := make(chan struct{})
		defer close(isReadDone)
		for range 30 {
			writes.Go(func() {
				_ = f.DeleteObject(t.Context(), f.bucket, "key", func(*Object) error { <-isReadDone; return nil })
			})
		}
		require.Eventually(t, func() bool { return f.writer.Stats().WaitCount > 0 }, time.Minute, time.Millisecond)
		_, err := f.GetBucket(t.Context(), f.bucket.Name)
		require.NoError(t, err)
	})
}

// firewallWriter discards its input once the firewall has left the generation in which its connection was accepted.
type firewallWriter struct {
	io.Writer
	generation         *atomic.Int32
	acceptedGeneration int32
}

func (w firewallWriter) Write(content []byte) (int, error) {
	if w.generation.Load() != w.acceptedGeneration {
		return len(content), nil
	}
	return w.Writer.Write(content)
}

// startFirewall returns the address of a proxy to target, and a function that makes it forget the open connections.
func startFirewall(t *testing.T, target string) (address string, forgetConnections func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	var generation atomic.Int32
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			server, err := net.Dial("tcp", target)
			if err != nil {
				client.Close()
				continue
			}
			for destination, source := range map[net.Conn]net.Conn{client: server, server: client} {
				writer := firewallWriter{destination, &generation, generation.Load()}
				go func() {
					_, _ = io.Copy(writer, source)
					destination.Close()
				}()
			}
		}
	}()
	return listener.Addr().String(), func() { generation.Add(1) }
}

func TestReadSucceedsAfterIdleConnectionsAreDropped(t *testing.T) {
	t.Parallel()
	location, err := url.Parse(catalogtest.StartPostgres(t, "fsync=on"))
	require.NoError(t, err)
	var forgetConnections func()
	location.Host, forgetConnections = startFirewall(t, location.Host)
	f := openFixture(t, location.String())
	var reads sync.WaitGroup
	for range 5 {
		reads.Go(func() {
			_, err := f.reader.ExecContext(t.Context(), "SELECT pg_sleep(0.2)")
			assert.NoError(t, err)
		})
	}
	reads.Wait()
	time.Sleep(1500 * time.Millisecond)
	forgetConnections()
	_, err = f.GetBucket(t.Context(), f.bucket.Name)
	require.NoError(t, err)
}
