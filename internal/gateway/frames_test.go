package gateway

import (
	"encoding/binary"
	"hash/crc32"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFramesHaveTheDocumentedEncoding(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		b := h.addBlob(100)
		path := "/v1/blobs/" + b.id.String() + "/frames/"
		covered := slices.Concat(b.id[:], []byte{7: 100}, []byte{7: 90}, b.content[90:])
		checksum := crc32.Checksum(covered, crc32.MakeTable(crc32.Castagnoli))
		for _, byteRange := range []string{"90-", "90-99", "90-500", "-10"} {
			response := h.sendGet(path+byteRange, "Range", "bytes=0-0")
			require.Equal(t, "100", response.Header().Get("X-Blob-Size"))
			require.Equal(t, binary.BigEndian.AppendUint32(slices.Clone(b.content[90:]), checksum), response.Body.Bytes())
		}
		require.Equal(t, "14", h.sendRequest(http.MethodHead, path+"90-", nil).Header().Get("Content-Length"))
		for _, byteRange := range []string{"100-", "0-1,3-4", "text"} {
			requireError(t, h.sendGet(path+byteRange), http.StatusRequestedRangeNotSatisfiable, "range_not_satisfiable")
		}
		empty := h.sendGet("/v1/blobs/" + h.addBlob(0).id.String() + "/frames/0-")
		require.Equal(t, http.StatusOK, empty.Code)
		require.Zero(t, empty.Body.Len())
	})
}
