package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/vanterra/gimbal/internal/base/textfile"
	"github.com/vanterra/gimbal/internal/committee"
)

// MaxCertificateJSONSize limits the JSON form of a Certificate.
const MaxCertificateJSONSize = 2 * committee.MaxCertificateSize

// Certificate is a verified proof that a quorum of shards has saved a blob. Its fields come from the
// signed content of Encoded. Its JSON form extends the gateway's answer to an upload.
type Certificate struct {
	ID   ID    `json:"blob_id"`
	Size int64 `json:"size"`
	// Owner and Reference name the certified reference. Both are empty for a blob stored in format 1.
	Owner      string     `json:"owner"`
	Reference  string     `json:"reference"`
	Visibility Visibility `json:"visibility"`
	// ExpiresAt is nil if the reference never expires.
	ExpiresAt *time.Time `json:"expires_at"`
	// Epoch is the epoch of the committee that acknowledged the blob.
	Epoch uint64 `json:"epoch"`
	// Encoded is the input of VerifyCertificate.
	Encoded []byte `json:"certificate"`
}

// LoadClusterKey reads the public key of a cluster from a PEM file, such as identity/cluster.pub.
func LoadClusterKey(path string) (ed25519.PublicKey, error) {
	content, err := textfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	// Package identity parses the same format, but would link the storage engine into every caller.
	if block, _ := pem.Decode(content); block != nil {
		key, _ := x509.ParsePKIXPublicKey(block.Bytes)
		if publicKey, isEd25519 := key.(ed25519.PublicKey); isEd25519 {
			return publicKey, nil
		}
	}
	return nil, fmt.Errorf("%s holds no Ed25519 public key in PEM format", path)
}

// VerifyCertificate checks an encoded certificate without any network access. A valid certificate
// proves that the blob was saved; it may since have expired or been deleted.
func VerifyCertificate(encoded []byte, clusterKey ed25519.PublicKey) (*Certificate, error) {
	parsed, err := committee.ParseCertificate(encoded, clusterKey)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidCertificate, err)
	}
	record := parsed.Record
	if record.IsTombstone() {
		return nil, fmt.Errorf("%w: it certifies the deletion of blob %s", ErrInvalidCertificate, record.ID)
	}
	visibility := Public
	if record.IsPrivate() {
		visibility = Private
	}
	return &Certificate{
		ID: record.ID, Size: record.Size, ExpiresAt: record.GetExpiryTime(), Epoch: parsed.Epoch, Encoded: encoded,
		Owner: record.Reference.Owner, Reference: record.Reference.Name, Visibility: visibility,
	}, nil
}

// certifyBlob is requestCertificate for a blob whose ID is known.
func (c *Client) certifyBlob(ctx context.Context, id ID, r request, settings options) (*Certificate, error) {
	certificate, err := c.requestCertificate(ctx, r, settings)
	if err != nil {
		return nil, fmt.Errorf("certify %s: %w", id, err)
	}
	if certificate.ID != id {
		return nil, fmt.Errorf("%w: it names blob %s, expected %s", ErrInvalidCertificate, certificate.ID, id)
	}
	return certificate, nil
}

// requestCertificate sends r, and requires a valid certificate for the reference and visibility of settings.
func (c *Client) requestCertificate(ctx context.Context, r request, settings options) (*Certificate, error) {
	var body []byte
	r.checkReservation, r.era = settings.checkReservation, settings.era
	err := c.sendWithRetries(ctx, r, func(response *http.Response) (err error) {
		body, err = io.ReadAll(io.LimitReader(response.Body, MaxCertificateJSONSize))
		return err
	})
	if err != nil {
		return nil, err
	}
	var claimed Certificate
	if err := json.Unmarshal(body, &claimed); err != nil {
		return nil, fmt.Errorf("%w: parse the gateway's answer: %w", ErrInvalidCertificate, err)
	}
	clusterKey := c.config.ClusterKey
	if clusterKey == nil {
		if clusterKey, err = committee.ReadClaimedClusterKey(claimed.Encoded); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalidCertificate, err)
		}
	}
	certificate, err := VerifyCertificate(claimed.Encoded, clusterKey)
	if err != nil {
		return nil, err
	}
	expectedVisibility := cmp.Or(settings.visibility, certificate.Visibility)
	if certificate.Reference != settings.reference || certificate.Visibility != expectedVisibility {
		return nil, fmt.Errorf("%w: it names the %s reference %q, expected the %s reference %q", ErrInvalidCertificate,
			certificate.Visibility, certificate.Reference, expectedVisibility, settings.reference)
	}
	return certificate, nil
}
