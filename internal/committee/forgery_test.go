package committee

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
)

// Faulty nodes can sign anything with their own keys, which BuildCertificate would not accept.
func TestValidSignaturesBelowAQuorumAreRejected(t *testing.T) {
	params := blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: blob.MinStripeSize}
	clusterPublicKey, clusterKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	draft := Draft{Epoch: 1, Params: params, Slots: NewSlots(params)}
	var keys []ed25519.PrivateKey
	for shard, id := range []NodeID{"a", "b", "c", "d"} {
		publicKey, key, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		keys, draft.Members = append(keys, key), append(draft.Members, Member{ID: id, SigningKey: publicKey})
		draft.Slots[0][shard].Owner = id
	}
	signed, err := Sign(draft, clusterKey)
	require.NoError(t, err)
	signShards := func(node int, shards ...int) shardSignature {
		acknowledgement := SignAcknowledgement(keys[node], blob.Record{}, 1, NewShardSet(shards...))
		return shardSignature{Shards: acknowledgement.Shards, Signature: acknowledgement.Signature}
	}
	verifySignatures := func(signatures ...shardSignature) error {
		_, err := ParseCertificate(codec.Marshal(certificateContent{
			Version: formatVersion, SignedHeader: signed.signedHeader, Owners: signed.getPartitionOwners(0), Signatures: signatures,
		}), clusterPublicKey)
		return err
	}
	require.NoError(t, verifySignatures(signShards(0, 0), signShards(1, 1), signShards(3, 3)))
	require.ErrorIs(t, verifySignatures(signShards(0, 0), signShards(1, 1)), ErrNoQuorum)
	require.ErrorContains(t, verifySignatures(signShards(0, 0), signShards(1, 1), signShards(1, 1)), "new shards")
	require.ErrorContains(t, verifySignatures(signShards(0, 0, 1, 2)), "one owner")
	require.ErrorContains(t, verifySignatures(signShards(0, 0), signShards(1, 1), signShards(1, 2)), "is invalid")
}
