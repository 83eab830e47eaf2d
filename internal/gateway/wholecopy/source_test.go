package wholecopy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/wire"
	"github.com/vanterra/gimbal/internal/wire/lease"
)

// The holder of a copy checks only the owner, and no later step narrows the result.
func TestLeaseOutsideTheScopeIsDeclined(t *testing.T) {
	a := &attempt{source: &Source{config: Config{Now: time.Now}}, key: &lease.Key{1}}
	for name, audience := range map[string]blob.Audience{
		blob.RetainedPrefix + "key": {Owner: "ada", Scope: blob.ScopeUnretained},
		"s3/key":                    {Owner: "ada", Scope: blob.ScopeOutsideS3},
		"site/2":                    {Owner: "ada", Scope: blob.ScopeReference, ReferenceName: "site/1"},
	} {
		record := blob.Record{
			ID: blob.ID{1}, Reference: blob.Reference{Owner: "ada", Name: name}, Generation: uint32(blob.KindPrivate), ExpiresAt: blob.NoExpiry,
		}
		request := fetch.Request{Request: download.Request{ID: record.ID, Audience: audience}}
		status := wire.ReadStatus{State: wire.StatePrivate, LiveUntil: record.ExpiresAt}
		_, err := a.checkLease(request, a.key.Seal(lease.Lease{Record: record}), status)
		require.ErrorIs(t, err, errDeclined, name)
	}
}
