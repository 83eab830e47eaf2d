package gateway

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/gateway/upload"
)

type observedUploader struct {
	*fakeCluster
	onAddition func()
}

func (u observedUploader) AddReference(ctx context.Context, target upload.Target, terms upload.Terms) (*committee.Certificate, error) {
	u.onAddition()
	return u.fakeCluster.AddReference(ctx, target, terms)
}

func TestProbeFindsAnAdditionWhileItRuns(t *testing.T) {
	h, probeStatus := newHarness(t, Config{}), 0
	headers := []string{"Authorization", "Bearer " + testToken, uploadIDHeader, "addition"}
	h.gateway.config.Uploader = observedUploader{h.fakeCluster, func() { probeStatus = h.sendGet("/healthz", headers...).Code }}
	require.Equal(t, http.StatusCreated, h.sendRequest(http.MethodPost, h.addBlob(1).path+"/references", nil, headers...).Code)
	require.Equal(t, http.StatusOK, probeStatus)
	requireError(t, h.sendGet("/healthz", headers...), http.StatusNotFound, "unknown_upload")
}
