package gateway

import (
	"bytes"
	"context"
	"log/slog"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/gateway/upload"
)

// signingUploader reports the record of each certificate as signed, as the real uploader does.
type signingUploader struct{ Uploader }

func (u signingUploader) Certify(ctx context.Context, target upload.Target) (*committee.Certificate, error) {
	certificate, err := u.Uploader.Certify(ctx, target)
	if err == nil && target.OnSigned != nil {
		target.OnSigned(certificate.Record)
	}
	return certificate, err
}

func TestRefusedExtensionOfABlockedBlobLogsNoIntent(t *testing.T) {
	h := newHarness(t, Config{})
	var output bytes.Buffer
	h.gateway.config.Uploader, h.gateway.config.Logger = signingUploader{h.fakeCluster}, slog.New(slog.NewTextHandler(&output, nil))
	blocked := h.addBlob(1)
	h.blocked[blocked.id] = true
	requireError(t, h.sendAuthorized(http.MethodPost, blocked.path+"/extend?ttl=1h", nil), http.StatusUnavailableForLegalReasons, "blocked")
	require.NotContains(t, output.String(), "write_intent")
}
