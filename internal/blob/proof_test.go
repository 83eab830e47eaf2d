package blob

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	reference "github.com/zeebo/blake3"
	"pgregory.net/rapid"
)

func generateContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

// buildMetadata returns metadata in which every pair group consists of bytes equal to its sliver index.
func buildMetadata(t require.TestingT, params Params, content []byte) *Metadata {
	layout := Layout{Params: params, Size: int64(len(content))}
	builder, err := NewMetadataBuilder(layout, params.HashStripes(content))
	require.NoError(t, err)
	for group := range layout.GetGroupCount() {
		pairGroups := make([][]byte, params.ShardCount)
		for i := range pairGroups {
			pairGroups[i] = bytes.Repeat([]byte{byte(i)}, layout.GetPairGroupSize(group))
		}
		builder.AddGroup(group, layout.HashGroup(group, pairGroups))
	}
	return builder.Build()
}

func TestIDMatchesAnIndependentBLAKE3(t *testing.T) {
	content := generateContent(5<<20 + 1)
	for _, boundary := range []int{1, 64, 1 << 10, 2 << 10, 3 << 10, 16 << 10, 17 << 10, 48 << 10, 256 << 10, 512 << 10, 768 << 10, 4 << 20, 5 << 20} {
		for size := boundary - 1; size <= boundary+1; size++ {
			expected := reference.Sum256(content[:size])
			require.Equal(t, Hash(expected), Sum(content[:size]), "size %d", size)
			for _, stripeSize := range []int{MinStripeSize, 16 << 10, DefaultStripeSize, MaxStripeSize} {
				stripes := Params{StripeSize: stripeSize}.HashStripes(content[:size])
				require.Equal(t, ID(expected), ComputeID(stripes), "size %d, stripe size %d", size, stripeSize)
			}
		}
	}
}

func TestProofsAcceptExactlyTheContent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		params := Params{ShardCount: 4, PartitionCount: 1, StripeSize: MinStripeSize}
		content := generateContent(rapid.IntRange(1, 300*MinStripeSize).Draw(t, "size"))
		metadata := buildMetadata(t, params, content)
		id, layout := ID(reference.Sum256(content)), metadata.GetLayout()
		require.Equal(t, id, metadata.GetID())
		first := rapid.IntRange(0, layout.GetStripeCount()-1).Draw(t, "first")
		count := rapid.IntRange(1, layout.GetStripeCount()-first).Draw(t, "count")
		proof, err := ReadProof(bytes.NewReader(metadata.Bytes()), layout, first, count)
		require.NoError(t, err)
		verifier, err := VerifyProof(id, layout, first, count, proof)
		require.NoError(t, err)
		for stripe := first; stripe < first+count; stripe++ {
			data := slices.Clone(content[layout.GetStripeOffset(stripe):][:layout.GetStripeLength(stripe)])
			require.NoError(t, verifier.Verify(stripe, data))
			require.Error(t, verifier.Verify(stripe+1, data))
			require.ErrorIs(t, verifier.Verify(stripe, data[1:]), ErrMismatch)
			data[stripe%len(data)] ^= 1
			require.ErrorIs(t, verifier.Verify(stripe, data), ErrMismatch)
		}
		_, err = VerifyProof(id, layout, first, count, append(proof, make([]byte, HashSize)...))
		require.ErrorIs(t, err, ErrMismatch)
		if len(proof) > 0 {
			proof[rapid.IntRange(0, len(proof)-1).Draw(t, "offset")] ^= 1
			_, err = VerifyProof(id, layout, first, count, proof)
			require.ErrorIs(t, err, ErrMismatch)
		}
	})
}

type countingReader struct {
	io.ReaderAt
	readCount int
}

func (r *countingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	r.readCount++
	return r.ReaderAt.ReadAt(buffer, offset)
}

func TestReadProofReadsLittle(t *testing.T) {
	for stripeCount, maxReadCount := range map[int]int{1: 0, 65: 1, 8192: 8} {
		layout := Layout{Params: GetDefaultParams(), Size: int64(stripeCount) * DefaultStripeSize}
		reader := &countingReader{ReaderAt: bytes.NewReader(make([]byte, layout.GetMetadataSize()))}
		_, err := ReadProof(reader, layout, stripeCount-1, 1)
		require.NoError(t, err)
		require.LessOrEqual(t, reader.readCount, maxReadCount)
	}
	_, err := ReadProof(bytes.NewReader(nil), Layout{Params: GetDefaultParams(), Size: 1 << 20}, 0, 1)
	require.ErrorIs(t, err, io.EOF)
}

func TestMetadataVerifiesPairGroups(t *testing.T) {
	built := buildMetadata(t, Params{ShardCount: 4, PartitionCount: 256, StripeSize: DefaultStripeSize}, generateContent(4<<20+9))
	metadata, err := ParseMetadata(built.Bytes())
	require.NoError(t, err)
	require.Equal(t, built, metadata)
	pairGroup := bytes.Repeat([]byte{2}, metadata.GetLayout().GetPairGroupSize(1))
	require.NoError(t, metadata.VerifyPairGroup(1, 2, pairGroup))
	require.ErrorIs(t, metadata.VerifyPairGroup(1, 3, pairGroup), ErrMismatch)
	require.ErrorIs(t, metadata.VerifyPairGroup(0, 2, pairGroup), ErrMismatch)
	require.Error(t, metadata.VerifyPairGroup(2, 2, pairGroup))
	require.Error(t, metadata.VerifyPrimary(0, 4, pairGroup))
	for offset := range pairGroup {
		changed := slices.Clone(pairGroup)
		changed[offset] ^= 1
		require.ErrorIs(t, metadata.VerifyPairGroup(1, 2, changed), ErrMismatch)
	}
}

func FuzzParseMetadata(f *testing.F) {
	f.Add(buildMetadata(f, Params{ShardCount: 4, PartitionCount: 1, StripeSize: MinStripeSize}, generateContent(3000)).Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		if metadata, err := ParseMetadata(data); err == nil {
			_, err := ReadProof(bytes.NewReader(data), metadata.GetLayout(), 0, metadata.GetLayout().GetStripeCount())
			require.NoError(t, err)
		}
	})
}

func FuzzVerifyProof(f *testing.F) {
	f.Add(uint32(5000), 1, 2, make([]byte, 5*HashSize))
	f.Fuzz(func(t *testing.T, size uint32, first, count int, proof []byte) {
		layout := Layout{Params: GetDefaultParams(), Size: int64(size)}
		_, err := VerifyProof(ID{}, layout, first, count, proof)
		require.True(t, err != nil || layout.GetStripeCount() == 1)
	})
}

func BenchmarkHashStripe(b *testing.B) {
	content := generateContent(DefaultStripeSize)
	b.SetBytes(DefaultStripeSize)
	b.ReportAllocs()
	for b.Loop() {
		GetDefaultParams().HashStripe(1, content)
	}
}
