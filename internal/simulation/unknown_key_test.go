package simulation

import (
	"crypto/ed25519"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/control/health"
)

func TestNodesWithOtherKeysThanTheCommitteeMakeWritesUnavailable(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		var change control.Change
		for _, id := range getNodeIDs("AB") {
			member, _ := s.getLatestCommittee().GetMember(id)
			var err error
			member.SigningKey, _, err = ed25519.GenerateKey(nil)
			require.NoError(t, err)
			change.AddNodes = append(change.AddNodes, member)
		}
		s.applyChange(change)
		s.advanceTime(10 * time.Second)
		status := s.readStatus()
		require.Equal(t, health.WritesUnavailable, status.Health)
		require.Contains(t, strings.Join(status.Warnings, "\n"), "nodes A, B: signing with a key that is not enrolled")
	})
}
