package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
)

func FuzzCopyMessages(f *testing.F) {
	request := CopyRequest{ReadRequest{StripeCount: 16, Audience: "studio"}, 1 << 20}
	checkRoundTrip(f, request)
	f.Add(codec.Marshal(request))
	f.Add(CopyPrefix{Lease: []byte("lease"), Proof: []byte("proof")}.Bytes())
	f.Add([]byte{1})
	f.Fuzz(func(t *testing.T, data []byte) {
		if request := new(CopyRequest); codec.Unmarshal(data, request) == nil {
			checkRoundTrip(t, *request)
		}
		if prefix, err := ParseCopyPrefix(data); err == nil {
			require.Equal(t, data, prefix.Bytes())
		}
	})
}
