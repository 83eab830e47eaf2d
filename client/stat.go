package client

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"
)

// Info describes a stored blob, as the gateway reports it to this caller. GetCertificate gives signed values.
type Info struct {
	ID          ID     `json:"blob_id"`
	Size        int64  `json:"size"`
	ContentType string `json:"content_type"`
	// ExpiresAt is nil if the blob never expires.
	ExpiresAt  *time.Time `json:"expires_at"`
	Visibility Visibility `json:"visibility"`
}

// Stat describes a blob without reading its content.
func (c *Client) Stat(ctx context.Context, id ID, list ...Option) (*Info, error) {
	var info Info
	r := newReadRequest(http.MethodHead, id, applyOptions(list))
	err := c.retryAttempts(ctx, &r, func(baseURL string) error {
		response, err := c.openRead(ctx, baseURL, &r, 0)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		info, err = parseInfo(id, response.ContentLength, response.Header)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("stat %s: %w", id, err)
	}
	return &info, nil
}

func parseInfo(id ID, size int64, header http.Header) (Info, error) {
	info := Info{ID: id, Size: size, ContentType: header.Get("Content-Type"), Visibility: Public}
	// A proxy may remove or rewrite the entity tag, but must not answer with another blob's.
	if tag, err := ParseID(strings.Trim(header.Get("Etag"), `W/"`)); err == nil && tag != id {
		return info, fmt.Errorf("%w: the response is for blob %s", ErrMismatch, tag)
	}
	if strings.Contains(header.Get("Cache-Control"), "private") {
		info.Visibility = Private
	}
	if text := header.Get("X-Expires-At"); text != "" {
		info.ExpiresAt = new(time.Time)
		return info, info.ExpiresAt.UnmarshalText([]byte(text))
	}
	return info, nil
}
