package control

import (
	"crypto/ed25519"
	"errors"
	"log/slog"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
)

// parseStoredState parses the value of the StateStore, which has no checksum, and which replication can copy from a damaged
// disk to all others. A damaged value yields the state of an empty store. That is safe, because every term recovers from the
// nodes before it acts. The state of another cluster or of a later release is an error, so that it is not overwritten.
func parseStoredState(data []byte, key ed25519.PublicKey, logger *slog.Logger) (*snapshot, error) {
	var documents membership.Documents
	var err error
	if len(data) > 0 {
		err = codec.Unmarshal(data, &documents)
	}
	var stored *snapshot
	if err == nil {
		if stored, _, err = parseSnapshot(documents, key); !errors.Is(err, committee.ErrNotSigned) || !hasValidDocument(documents, key) {
			return stored, err
		}
	}
	logger.Error("the stored state is damaged; recovering it from the nodes", "error", err)
	stored, _, err = parseSnapshot(membership.Documents{}, key)
	return stored, err
}

func hasValidDocument(documents membership.Documents, key ed25519.PublicKey) bool {
	_, committeeError := committee.Parse(documents.Committee, key)
	_, policyError := membership.ParseDocument[membership.Policy](documents.Policy, key)
	_, checkpointError := membership.ParseDocument[membership.Checkpoint](documents.Checkpoint, key)
	return committeeError == nil || policyError == nil || checkpointError == nil
}
