package client

import (
	"context"
	"fmt"
	"net/http"
	"time"
)

// Info describes a stored blob, as the gateway reports it. GetCertificate gives signed values.
type Info struct {
	ID          ID     `json:"blob_id"`
	Size        int64  `json:"size"`
	ContentType string `json:"content_type"`
	// ExpiresAt is nil if the blob never expires.
	ExpiresAt *time.Time `json:"expires_at"`
}

// Stat describes a blob without reading its content.
func (c *Client) Stat(ctx context.Context, id ID) (*Info, error) {
	info := &Info{ID: id}
	err := c.sendWithRetries(ctx, request{method: http.MethodHead, path: getBlobPath(id)}, func(response *http.Response) error {
		info.Size, info.ContentType = response.ContentLength, response.Header.Get("Content-Type")
		if header := response.Header.Get("X-Expires-At"); header != "" {
			info.ExpiresAt = new(time.Time)
			return info.ExpiresAt.UnmarshalText([]byte(header))
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("stat %s: %w", id, err)
	}
	return info, nil
}

// Delete deletes a blob. Gateways stop serving it within 60 seconds.
func (c *Client) Delete(ctx context.Context, id ID) error {
	r := request{method: http.MethodDelete, path: getBlobPath(id), needsToken: true}
	if err := c.sendWithRetries(ctx, r, func(*http.Response) error { return nil }); err != nil {
		return fmt.Errorf("delete %s: %w", id, err)
	}
	return nil
}
