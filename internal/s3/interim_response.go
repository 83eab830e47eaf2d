package s3

import (
	"context"
	"io"
	"regexp"
	"strings"
	"time"
)

// nginx takes the first interim response for the final one, and all later bytes for its body. It removes
// X-Accel-Buffering, so another nginx in front of it forwards only full buffers, which have 4 or 8 KiB by default.
const (
	interimHeader = "HTTP/1.1 100 Continue\r\nX-Accel-Buffering: no\r\n"
	// paddedInterimSize is no larger, because other proxies parse each interim response, and limit its size.
	paddedInterimSize = 8 << 10
	finalPaddingSize  = 256 << 10
)

var paddedInterimResponse = interimHeader + "X-Padding: " +
	strings.Repeat("0", paddedInterimSize-len(interimHeader+"X-Padding: \r\n\r\n")) + "\r\n\r\n"

var pythonClientPattern = regexp.MustCompile(`(?i)botocore|^(aws-cli|python-requests|python-urllib3?)/`)

// usesPythonHTTPClient reports whether userAgent is built on http.client, which skips every 100 Continue and has no HTTP/2.
func usesPythonHTTPClient(userAgent string) bool { return pythonClientPattern.MatchString(userAgent) }

// startInterimResponses is startKeepAlive for a client that may be behind nginx, whose timeout no part of a header restarts.
// If one has been sent, stop calls onSent. The final response must then close the connection, after writeFinalPadding.
func startInterimResponses(ctx context.Context, connection io.Writer, startTime time.Time, onSent func()) (stop func()) {
	isSent := false
	stopTimer := startKeepAliveTimer(ctx, startTime, func(context.Context) {
		if !isSent { // The first one must fit into nginx's buffer for a header.
			_, _ = io.WriteString(connection, interimHeader+"\r\n")
		}
		isSent = true
		_, _ = io.WriteString(connection, paddedInterimResponse)
	})
	return func() {
		if stopTimer(); isSent {
			onSent()
		}
	}
}

// writeFinalPadding flushes the final response from the buffer of an nginx whose upstream is another nginx, which keeps
// their connection open. The client reads nothing after a response with Connection: close.
func writeFinalPadding(connection io.Writer) {
	_, _ = io.WriteString(connection, strings.Repeat("\r\n", finalPaddingSize/2)) // It fails if the client has its response.
}
