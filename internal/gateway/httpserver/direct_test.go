package httpserver

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	host        = " HTTP/1.1\r\nHost: gateway\r\n"
	lastRequest = "GET /last" + host + "Connection: close\r\n\r\n"
)

var sampleRequests = []string{
	"GET /echo?a=b" + host + "Range: bytes=1-\r\nrange: bytes=2-\r\n\r\n",
	"GET /size/0" + host + "\r\nGET /size/1000000" + host + "\r\n",
	"HEAD /size/1000" + host + "\r\n",
	"GET /unchanged" + host + "\r\n",
	"GET /short" + host + "\r\n",
	"GET /echo" + host + "Cookie: " + strings.Repeat("a", 2*maxDirectHeaderSize) + "\r\n\r\n",
	"GET /echo" + host + "Cookie: " + strings.Repeat("a", 2*maxHeaderBytes) + "\r\n\r\n",
	"GET /echo" + host + "Content-Length: 0\r\n\r\n",
	"GET /echo" + host + "Content-Length: 18\r\n\r\nGET / HTTP/1.1\r\n\r\n",
	"GET /echo" + host + "Content-Length : 4\r\n\r\nbody",
	"GET /echo" + host + "Content-Length: 0\r\nContent-Length: 4\r\n\r\nbody",
	"GET /echo" + host + "Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n",
	"GET /echo" + host + "Transfer-Encoding: gzip\r\n\r\n",
	"GET /echo" + host + "Expect: nothing\r\n\r\n",
	"GET /echo" + host + "A: b\r\n c\r\n\r\n",
	"GET /echo" + host + "A: b\x00\r\n\r\n",
	"GET /echo" + host + "Host: other\r\n\r\n",
	"GET /echo HTTP/1.1\r\n\r\n",
	"GET /echo HTTP/1.1\r\nHost: a b\r\n\r\n",
	"GET /echo HTTP/1.1\nHost: gateway\n\n",
	"GET /echo HTTP/1.0\r\n\r\n",
	"GET /echo HTTP/2.0\r\nHost: gateway\r\n\r\n",
	"GET http://other/echo" + host + "\r\n",
	"GET /%zz" + host + "\r\n",
	"PUT /echo" + host + "Content-Length: 4\r\n\r\nbody",
}

// describeExchange sends request between two others, and describes the responses.
func describeExchange(c client, request string) (responses []string) {
	go func() { _, _ = io.WriteString(c, "GET /first"+host+"\r\n"+request+lastRequest) }()
	for {
		var original *http.Request
		if len(responses) == 1 && strings.HasPrefix(request, "HEAD") {
			original = &http.Request{Method: http.MethodHead}
		}
		response, err := http.ReadResponse(c.reader, original)
		if err != nil {
			return responses
		}
		body, err := io.ReadAll(response.Body)
		response.Body.Close()
		responses = append(responses, fmt.Sprintln(response.Status, response.ContentLength, response.Close,
			response.Header.Get("Date") != "", err, len(body), string(body[:min(len(body), 200)])))
	}
}

func TestResponsesEqualThoseOfNetHTTP(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	reference := NewGeneralServer(http.HandlerFunc(serveTest))
	go func() { _ = reference.Serve(listener) }()
	defer reference.Close()
	getCertificate, clientConfig := newCertificate(t)
	servers := map[*Server]*tls.Config{
		startServer(t, Config{}): nil, startServer(t, Config{GetCertificate: getCertificate}): clientConfig,
	}
	for _, request := range sampleRequests {
		expected := describeExchange(dialAddress(t, listener.Addr(), nil), request)
		require.GreaterOrEqual(t, len(expected), 2, "%.100q", request)
		for server, config := range servers {
			require.Equal(t, expected, describeExchange(dialAddress(t, server.GetAddress(), config), request),
				"%.100q", request)
		}
	}
}

func TestBodyWithoutALengthEndsWithTheConnection(t *testing.T) {
	responses := describeExchange(dialAddress(t, startServer(t, Config{}).GetAddress(), nil),
		"GET /redirect"+host+"\r\n")
	require.Len(t, responses, 2)
	require.Contains(t, responses[1], `302 Found -1 true true <nil> 30 <a href="/size/1">`)
}

func TestPanicResetsOnlyItsConnection(t *testing.T) {
	server := startServer(t, Config{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, _ = io.WriteString(w, "start"); r.URL.Path == "/panic" {
			panic("test")
		}
	})})
	require.Zero(t, dialAddress(t, server.GetAddress(), nil).getStatus("/panic"))
	require.Equal(t, http.StatusOK, dialAddress(t, server.GetAddress(), nil).getStatus("/"))
}

// A request that parseRead accepts must equal that of net/http, and end where net/http would end it.
func FuzzParseRead(f *testing.F) {
	for _, request := range sampleRequests {
		f.Add([]byte(request))
	}
	for _, target := range []string{"/", "//a/../b/.", "/a-._~Z9/", "/a?b", "/a?", "/a%2Fb", "/a%", "/a#b", "/a:b", "/é", "/a b", "/a\x00"} {
		f.Add([]byte("GET " + target + " HTTP/1.1\r\nHost: a\r\n\r\n"))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		request, size := parseRead(input)
		if request == nil {
			return
		}
		reader := bufio.NewReader(bytes.NewReader(input))
		expected, err := http.ReadRequest(reader)
		require.NoError(t, err)
		require.Equal(t, expected, request)
		_, err = io.Copy(io.Discard, expected.Body)
		require.NoError(t, err)
		rest, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Len(t, rest, len(input)-size)
	})
}
