package httpserver

import (
	"bufio"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

// testTimeout only turns a hang into a failure.
const testTimeout = time.Minute

var zeros = make([]byte, 256<<10)

// serveTest answers /size/N with N bytes, and has a path for each other kind of response.
func serveTest(w http.ResponseWriter, r *http.Request) {
	var size int
	if _, err := fmt.Sscanf(r.URL.Path, "/size/%d", &size); err == nil {
		w.Header().Set("Content-Length", strconv.Itoa(size))
		for ; size > 0 && err == nil; size -= len(zeros) {
			_, err = w.Write(zeros[:min(size, len(zeros))])
		}
		return
	}
	switch r.URL.Path {
	case "/unchanged":
		w.WriteHeader(http.StatusNotModified)
	case "/redirect":
		http.Redirect(w, r, "/size/1", http.StatusFound)
	case "/short":
		w.Header().Set("Content-Length", "10")
		_, _ = io.WriteString(w, "short")
	default:
		body, _ := io.ReadAll(r.Body)
		text := fmt.Sprintf("%s %s %s %v %q", r.Method, r.Host, r.URL, r.Header, body)
		w.Header().Set("Content-Length", strconv.Itoa(len(text)))
		_, _ = io.WriteString(w, text)
	}
}

func startServer(t testing.TB, config Config) *Server {
	if config.Handler == nil {
		config.Handler = http.HandlerFunc(serveTest)
	}
	if config.GetMaxConnections == nil {
		config.GetMaxConnections = func() int { return 1000 }
	}
	config.Logger = slog.New(slog.DiscardHandler)
	config.RefusalHandler = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusServiceUnavailable)
	})
	server, err := Listen("127.0.0.1:0", config)
	require.NoError(t, err)
	go server.Serve()
	t.Cleanup(server.Close)
	return server
}

// newCertificate returns a Config.GetCertificate, and a client's configuration that trusts it.
func newCertificate(t testing.TB) (func(*tls.ClientHelloInfo) (*tls.Certificate, error), *tls.Config) {
	publicKey, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), DNSNames: []string{"gateway"}}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, key)
	require.NoError(t, err)
	leaf, err := x509.ParseCertificate(encoded)
	require.NoError(t, err)
	clientConfig := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "gateway"}
	clientConfig.RootCAs.AddCert(leaf)
	certificate := &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}
	return func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return certificate, nil }, clientConfig
}

type client struct {
	net.Conn
	reader *bufio.Reader
}

// dialAddress uses TLS unless config is nil.
func dialAddress(t testing.TB, address net.Addr, config *tls.Config) client {
	connection, err := net.Dial("tcp", address.String())
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	if config != nil {
		secure := tls.Client(connection, config)
		return client{secure, bufio.NewReader(secure)}
	}
	return client{connection, bufio.NewReader(connection)}
}

func (c client) beginGet(path string) (*http.Response, error) {
	if _, err := fmt.Fprintf(c, "GET %s HTTP/1.1\r\nHost: gateway\r\n\r\n", path); err != nil {
		return nil, err
	}
	return http.ReadResponse(c.reader, nil)
}

// getStatus reads a whole response, and returns 0 if that fails.
func (c client) getStatus(path string) int {
	response, err := c.beginGet(path)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	if _, err := io.Copy(io.Discard, response.Body); err != nil {
		return 0
	}
	return response.StatusCode
}

// startSlowDownload returns a large body that nobody reads yet.
func startSlowDownload(t *testing.T, server *Server) io.Reader {
	c := dialAddress(t, server.GetAddress(), nil)
	response, err := c.beginGet("/size/50000000") //nolint:bodyclose // With the connection.
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode)
	return response.Body
}

func requireWholeDownload(t *testing.T, body io.Reader) {
	size, err := io.Copy(io.Discard, body)
	require.NoError(t, err)
	require.EqualValues(t, 50_000_000, size)
}

func TestNewcomersAreRefusedWhileEveryConnectionIsBusy(t *testing.T) {
	server := startServer(t, Config{GetMaxConnections: func() int { return 16 }})
	var bodies []io.Reader
	for range 15 {
		bodies = append(bodies, startSlowDownload(t, server))
	}
	time.Sleep(minEvictedIdleTime)
	require.Equal(t, http.StatusServiceUnavailable, dialAddress(t, server.GetAddress(), nil).getStatus("/size/1"))
	for range 50 {
		dialAddress(t, server.GetAddress(), nil)
		require.LessOrEqual(t, server.connections.getCount(), 16)
	}
	for _, body := range bodies {
		requireWholeDownload(t, body)
	}
}

