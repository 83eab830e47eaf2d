package control

import (
	"fmt"
	"slices"

	"github.com/vanterra/gimbal/internal/membership"
)

// checkControllerSet returns an error if other controllers have replaced this one. Callers then try the next address.
func (t *term) checkControllerSet() error {
	latest := t.getSnapshot().policy.Controllers
	if latest.Version > t.config.Genesis.ControllerSetVersion && !slices.Equal(latest.PeerAddresses, t.config.PeerAddresses) {
		return fmt.Errorf("%w: the controllers with the peer addresses %v have replaced it", errNotLeader, latest.PeerAddresses)
	}
	return nil
}

// recordControllerSet names these controllers in the policy. Every node and gateway holds that, and so
// shows it to a replaced controller.
func (t *term) recordControllerSet(next *snapshot) {
	if policy, version := next.policy, t.config.Genesis.ControllerSetVersion; version > policy.Controllers.Version {
		policy.Controllers = membership.ControllerSet{Version: version, PeerAddresses: t.config.PeerAddresses}
		t.replacePolicy(next, policy)
	}
}
