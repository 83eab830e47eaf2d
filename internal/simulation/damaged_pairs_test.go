package simulation

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/lab/history"
)

// The blob is too large for a write without a lookup, and no read has noticed the damage.
func TestUploadReplacesDamagedPairs(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.newBlob(1<<20 + 1)
		require.Equal(t, http.StatusCreated, s.writer.putBlob(b, 0))
		s.advanceTime(time.Second)
		s.mutex.Lock()
		s.failedShards[0] = committee.NewFullSet(s.params.ShardCount) // beyond the fault model
		s.mutex.Unlock()
		for _, name := range "ABCD" {
			s.getNode(name).disk.overwriteSegments(t)
		}
		require.Equal(t, http.StatusCreated, s.writer.putBlob(b, 0))
		require.Equal(t, http.StatusOK, s.reader.readBlob(b))
	})
}

func TestVerifiedAdditionCertifiesOnlyAReadableBlob(t *testing.T) {
	for damagedNodes, expected := range map[string]int{"": http.StatusCreated, "AB": http.StatusCreated, "ABC": http.StatusServiceUnavailable} {
		t.Run("damaged="+damagedNodes, func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				b := s.newBlob(1<<20 + 1)
				require.Equal(t, http.StatusCreated, s.writer.putBlob(b, 0))
				s.advanceTime(time.Second)
				s.mutex.Lock()
				s.failedShards[0] = committee.NewFullSet(s.params.ShardCount) // beyond the fault model
				s.mutex.Unlock()
				for _, name := range damagedNodes {
					s.getNode(name).disk.overwriteSegments(t)
				}
				status := s.writer.sendOperationWith(b, newOperation(history.AddReference, alice),
					func(newRequest func() *http.Request) (int, *httptest.ResponseRecorder) {
						request := newRequest()
						request.Header.Set("X-Verify-Slivers", "true")
						return s.writer.serveRequest(request)
					})
				require.Equal(t, expected, status)
				if status != http.StatusCreated {
					s.requireSuccess(b, newOperation(history.Put, alice))
				}
				require.Equal(t, http.StatusOK, s.reader.readBlob(b))
			})
		})
	}
}

func (d *disk) overwriteSegments(t *testing.T) {
	for _, path := range listFiles(d.memory, "/") {
		if !strings.HasSuffix(path, ".segment") {
			continue
		}
		file, err := d.memory.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		info, err := file.Stat()
		require.NoError(t, err)
		_, err = file.WriteAt(make([]byte, info.Size()), 0)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
}
