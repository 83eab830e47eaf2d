package upload

import (
	"context"
	"errors"
	"io"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/wire"
)

func TestStoringAgainAndExtendingNeverShortenALife(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		content := []byte("content")
		first := h.requireCertified(h.putBlob(content, time.Hour))
		require.InDelta(t, time.Now().Add(time.Hour).UnixMilli(), first.ExpiresAt, 1000)
		time.Sleep(time.Second)
		storedBytes := h.getStoredBytes()
		require.Equal(t, first, h.requireCertified(h.putBlob(content, time.Second)))
		require.Equal(t, first, h.requireCertified(h.uploader.Extend(t.Context(), Target{ID: first.ID}, time.Minute)))
		require.Equal(t, first, h.requireCertified(h.uploader.Certify(t.Context(), Target{ID: first.ID})))
		require.Greater(t, h.requireCertified(h.uploader.Extend(t.Context(), Target{ID: first.ID}, 2*time.Hour)).ExpiresAt, first.ExpiresAt)
		require.Equal(t, blob.NoExpiry, h.requireCertified(h.putBlob(content, blob.NoTTL)).ExpiresAt)
		require.Equal(t, blob.NoExpiry, h.requireCertified(h.putBlob(content, time.Second)).ExpiresAt)
		require.Equal(t, storedBytes, h.getStoredBytes(), "pairs that nodes hold are not sent again")
	})
}

func TestExpiredBlobCanBeStoredAgainButNotExtended(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		record := h.requireCertified(h.putBlob([]byte("content"), time.Second))
		time.Sleep(2 * time.Second)
		_, err := h.uploader.Extend(t.Context(), Target{ID: record.ID}, time.Hour)
		require.ErrorIs(t, err, ErrNotFound)
		require.True(t, h.requireCertified(h.putBlob([]byte("content"), time.Hour)).IsLive(time.Now()))
	})
}

func TestDeletionAndUploadAlternateGenerations(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		_, err := h.uploader.Delete(t.Context(), Target{ID: blob.ID{}})
		require.ErrorIs(t, err, ErrNotFound)
		id := h.requireCertified(h.putBlob([]byte("content"), blob.NoTTL)).ID
		for range 2 {
			require.EqualValues(t, 1, h.requireCertified(h.uploader.Delete(t.Context(), Target{ID: id})).Generation)
		}
		_, err = h.uploader.Certify(t.Context(), Target{ID: id})
		require.ErrorIs(t, err, ErrNotFound)
		record := h.requireCertified(h.putBlob([]byte("content"), time.Hour))
		require.EqualValues(t, 32, record.Generation, "the first generation that satisfies MayFollowDeletion")
		require.NotEqual(t, blob.NoExpiry, record.ExpiresAt)
	})
}

func TestUploadThatRacesADeletionTakesTheNextGeneration(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		tombstone := h.SignRecord(blob.Record{ID: blob.ID(blob.Sum([]byte("content"))), Generation: 1})
		deleteBlob := sync.OnceFunc(func() {
			h.editState(func() { h.nodes[0].records[tombstone.ID], h.nodes[1].records[tombstone.ID] = tombstone, tombstone })
		})
		h.interceptCalls(wire.MethodStore, func(context.Context) error { deleteBlob(); return nil }, 0, 1)
		require.EqualValues(t, 2, h.requireCertified(h.putBlob([]byte("content"), blob.NoTTL)).Generation)
	})
}

func TestTooFewVotesAreNeverNotFound(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		h.interceptCalls(wire.MethodLookup, failCall, 0, 1)
		_, err := h.uploader.Certify(t.Context(), Target{ID: blob.ID{}})
		require.ErrorIs(t, err, ErrUnavailable)
		_, err = h.uploader.Delete(t.Context(), Target{ID: blob.ID{}})
		require.ErrorIs(t, err, ErrUnavailable)
	})
}

func TestRefusedContentReachesNoNode(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		truncated := io.MultiReader(strings.NewReader("part"), iotest.ErrReader(io.ErrUnexpectedEOF))
		_, err := h.uploader.Put(t.Context(), PutRequest{Body: truncated})
		require.ErrorIs(t, err, ErrBody)

		refusal := errors.New("wrong ID")
		_, err = h.uploader.Put(t.Context(), PutRequest{Body: strings.NewReader("content"), CheckID: func(blob.ID) error { return refusal }})
		require.Equal(t, refusal, err)

		for _, kind := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWriteAt, errorfs.OpFileReadAt} {
			h.setSpoolFS(errorfs.Wrap(h.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == kind {
					return errorfs.ErrInjected
				}
				return nil
			})))
			_, err = h.putBlob(make([]byte, 2*testParams.StripeSize), blob.NoTTL) // One stripe would stay in memory.
			require.ErrorIs(t, err, ErrUnavailable)
		}
		require.Zero(t, h.getStoredBytes())
	})
}

func TestUploadsBeyondTheLimitAreRefused(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		reader, writer := io.Pipe()
		defer writer.CloseWithError(io.ErrUnexpectedEOF)
		for index := range maxUploadCount {
			target := Target{Reference: blob.Reference{Owner: "owner" + strconv.Itoa(index)}}
			go func() { _, _ = h.uploader.Put(t.Context(), PutRequest{Target: target, Body: reader}) }()
		}
		synctest.Wait()
		_, err := h.putBlob(nil, blob.NoTTL)
		require.ErrorIs(t, err, ErrOverloaded)
	})
}

