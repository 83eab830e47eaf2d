package client_test

import (
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
)

func TestWriteIsRepeatedWithItsReservation(t *testing.T) {
	g := startFakeGateway(t)
	g.addFaults(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("X-Reservation", "2")
		w.WriteHeader(http.StatusPreconditionRequired)
	}, func(w http.ResponseWriter, r *http.Request) {
		assert.Equal(t, []string{"none", "2"}, r.Header.Values("X-Reservation"))
		w.WriteHeader(http.StatusNoContent)
	})
	require.NoError(t, g.newClient(t).Delete(t.Context(), client.ID{}))
}

func TestWriteKeepsItsReservationWhenEverySecondRequestFails(t *testing.T) {
	g := startFakeGateway(t)
	requireReservation := func(w http.ResponseWriter, r *http.Request) {
		if slices.Contains(r.Header.Values("X-Reservation"), "2") {
			w.WriteHeader(http.StatusNoContent)
			return
		}
		w.Header().Set("X-Reservation", "2")
		w.WriteHeader(http.StatusPreconditionRequired)
	}
	g.addFaults(requireReservation, refuseRequest, requireReservation, refuseRequest)
	require.NoError(t, g.newClient(t).Delete(t.Context(), client.ID{}))
	require.Len(t, g.takeRequestLines(), 3)
}

func TestRefusalAfterAnUnknownOutcomeIsIndeterminate(t *testing.T) {
	g := startFakeGateway(t)
	g.addFaults(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) })
	_, err := g.newClient(t).Extend(t.Context(), client.ID{}, time.Hour)
	require.ErrorIs(t, err, client.ErrIndeterminate)
	require.NotErrorIs(t, err, client.ErrNotFound)
}

func TestRefusalThatRulesOutNoEffectKeepsItsTypeAfterAnUnknownOutcome(t *testing.T) {
	g := startFakeGateway(t)
	for _, status := range []int{http.StatusBadRequest, http.StatusForbidden, http.StatusRequestEntityTooLarge, http.StatusUnavailableForLegalReasons} {
		g.addFaults(refuseRequest, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) })
		_, err := g.newClient(t).PutBytes(t.Context(), []byte("content"))
		require.ErrorIs(t, err, client.ErrIndeterminate)
		var refusal *client.StatusError
		require.ErrorAs(t, err, &refusal)
		require.Equal(t, status, refusal.StatusCode)
	}
}

func TestRefusalAfterAnOvertakenRecordIsIndeterminate(t *testing.T) {
	g := startFakeGateway(t)
	g.addFaults(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("X-Reservation", "3")
		w.WriteHeader(http.StatusPreconditionRequired)
		_, _ = w.Write([]byte(`{"code":"reservation_overtaken"}`))
	})
	_, err := g.newClient(t).Extend(t.Context(), client.ID{}, time.Hour)
	require.ErrorIs(t, err, client.ErrIndeterminate)
}

func TestSupersededWriteIsNotRetried(t *testing.T) {
	g := startFakeGateway(t)
	g.addFaults(reportSuperseded)
	_, err := g.newClient(t).PutBytes(t.Context(), []byte("content"))
	require.ErrorIs(t, err, client.ErrIndeterminate)
}

func TestSupersededDeduplicationIsNotFollowedByAnUpload(t *testing.T) {
	g := startFakeGateway(t)
	g.addFaults(reportSuperseded)
	_, err := g.newClient(t).PutBytes(t.Context(), []byte("content"), client.WithDeduplication())
	require.ErrorIs(t, err, client.ErrIndeterminate)
	require.NotContains(t, g.takeRequestLines(), "PUT /v1/blobs")
}

func TestRefusalAfterADeduplicationWithUnknownOutcomeIsIndeterminate(t *testing.T) {
	for status, isIndeterminate := range map[int]bool{http.StatusServiceUnavailable: true, http.StatusNotFound: false} {
		g := startFakeGateway(t)
		g.addFaults(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) },
			func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusConflict) })
		_, err := g.newClient(t).PutBytes(t.Context(), []byte("content"), client.WithDeduplication())
		require.Error(t, err)
		require.Equal(t, isIndeterminate, errors.Is(err, client.ErrIndeterminate), "POST status %d: %v", status, err)
	}
}

func TestRefusalAfterAnOvertakenDeduplicationIsIndeterminate(t *testing.T) {
	g := startFakeGateway(t)
	g.addFaults(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("X-Reservation", "3")
		w.WriteHeader(http.StatusPreconditionRequired)
		_, _ = w.Write([]byte(`{"code":"reservation_overtaken"}`))
	}, func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusServiceUnavailable)
		_, _ = w.Write([]byte(`{"code":"overloaded"}`))
	}, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusConflict) })
	_, err := g.newClient(t).PutBytes(t.Context(), []byte("content"), client.WithDeduplication())
	require.ErrorIs(t, err, client.ErrIndeterminate)
}

func reportSuperseded(w http.ResponseWriter, _ *http.Request) {
	w.WriteHeader(http.StatusServiceUnavailable)
	_, _ = w.Write([]byte(`{"code":"superseded"}`))
}
