package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
)

func FuzzParseSliverHeader(f *testing.F) {
	f.Add(SliverHeader{Shard: 255, Stripe: 1 << 24}.AppendTo(nil))
	f.Add([]byte{1})
	f.Fuzz(func(t *testing.T, data []byte) {
		header, err := ParseSliverHeader(data)
		require.Equal(t, len(data) == SliverHeaderSize, err == nil)
		if err == nil {
			require.Equal(t, data, header.AppendTo(nil))
		}
	})
}

func FuzzReadHeaders(f *testing.F) {
	request := ReadRequest{ID: blob.ID{1, 31: 2}, FirstStripe: 1 << 20, StripeCount: 64, WithProof: true,
		Masks: []StripeMask{{Shard: 255, Stripes: 1<<63 | 1}, {Shard: 3, Stripes: 2}}}
	status := ReadStatus{Stamp: Stamp{Epoch: 1 << 40}, Record: &blob.Record{Size: 5}, Missing: []int{0, 255}}
	checkRoundTrip(f, request)
	checkRoundTrip(f, status)
	checkRoundTrip(f, ReadRequest{WithState: true, IsAllowed: true, Audience: "studio", Masks: request.Masks})
	checkRoundTrip(f, ReadStatus{State: StateNone, Digest: RecordDigest{1, 15: 2}, Missing: []int{3}})
	checkRoundTrip(f, ReadStatus{State: StatePrivate, LiveUntil: 7, Record: &blob.Record{Reference: blob.Reference{Owner: "a"}}})
	checkRoundTrip(f, ReadStatus{State: StatePrivateS3, IsUnretained: true, LiveUntil: 7})
	f.Add(codec.Marshal(request))
	f.Add(codec.Marshal(status))
	f.Add(codec.Marshal(status)[:20])
	f.Add(make([]byte, 3008))
	f.Fuzz(func(t *testing.T, data []byte) {
		if request := new(ReadRequest); codec.Unmarshal(data, request) == nil {
			require.LessOrEqual(t, len(request.Masks), blob.MaxShardCount)
			checkRoundTrip(t, *request)
		}
		if status := new(ReadStatus); codec.Unmarshal(data, status) == nil {
			require.LessOrEqual(t, len(status.Missing), blob.MaxShardCount)
			checkRoundTrip(t, *status)
		}
	})
}

func checkRoundTrip[Header any](t testing.TB, expected Header) {
	var actual Header
	require.NoError(t, codec.Unmarshal(codec.Marshal(expected), &actual))
	require.Equal(t, expected, actual)
}
