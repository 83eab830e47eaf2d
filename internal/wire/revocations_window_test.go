package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A node of d74b435e sends no WindowLength, and looks for undecided records in only 24 epochs.
func TestRevocationsReplyCoversOnlyItsOwnWindow(t *testing.T) {
	for windowLength, expectedStart := range map[uint64]uint64{0: 76, 60: 40, 200: 0} {
		reply := RevocationsReply{Stamp: Stamp{Epoch: 100}, WindowLength: windowLength}
		require.Equal(t, expectedStart, reply.GetWindowStart(), "WindowLength=%d", windowLength)
	}
}