func TestNewcomerReplacesASilentConnectionBeforeAnEstablishedOne(t *testing.T) {
	server := startServer(t, Config{GetMaxConnections: func() int { return 16 }})
	established := dialAddress(t, server.GetAddress(), nil)
	require.Equal(t, http.StatusOK, established.getStatus("/size/1"))
	for range 14 {
		_, err := io.WriteString(dialAddress(t, server.GetAddress(), nil), "GET / HTTP/1.1\r\nHos")
		require.NoError(t, err)
	}
	require.Eventually(t, func() bool { return server.connections.getCount() == 15 }, testTimeout, time.Millisecond)
	time.Sleep(minEvictedIdleTime + 100*time.Millisecond)
	require.Equal(t, http.StatusOK, dialAddress(t, server.GetAddress(), nil).getStatus("/size/1"))
	require.Equal(t, http.StatusOK, established.getStatus("/size/1"))
}

func TestSlowClientHoldsLittleSocketMemory(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux limits the unsent bytes of a socket")
	}
	server := startServer(t, Config{})
	body := startSlowDownload(t, server)
	_, err := io.CopyN(io.Discard, body, 10<<20) // The kernel's send buffer grows meanwhile.
	require.NoError(t, err)
	c := server.connections.listConnections()[0]
	previousSize := -1
	require.Eventually(t, func() bool {
		size := c.GetUnacknowledgedSize()
		defer func() { previousSize = size }()
		return size > 0 && size == previousSize
	}, testTimeout, 100*time.Millisecond)
	require.LessOrEqual(t, previousSize, maxUnsentSize+128<<10)
}

func TestShutdownWaitsForSlowTransfersButNotForIdleConnections(t *testing.T) {
	server := startServer(t, Config{})
	body, idle := startSlowDownload(t, server), dialAddress(t, server.GetAddress(), nil)
	require.Equal(t, http.StatusOK, idle.getStatus("/size/1"))
	result := make(chan error, 1)
	go func() { result <- server.Shutdown(t.Context()) }()
	_, err := idle.reader.ReadByte()
	require.ErrorIs(t, err, io.EOF)
	require.Empty(t, result)
	requireWholeDownload(t, body)
	require.NoError(t, <-result)
}

func TestHTTP2ServesBodiesAndOffersLargeUploadWindows(t *testing.T) {
	getCertificate, clientConfig := newCertificate(t)
	server := startServer(t, Config{GetCertificate: getCertificate, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		serveTest(w, r)
	})})
	transport := &http.Transport{TLSClientConfig: clientConfig, ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	for _, size := range []int64{0, 1, 5000, 16 << 10, 1 << 20, 20<<20 + 1} {
		url := fmt.Sprintf("https://%s/size/%d", server.GetAddress(), size)
		response, err := (&http.Client{Transport: transport}).Get(url)
		require.NoError(t, err)
		receivedSize, err := io.Copy(io.Discard, response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, []any{2, size}, []any{response.ProtoMajor, receivedSize})
	}

	c := dialAddress(t, server.GetAddress(), clientConfig)
	_, err := io.WriteString(c, http2.ClientPreface)
	require.NoError(t, err)
	framer := http2.NewFramer(c, c)
	require.NoError(t, framer.WriteSettings())
	for streamWindow, connectionWindow := uint32(0), uint32(0); streamWindow == 0 || connectionWindow == 0; {
		next, err := framer.ReadFrame()
		require.NoError(t, err)
		if settings, isSettings := next.(*http2.SettingsFrame); isSettings && !settings.IsAck() {
			streamWindow, _ = settings.Value(http2.SettingInitialWindowSize)
			require.EqualValues(t, maxBufferedBodySize, streamWindow)
		} else if update, isUpdate := next.(*http2.WindowUpdateFrame); isUpdate {
			connectionWindow = update.Increment
			require.EqualValues(t, maxBufferedBodySize, initialWindowSize+connectionWindow)
		}
	}
	require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte(putHeaders), EndHeaders: true}))
	for sentSize, window := 0, maxBufferedBodySize; window <= 15<<20; {
		for ; window >= maxReadFrameSize; sentSize, window = sentSize+maxReadFrameSize, window-maxReadFrameSize {
			require.NoError(t, framer.WriteData(1, false, zeros[:maxReadFrameSize]))
		}
		require.Less(t, sentSize, 2<<20)
		next, err := framer.ReadFrame()
		require.NoError(t, err)
		if update, isUpdate := next.(*http2.WindowUpdateFrame); isUpdate && update.StreamID == 0 {
			window += int(update.Increment)
		}
	}
}

func TestPlainRequestToHTTPSGets400(t *testing.T) {
	getCertificate, _ := newCertificate(t)
	server := startServer(t, Config{GetCertificate: getCertificate})
	require.Equal(t, http.StatusBadRequest, dialAddress(t, server.GetAddress(), nil).getStatus("/"))
}
