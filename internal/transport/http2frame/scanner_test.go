package http2frame

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

func FuzzFrameScanner(f *testing.F) {
	f.Add([]byte(http2.ClientPreface+pingAcknowledgementHeader+"12345678"), uint8(2))
	f.Fuzz(func(t *testing.T, input []byte, chunkSize uint8) {
		listPayloads := func(chunkSize int) (payloads []uint64) {
			scanner := NewClientScanner()
			for data := range slices.Chunk(input, chunkSize) {
				for len(data) > 0 {
					data = data[scanner.ScanFrame(data):]
					if payload, isAcknowledgement := scanner.GetPingAcknowledgement(); isAcknowledgement {
						payloads = append(payloads, payload)
					}
				}
			}
			return payloads
		}
		require.Equal(t, listPayloads(len(input)+1), listPayloads(int(chunkSize)+1))
	})
}
