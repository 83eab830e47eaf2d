package s3

import (
	"bytes"
	"context"
	"encoding/xml"
	"io"
	"time"

	"github.com/versity/versitygw/metrics"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3response"

	"github.com/vanterra/gimbal/internal/base/wait"
)

const (
	// keepAliveInterval is how long a completion may send nothing.
	keepAliveInterval = 10 * time.Second
	// maxHeaderDelay is how long a completion holds back its headers for the blob ID. Clients time out after 60 s.
	maxHeaderDelay = 45 * time.Second
	// probeTimeout is how long a completion that is ready to commit waits for a request.
	probeTimeout = 2 * time.Second
)

// confirmCaller returns nil once one of the waiting requests has confirmed its client. One that cannot stops waiting.
func (c *completion) confirmCaller() error {
	for result := make(chan error); ; {
		select {
		case c.probes <- result:
			if <-result == nil {
				return nil
			}
		case <-time.After(probeTimeout):
			return errCallerUnconfirmed
		}
	}
}

// answerProbes calls confirmClient for each probe, until it fails, c is done or keepAliveInterval has passed.
func (c *completion) answerProbes(confirmClient func() error) error {
	for timeout := time.After(keepAliveInterval); ; {
		select {
		case result := <-c.probes:
			err := confirmClient()
			if result <- err; err != nil {
				return err
			}
		case <-c.isDone:
			return nil
		case <-timeout:
			return nil
		}
	}
}

// waitForCompletion returns the result of c, or hands a slow c to streamCompletion.
func (b *backend) waitForCompletion(
	ctx context.Context, c *completion,
) (output s3response.CompleteMultipartUploadResult, _ error) {
	r := getRequest(ctx)
	switch err := c.answerProbes(b.getWriter(ctx).confirmCaller); {
	case err != nil:
		return output, err
	case !wait.IsClosed(c.isDone):
		r.finishResponse, r.isOutcomePending = func() { b.streamCompletion(r, c) }, true
		return output, nil
	case c.err != nil:
		return output, c.err
	}
	r.Set(blobIDHeader, c.object.BlobID.String())
	r.isSkipped = c.isSkipped
	return c.getResult(), nil
}

// waitForBlobID follows a silence of keepAliveInterval. It sends a byte of the status line at that interval, until c has
// its blob ID or is done, or the header has been delayed for maxHeaderDelay.
func (c *completion) waitForBlobID(ctx context.Context, connection clientConnection) {
	for timeout := time.After(maxHeaderDelay - keepAliveInterval); !wait.IsClosed(c.hasBlobID) && !wait.IsClosed(c.isDone); {
		_ = connection.ConfirmPeer(ctx) // The commit confirms the client again.
		select {
		case <-c.hasBlobID:
		case <-c.isDone:
		case <-time.After(keepAliveInterval):
		case <-timeout:
			return
		}
	}
}

// streamCompletion answers as S3 does when a completion is slow: with 200, spaces, and then the result or the error.
func (b *backend) streamCompletion(r *request, c *completion) {
	c.waitForBlobID(b.ctx, r.getConnection())
	if wait.IsClosed(c.hasBlobID) {
		r.Set(blobIDHeader, c.blobID.String())
	} else if wait.IsClosed(c.isDone) && c.err == nil {
		r.Set(blobIDHeader, c.object.BlobID.String())
	}
	requestID, hostID := utils.EnsureRequestIDs(r.Ctx)
	location := string(r.removeBucketFromLocation([]byte(utils.GenerateObjectLocation(r.Ctx, "", c.bucket.Name, c.upload.Key))))
	r.Set("X-Accel-Buffering", "no")
	connection := r.getConnection()
	stream, w := io.Pipe()
	r.Response().SetBodyStream(stream, -1)
	confirmClient := func() error {
		// fasthttp reads the second space only after it has written the first one to the socket.
		for range 2 {
			if _, err := io.WriteString(w, " "); err != nil {
				return err
			}
		}
		return connection.WaitForAcknowledgement(b.ctx)
	}
	go func() {
		_, err := io.WriteString(w, xml.Header)
		for err == nil && !wait.IsClosed(c.isDone) {
			if err = c.answerProbes(confirmClient); err == nil {
				_, err = io.WriteString(w, " ")
			}
		}
		if err == nil {
			b.observer.countRequest(metrics.ActionCompleteMultipartUpload, c.err)
		} else {
			b.observer.countRequest(metrics.ActionCompleteMultipartUpload, errCallerUnconfirmed)
		}
		if err == nil && c.err != nil {
			_, err = w.Write(bytes.TrimPrefix(getErrorResponse(c.err).XMLBody(requestID, hostID), []byte(xml.Header)))
		} else if err == nil {
			result := c.getResult()
			result.Location = &location
			err = xml.NewEncoder(w).Encode(result)
		}
		w.CloseWithError(err)
	}()
}
