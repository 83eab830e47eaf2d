package faultnode

import (
	"context"
	"math/rand/v2"
	"os"
	"slices"

	"github.com/vanterra/gimbal/internal/rpc"
)

// Liar corrupts the replies of a node for as long as a file exists at MarkerPath.
type Liar struct{ MarkerPath string }

// Wrap returns a handler that, while lying, flips a bit in each reply's payload and in one header of eight.
func (l Liar) Wrap(handler rpc.Handler) rpc.Handler {
	return func(ctx context.Context, call *rpc.Call) error {
		if _, err := os.Stat(l.MarkerPath); err == nil {
			call.RewritePart = func(header, payload []byte) ([]byte, []byte) {
				if rand.IntN(8) == 0 {
					header = flipRandomBit(header)
				}
				return header, flipRandomBit(payload)
			}
		}
		return handler(ctx, call)
	}
}

func flipRandomBit(data []byte) []byte {
	data = slices.Clone(data)
	if len(data) > 0 {
		data[rand.IntN(len(data))] ^= 1 << rand.IntN(8)
	}
	return data
}
