package tcp

import (
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// readPolled passes the input of conn to onInput, and returns the error that ends it.
func readPolled(conn *Conn, bufferSize int, onInput func([]byte)) (err error) {
	buffer, count := make([]byte, bufferSize), 0
	var readErr error
	waitForInput := conn.NewInputWaiter(func(descriptor uintptr) bool {
		count, readErr = conn.ReadAvailable(descriptor, buffer)
		return count > 0 || readErr != nil
	})
	conn.RunPolledReader(func() {
		for err == nil {
			if err = waitForInput(); err == nil {
				onInput(buffer[:count])
				err = readErr
			}
		}
	})
	return err
}

func TestPolledReadersReceiveAllInputAndItsEnd(t *testing.T) {
	var tasks sync.WaitGroup
	for seed := range byte(40) {
		receiver, sender := newConnPair(t)
		source, expected := rand.NewChaCha8([32]byte{seed}), make([]byte, 300_000)
		_, _ = source.Read(expected)
		tasks.Go(func() {
			defer sender.Close()
			for rest, random := expected, rand.New(source); len(rest) > 0; {
				count, err := sender.Write(rest[:min(1+random.IntN(1<<random.IntN(17)), len(rest))])
				if rest = rest[count:]; !assert.NoError(t, err) {
					return
				}
			}
		})
		tasks.Go(func() {
			var actual []byte
			assert.ErrorIs(t, readPolled(receiver, 3000, func(data []byte) { actual = append(actual, data...) }), io.EOF)
			assert.Equal(t, expected, actual)
		})
	}
	tasks.Wait()
}

func TestCloseEndsPolledReader(t *testing.T) {
	for index := range 50 {
		receiver, _ := newConnPair(t)
		if index == 0 {
			receiver.Close()
		} else {
			go receiver.Close()
		}
		require.ErrorIs(t, readPolled(receiver, 1, func([]byte) {}), net.ErrClosed)
	}
}

func TestPolledReadersWithEndlessInputStarveNoOther(t *testing.T) {
	var tasks, started sync.WaitGroup
	defer tasks.Wait()
	for range 80 {
		receiver, sender := newConnPair(t)
		defer sender.Close()
		defer receiver.Close()
		sender.SetMaxUnsentSize(16 << 10)
		started.Add(1)
		markStarted := sync.OnceFunc(started.Done)
		tasks.Go(func() { _, _ = io.Copy(sender, rand.NewChaCha8([32]byte{})) })
		tasks.Go(func() { _ = readPolled(receiver, 1, func([]byte) { markStarted() }) })
		started.Wait()
	}
}
