package client

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
)

// maxTokenInfoSize leaves room for the names of thousands of service tokens.
const maxTokenInfoSize = 1 << 20

// TokenInfo is the owner and the rights of a token.
type TokenInfo struct {
	Owner        string `json:"owner"`
	CanDelete    bool   `json:"can_delete"`
	CanDeleteAll bool   `json:"can_delete_all"`
	// Issuer and Scope are the claims of a signed token. Any other token may read and write.
	Issuer string `json:"issuer"`
	Scope  string `json:"scope"`
	// The other fields are set only for a service token of S3. Fingerprint identifies it, and ServiceTokenNames has the
	// name of each unrevoked service token by its fingerprint.
	IsS3Service       bool              `json:"is_s3_service"`
	Fingerprint       string            `json:"fingerprint"`
	ServiceTokenNames map[string]string `json:"service_token_names"`
}

// DescribeToken asks a gateway about the client's token. It returns ErrUnauthorized if that is unknown or revoked.
func (c *Client) DescribeToken(ctx context.Context) (*TokenInfo, error) {
	var info TokenInfo
	r := request{method: http.MethodGet, path: "/v1/token", needsToken: true}
	err := c.sendWithRetries(ctx, r, func(response *http.Response) error {
		return json.NewDecoder(io.LimitReader(response.Body, maxTokenInfoSize)).Decode(&info)
	})
	if err != nil {
		return nil, fmt.Errorf("describe the token: %w", err)
	}
	return &info, nil
}
