package chaos

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/lab/testbed"
)

func TestOnlyADishonestNodeMayBeQuarantined(t *testing.T) {
	for name, isAllowed := range map[string]bool{"lie_bits": true, "corrupt": true, "pause": false, "old_disk": false} {
		s := &scheduler{Options: Options{Logger: slog.New(slog.DiscardHandler)}}
		f := &fault{faultKind: getFaultKinds(name)[0]}
		f.process.Peer.ID, f.inject = "n0", func(*scheduler, testbed.Process) error { return nil }
		require.NoError(t, s.injectFault(f, 0))
		s.status.Nodes = []control.NodeStatus{{ID: "n0", QuarantineReason: "wrong data"}, {ID: "n1"}}
		require.Equal(t, isAllowed, s.checkQuarantines() == nil, name)
		s.status.Nodes[1].QuarantineReason = "wrong data"
		require.Error(t, s.checkQuarantines(), name)
	}
}
