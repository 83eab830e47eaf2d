package httpserver

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"github.com/vanterra/gimbal/internal/base/knownbug"
)

const putHeaders = "\x02\x03PUT\x87\x04\x07/size/0\x01\x01a" // HPACK of PUT https://a/size/0

// uploadClient uploads through an inputLimitedConn to net/http, in virtual time.
type uploadClient struct {
	t      *testing.T
	conn   net.Conn
	framer *http2.Framer

	mutex sync.Mutex
	// windowSizes has the unused window of the connection and of stream 1.
	windowSizes [2]int
}

// startUpload opens a connection and stream 1, whose handler reads readSize bytes and responds after a minute.
func startUpload(t *testing.T, budget *windowBudget, readSize int64) *uploadClient {
	clientConn, serverConn := net.Pipe()
	limited := newInputLimitedConn(serverConn, budget)
	server := NewGeneralServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.CopyN(io.Discard, countedBody{r.Body, limited, r.Context()}, readSize)
		select {
		case <-r.Context().Done():
		case <-time.After(time.Minute):
		}
	}))
	server.Protocols = new(http.Protocols)
	server.Protocols.SetUnencryptedHTTP2(true)
	streams := make(chan net.Conn, 1)
	streams <- limited
	go func() { _ = server.Serve(pipeListener{streamListener{&Server{ctx: t.Context()}, streams}}) }()
	context.AfterFunc(t.Context(), func() { clientConn.Close() })

	c := &uploadClient{t: t, conn: clientConn, framer: http2.NewFramer(clientConn, clientConn), windowSizes: [2]int{initialWindowSize}}
	go c.readFrames()
	_, err := io.WriteString(clientConn, http2.ClientPreface)
	require.NoError(t, err)
	require.NoError(t, c.framer.WriteSettings())
	require.NoError(t, c.openStream(1))
	return c
}

type pipeListener struct{ streamListener }

func (pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func (c *uploadClient) openStream(streamID uint32) error {
	return c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: []byte(putHeaders), EndHeaders: true})
}

func (c *uploadClient) readFrames() {
	for frame, err := c.framer.ReadFrame(); err == nil; frame, err = c.framer.ReadFrame() {
		c.mutex.Lock()
		switch frame := frame.(type) {
		case *http2.SettingsFrame:
			size, _ := frame.Value(http2.SettingInitialWindowSize)
			c.windowSizes[1] += int(size)
		case *http2.WindowUpdateFrame:
			c.windowSizes[frame.StreamID] += int(frame.Increment)
		}
		c.mutex.Unlock()
	}
}

func (c *uploadClient) getWindowSize() int {
	synctest.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return min(c.windowSizes[0], c.windowSizes[1])
}

// sendData sends size bytes within the windows, and sleeps for frameInterval after each frame.
func (c *uploadClient) sendData(size int, frameInterval time.Duration) {
	for size > 0 {
		frameSize := min(size, c.getWindowSize(), maxReadFrameSize)
		require.Positive(c.t, frameSize)
		require.NoError(c.t, c.framer.WriteData(1, false, zeros[:frameSize]))
		c.mutex.Lock()
		size, c.windowSizes = size-frameSize, [2]int{c.windowSizes[0] - frameSize, c.windowSizes[1] - frameSize}
		c.mutex.Unlock()
		time.Sleep(frameInterval)
	}
}

func requireWindowAfter2MiB(t *testing.T, budget *windowBudget, minSize int) {
	c := startUpload(t, budget, 1<<30)
	c.sendData(2<<20, 0)
	require.Greater(t, c.getWindowSize(), minSize)
}

func TestEndedUploadsReleaseTheWindowBudget(t *testing.T) {
	for name, endUpload := range map[string]func(*uploadClient) error{
		"end of the body":   func(c *uploadClient) error { return c.framer.WriteData(1, true, nil) },
		"reset":             func(c *uploadClient) error { return c.framer.WriteRSTStream(1, http2.ErrCodeCancel) },
		"closed connection": func(c *uploadClient) error { return c.conn.Close() },
		"early response":    func(*uploadClient) error { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var budget windowBudget
				for range 12 {
					c := startUpload(t, &budget, 2<<20)
					c.sendData(2<<20, 0)
					synctest.Wait()
					require.NoError(t, endUpload(c))
				}
				if name == "early response" {
					time.Sleep(time.Minute)
				}
				synctest.Wait()
				require.Zero(t, budget.grantedSize)
				requireWindowAfter2MiB(t, &budget, 15<<20)
			})
		})
	}
}

func TestSlowUploadsLeaveTheWindowBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var budget windowBudget
		for range 12 {
			c := startUpload(t, &budget, 1<<30)
			c.sendData(512<<10, 0)
			c.sendData(5<<20, 100*time.Millisecond)
		}
		requireWindowAfter2MiB(t, &budget, 10<<20)
	})
}

func TestStalledUploadsLeaveTheWindowBudget(t *testing.T) {
	knownbug.ExpectFailure(t, 518)
	synctest.Test(t, func(t *testing.T) {
		var budget windowBudget
		for range 12 {
			startUpload(t, &budget, 1<<30).sendData(2<<20, 0)
		}
		time.Sleep(10 * time.Second)
		requireWindowAfter2MiB(t, &budget, 10<<20)
	})
}

func TestWindowGrantsStayWithinTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const uploadCount = 100
		var budget windowBudget
		bufferedSize := 0
		for index := range uploadCount {
			c := startUpload(t, &budget, 1<<20)
			c.sendData(1<<20, 0)
			windowSize := c.getWindowSize()
			c.sendData(windowSize, 0)
			bufferedSize += windowSize
			require.NoError(t, c.framer.WriteData(1, index%2 == 0, nil)) // The end of a body frees no buffer.
		}
		require.LessOrEqual(t, bufferedSize, windowBudgetSize+uploadCount*maxBufferedBodySize)
		time.Sleep(time.Minute)
		requireWindowAfter2MiB(t, &budget, 15<<20)
	})
}

func TestDataBeyondAnAdvertisedWindowClosesTheConnection(t *testing.T) {
	for name, test := range map[string]struct {
		readSize int64
		streamID uint32
	}{"stream": {readSize: maxReadFrameSize, streamID: 1}, "connection": {streamID: 3}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startUpload(t, new(windowBudget), test.readSize)
				c.sendData(int(test.readSize), 0)
				c.sendData(c.getWindowSize(), 0)
				if test.streamID != 1 {
					require.NoError(t, c.openStream(test.streamID))
				}
				require.NoError(t, c.framer.WriteData(test.streamID, false, nil))
				_ = c.framer.WriteData(test.streamID, false, zeros[:1]) // The connection may close during the write.
				synctest.Wait()
				require.ErrorIs(t, c.framer.WritePing(false, [8]byte{}), io.ErrClosedPipe)
			})
		})
	}
}
