package client

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/vanterra/gimbal/internal/blob/frame"
)

// openFrames is openBody for WithChecksums.
func (r *RangeReader) openFrames(baseURL string) error {
	frameRequest := r.request
	frameRequest.path, frameRequest.byteRange = r.request.path+"/frames/"+r.formatRemainder(), ""
	response, err := r.client.openRead(r.ctx, baseURL, &frameRequest, r.offset) //nolint:bodyclose // Close closes it.
	r.request.downloadURL = frameRequest.downloadURL
	if refusal, _ := errors.AsType[*StatusError](err); refusal != nil &&
		refusal.StatusCode == http.StatusNotFound && refusal.Code != "not_found" {
		// A proxy's 404, or one with a damaged body, does not prove the absence of the blob.
		return networkError{fmt.Errorf("response has status 404 and the code %q, expected not_found", refusal.Code)}
	} else if err != nil {
		return err
	}
	r.body = response.Body
	size, err := strconv.ParseUint(response.Header.Get(frame.BlobSizeHeader), 10, 63)
	if err != nil {
		return networkError{fmt.Errorf("response has an invalid %s: %w", frame.BlobSizeHeader, err)}
	}
	// An empty range has no frame whose checksum would cover the size.
	if size == 0 && r.Info.ID != emptyBlobID {
		return networkError{fmt.Errorf("%s is 0, but the ID is not that of the empty blob", frame.BlobSizeHeader)}
	}
	if err := r.setInfo(int64(size), response.Header); err != nil {
		return err
	}
	r.body = frame.NewDecoder(r.body, frame.Range{ID: r.Info.ID, BlobSize: r.Info.Size, Offset: r.offset, Length: min(r.end, r.chunkEnd) - r.offset})
	return nil
}