func TestStalledUploadsOfOneOwnerAreLimitedAndLeaveRoomForOthers(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		reader, writer := io.Pipe()
		defer writer.CloseWithError(io.ErrUnexpectedEOF)
		for range maxUploadCount {
			go func() { _, _ = h.uploader.Put(t.Context(), PutRequest{Body: reader}) }()
		}
		synctest.Wait()
		_, err := h.putBlob(nil, blob.NoTTL)
		require.ErrorIs(t, err, ErrOverloaded)
		other := Target{Reference: blob.Reference{Owner: "other"}}
		h.requireCertified(h.uploader.Put(t.Context(), PutRequest{Target: other, Body: strings.NewReader("content")}))
	})
}

func TestConcurrentUploadsOfOneContentSendItOnce(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		h.requireCertified(h.putBlob([]byte("content 1"), blob.NoTTL))
		time.Sleep(time.Second)
		singleSize := h.getStoredBytes()
		h.interceptCalls(wire.MethodStore, delayBy(50*time.Millisecond), 0, 1, 2, 3)
		var waitGroup sync.WaitGroup
		for range 200 {
			waitGroup.Go(func() { h.requireCertified(h.putBlob([]byte("content 2"), blob.NoTTL)) })
		}
		waitGroup.Wait()
		require.Equal(t, 2*singleSize, h.getStoredBytes())
	})
}

func TestAccessIsCheckedAgainBeforeTheCommit(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		revoked := errors.New("revoked")
		target := Target{CheckAccess: func() error { return revoked }}
		_, err := h.uploader.Put(t.Context(), PutRequest{Target: target, Body: strings.NewReader("content")})
		require.Equal(t, revoked, err)
		h.editState(func() {
			for _, node := range h.nodes {
				require.Empty(t, node.records)
			}
		})
	})
}

// Node 3 votes first and stores last, so the first quorum of votes does not show that the content is stored.
func TestConcurrentUploadsIgnoreAStragglerOfTheFirst(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		h.interceptCalls(wire.MethodStore, delayBy(2*time.Second), 3)
		// Virtual time advances only once all uploads have begun, so none arrives after the first has ended.
		h.interceptCalls(wire.MethodStore, delayBy(time.Millisecond), 0)
		h.interceptCalls(wire.MethodLookup, delayBy(50*time.Millisecond), 1, 2)
		var waitGroup sync.WaitGroup
		for index := range 50 {
			waitGroup.Go(func() { h.requireCertified(h.putReference(strconv.Itoa(index), Terms{})) })
		}
		waitGroup.Wait()
		time.Sleep(minBackgroundTime)
		require.EqualValues(t, 1, testutil.ToFloat64(h.uploader.metrics.encodedGroups))
	})
}

func TestNewSmallReferenceNeedsNoLookupDespiteOneSilentNode(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		h.interceptCalls(wire.MethodStore, delayBy(time.Hour), 0)
		h.requireCertified(h.putReference("a", Terms{}))
		h.editState(func() { require.Zero(t, h.nodes[1].lookupCount) })
	})
}

// Node 0 has missed the first record, and the others answer later.
func TestSmallUploadSignsNothingUntilAQuorumKnowsNoRecord(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		h.interceptCalls(wire.MethodCommit, failCall, 0)
		private := h.requireCertified(h.putReference("a", Terms{Kind: new(blob.KindPrivate)}))
		time.Sleep(time.Second)
		h.interceptCalls(wire.MethodStore, delayBy(0), 0)
		h.interceptCalls(wire.MethodStore, delayBy(50*time.Millisecond), 1, 2, 3)
		_, err := h.putReference("a", Terms{Kind: new(blob.KindPublic)})
		require.ErrorIs(t, err, ErrVisibility)
		h.editState(func() { require.Empty(t, h.nodes[0].records) })
		require.Equal(t, private, h.requireCertified(h.putReference("a", Terms{})))
	})
}

func TestCancelledUploadIsNoOverload(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		_, err := h.uploader.Put(ctx, PutRequest{Body: strings.NewReader("content")})
		require.ErrorIs(t, err, context.Canceled)
	})
}

// Bug 5420.
func TestReferenceEndsOnlyByATombstoneOrItsExpiry(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		record := h.requireCertified(h.putReference("name", Terms{TTL: time.Hour}))
		target := Target{ID: record.ID, Reference: record.Reference}
		time.Sleep(time.Second)
		h.editState(func() { // The commit has reached only node 0, whose vote arrives first.
			for _, node := range h.nodes[1:] {
				clear(node.records)
			}
		})
		h.interceptCalls(wire.MethodLookup, delayBy(time.Millisecond), 1, 2, 3)
		_, err := h.uploader.Certify(t.Context(), target)
		require.ErrorIs(t, err, ErrNotFound)
		require.NotErrorIs(t, err, ErrReferenceEnded)

		h.requireCertified(h.putReference("name", Terms{TTL: time.Hour}))
		time.Sleep(2 * time.Hour)
		_, err = h.uploader.Certify(t.Context(), target)
		require.ErrorIs(t, err, ErrReferenceEnded)

		h.requireCertified(h.putReference("name", Terms{TTL: time.Hour}))
		h.requireCertified(h.uploader.Delete(t.Context(), target))
		_, err = h.uploader.Certify(t.Context(), target)
		require.ErrorIs(t, err, ErrReferenceEnded)
	})
}
