package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
)

func TestSlowBufferedResponseNeedsARenewalOrAConfirmedOutage(t *testing.T) {
	for name, test := range map[string]struct {
		failureDuration               time.Duration
		isOutageConfirmed, isComplete bool
	}{
		"isolation":     {time.Hour, false, false},
		"outage":        {time.Hour, true, true},
		"short failure": {fetch.MaxResultAge + fetch.StreamTimeout/2, false, true},
	} {
		runInBubble(t, Config{}, func(t *testing.T, h *harness) {
			b, startTime := h.addBlob(fetch.MaxBufferedSize), time.Now()
			h.isOutageConfirmed = test.isOutageConfirmed
			h.beforeFetch = func(context.Context, download.Request) error {
				if elapsed := time.Since(startTime); elapsed > time.Second && elapsed < test.failureDuration {
					return download.ErrUnavailable
				}
				return nil
			}
			client := &testClient{expected: b.content, writeDelay: 3 * time.Second}
			client.readBlob(t.Context(), h, b.path)
			if require.Equal(t, test.isComplete, client.isComplete(), name); !test.isComplete {
				require.True(t, client.isReset)
				require.LessOrEqual(t, client.receivedCount, 9*testStripeSize, "no stripe begins after fetch.MaxResultAge")
				require.LessOrEqual(t, client.duration, 9*client.writeDelay+fetch.StreamTimeout)
			}
		})
	}
}

func TestBufferedResponseWaitsForTheLeaderToConfirmAnOutage(t *testing.T) {
	for confirmationDelay, isComplete := range map[time.Duration]bool{15 * time.Second: true, 22 * time.Second: false} {
		runInBubble(t, Config{}, func(t *testing.T, h *harness) {
			b, startTime := h.addBlob(fetch.MaxBufferedSize), time.Now()
			client := &testClient{expected: b.content, writeDelay: 3 * time.Second}
			h.hasLeaderContact = true
			h.beforeFetch = func(context.Context, download.Request) error {
				elapsed := time.Since(startTime)
				if elapsed < time.Second {
					return nil
				}
				h.isOutageConfirmed = elapsed >= 9*client.writeDelay+confirmationDelay
				return download.ErrUnavailable
			}
			client.readBlob(t.Context(), h, b.path)
			require.Equal(t, isComplete, client.isComplete())
		})
	}
}
