package verifier

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/signedtoken"
)

const (
	floodSenderCount          = 200
	floodDuration             = 2 * time.Second
	maxQueueVerificationCount = 1 + int64((floodDuration+burstDuration+maxDelay)/failureInterval)
)

var firstClient = Sender{Address: netip.MustParseAddr("192.0.2.1")}

type issuerMap map[string]membership.Issuer

func (m issuerMap) FindIssuer(name string) (membership.Issuer, error) {
	if issuer, isKnown := m[name]; isKnown {
		return issuer, nil
	}
	return membership.Issuer{}, membership.ErrUnknownIssuer
}

func (issuerMap) GetClusterID() string { return "cluster" }

func getKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(append(make([]byte, ed25519.SeedSize-1), seed))
}

func newIssuer(seed byte, owner string) membership.Issuer {
	encoded, _ := x509.MarshalPKIXPublicKey(getKey(seed).Public())
	return membership.Issuer{Name: "shop", Owner: owner, PublicKey: string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: encoded}))}
}

func signToken(t *testing.T, seed byte, owner string, clusterIDs ...string) string {
	claims := signedtoken.Claims{Issuer: "shop", Owner: owner, Scope: signedtoken.ScopeRead, ExpiresAt: time.Now().Add(time.Hour), ClusterIDs: clusterIDs}
	text, err := signedtoken.SignClaims(claims, getKey(seed))
	require.NoError(t, err)
	return text
}

func TestCachedTokenFollowsItsIssuer(t *testing.T) {
	issuers := issuerMap{}
	v, text := New(issuers), signToken(t, 1, "alice")
	for _, replacement := range []membership.Issuer{{}, newIssuer(2, ""), newIssuer(1, "bob")} {
		issuers["shop"] = newIssuer(1, "alice")
		token, err := v.VerifyToken(t.Context(), text, firstClient)
		require.NoError(t, err)
		delete(issuers, "shop")
		issuers[replacement.Name] = replacement
		require.Error(t, v.CheckIssuer(token))
		_, err = v.VerifyToken(t.Context(), text, firstClient)
		require.Error(t, err)
	}
}

func TestAudienceMustNameTheCluster(t *testing.T) {
	v := New(issuerMap{"shop": newIssuer(1, "")})
	_, err := v.VerifyToken(t.Context(), signToken(t, 1, "alice", "other", "cluster"), firstClient)
	require.NoError(t, err)
	_, err = v.VerifyToken(t.Context(), signToken(t, 1, "alice", "other"), firstClient)
	require.ErrorContains(t, err, "aud")
}

func TestCheckTimeUsesBothBoundsOfTheClock(t *testing.T) {
	token := Token{Claims: signedtoken.Claims{NotBefore: time.Unix(100, 0), ExpiresAt: time.Unix(200, 0)}}
	for _, test := range []struct {
		earliest, latest int64
		expected         string
	}{
		{98, 98, "not valid before"}, {98, 100, "not valid before"}, {99, 99, ""}, {99, 200, ""}, {200, 201, "expired"}, {201, 900, "expired"},
		{0, 50, "not valid before"}, {0, 150, "clocks"}, {150, 900, "clocks"}, {0, 1 << 50, "clocks"},
	} {
		err := token.CheckTime(time.Unix(test.earliest, 0), time.Unix(test.latest, 0), 0)
		if test.expected == "" {
			require.NoError(t, err, "%+v", test)
		} else {
			require.ErrorContains(t, err, test.expected, "%+v", test)
		}
	}
}

// startFlood sends invalid tokens from floodSenderCount goroutines for floodDuration. Its result waits for them, and returns the
// number of verifications.
func startFlood(t *testing.T, v *Verifier, getSender func() Sender) (waitForEnd func() int64) {
	v.throttle.interval = failureInterval
	invalid, endTime := signToken(t, 2, "alice"), time.Now().Add(floodDuration)
	var senders sync.WaitGroup
	var verificationCount atomic.Int64
	_, _ = v.VerifyToken(context.Background(), invalid, getSender())
	for range floodSenderCount {
		senders.Go(func() {
			for startTime := time.Now(); startTime.Before(endTime); startTime = time.Now() {
				_, err := v.VerifyToken(context.Background(), invalid, getSender())
				assert.Error(t, err)
				assert.LessOrEqual(t, time.Since(startTime), maxDelay)
				if !errors.Is(err, ErrThrottled) {
					verificationCount.Add(1)
				}
			}
		})
	}
	time.Sleep(floodDuration / 2)
	return func() int64 {
		senders.Wait()
		return verificationCount.Load()
	}
}

func requireNoDelay(t *testing.T, v *Verifier, text string, sender Sender) {
	startTime := time.Now()
	_, err := v.VerifyToken(t.Context(), text, sender)
	require.NoError(t, err)
	require.Zero(t, time.Since(startTime))
}

func TestFloodOnOneConnectionDelaysNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, known := New(issuerMap{"shop": newIssuer(1, "")}), signToken(t, 1, "known")
		requireNoDelay(t, v, known, firstClient)
		waitForEnd := startFlood(t, v, func() Sender { return firstClient })
		requireNoDelay(t, v, known, firstClient)
		other := firstClient
		for index := 0; ; index++ { // It finds a connection in the bucket of the first.
			other.Connection = fmt.Sprint(index)
			if v.throttle.getBucket(other).Load() != nil {
				break
			}
		}
		for index := range 300 { // More than the burst, since valid tokens use no budget.
			requireNoDelay(t, v, signToken(t, 1, fmt.Sprint(index)), other)
		}
		require.LessOrEqual(t, waitForEnd(), maxQueueVerificationCount)
	})
}

func TestFloodOnNewConnectionsIsPacedAndDelaysNoValidToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := New(issuerMap{"shop": newIssuer(1, "")})
		var connectionCount atomic.Int64
		newConnection := func() Sender { return Sender{firstClient.Address, fmt.Sprint(connectionCount.Add(1))} }
		waitForEnd := startFlood(t, v, newConnection)
		requireNoDelay(t, v, signToken(t, 1, "neighbour"), newConnection())
		requireNoDelay(t, v, signToken(t, 1, "other"), Sender{Address: firstClient.Address.Next()})
		require.LessOrEqual(t, waitForEnd(), maxQueueVerificationCount+floodSenderCount*int64(1+floodDuration/maxDelay))
	})
}

func TestCacheIsBoundedAndKeepsATokenInUse(t *testing.T) {
	var cache tokenCache
	used := &Token{}
	cache.addToken(tokenHash{}, used)
	for index := range 10 * generationSize {
		hash := tokenHash(sha256.Sum256(fmt.Append(nil, index)))
		hash[0] = 0
		cache.addToken(hash, &Token{})
		require.Same(t, used, cache.findToken(tokenHash{}))
	}
	require.LessOrEqual(t, len(cache.shards[0].current)+len(cache.shards[0].previous), 2*generationSize)
}
