package frame

import (
	"bytes"
	"crypto/rand"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
)

func encodeRange(t *testing.T, length int) (r Range, content, frames []byte) {
	r, content = Range{ID: blob.ID{1}, BlobSize: 1 << 30, Offset: 7, Length: int64(length)}, make([]byte, length)
	rand.Read(content)
	var encoded bytes.Buffer
	encoder := NewEncoder(&encoded, r)
	for chunk := range slices.Chunk(content, 300_000) {
		require.NoError(t, encoder.EncodeContent(chunk, func(data []byte) error {
			_, err := encoded.Write(data)
			return err
		}))
	}
	require.EqualValues(t, r.GetEncodedSize(), encoded.Len())
	return r, content, encoded.Bytes()
}

func decodeRange(r Range, frames []byte) ([]byte, error) {
	reader := NewDecoder(io.NopCloser(bytes.NewReader(frames)), r)
	defer reader.Close()
	return io.ReadAll(reader)
}

func TestDecoderReturnsTheEncodedContent(t *testing.T) {
	for _, length := range []int{0, 1, MaxContentSize - 1, MaxContentSize, MaxContentSize + 1, 8 * MaxContentSize} {
		r, content, frames := encodeRange(t, length)
		actual, err := decodeRange(r, frames)
		require.NoError(t, err)
		require.True(t, bytes.Equal(content, actual), "length %d", length)
	}
}

func TestDecoderReturnsNoByteOfACorruptedOrTruncatedFrame(t *testing.T) {
	const frameSize = MaxContentSize + 4
	r, content, frames := encodeRange(t, 2*MaxContentSize+10)
	for _, index := range []int{0, MaxContentSize, frameSize, len(frames) - 5, len(frames) - 1} {
		corrupted := bytes.Clone(frames)
		corrupted[index] ^= 1
		for expectedErr, input := range map[error][]byte{ErrChecksum: corrupted, io.ErrUnexpectedEOF: frames[:index]} {
			actual, err := decodeRange(r, input)
			require.ErrorIs(t, err, expectedErr)
			require.True(t, bytes.Equal(content[:index/frameSize*MaxContentSize], actual), "index %d", index)
		}
	}
}

func TestDecoderRejectsTheFramesOfAnotherRange(t *testing.T) {
	r, _, frames := encodeRange(t, 10)
	for _, other := range []Range{
		{blob.ID{2}, r.BlobSize, r.Offset, r.Length}, {r.ID, r.BlobSize + 1, r.Offset, r.Length},
		{r.ID, r.BlobSize, r.Offset + 1, r.Length}, {r.ID, r.BlobSize, r.Offset, r.Length - 1},
	} {
		_, err := decodeRange(other, frames)
		require.ErrorIs(t, err, ErrChecksum, "%+v", other)
	}
}
