package committee_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
)

func TestAlteredCertificateIsRejected(t *testing.T) {
	cluster := committeetest.New(t, smallParams, 4)
	requireEveryByteChecked(t, cluster.Certify(cluster.SignRecord(blob.Record{})).Bytes(), func(data []byte) error {
		_, err := committee.ParseCertificate(data, cluster.ClusterPublicKey)
		return err
	})
}

func TestCertificateNeedsAQuorumFromOneEpoch(t *testing.T) {
	cluster := committeetest.New(t, smallParams, 7)
	record := cluster.SignRecord(blob.Record{})
	previous := cluster.Acknowledge(record)
	current := cluster.AdvanceEpoch()
	acknowledgements := cluster.Acknowledge(record)
	acknowledgements["n0"], acknowledgements["n1"] = previous["n0"], previous["n1"]
	_, err := current.BuildCertificate(record, acknowledgements)
	require.NoError(t, err)
	acknowledgements["n2"] = previous["n2"]
	_, err = current.BuildCertificate(record, acknowledgements)
	require.ErrorIs(t, err, committee.ErrNoQuorum)
}

func TestAcknowledgementBindsNodeRecordEpochAndShards(t *testing.T) {
	cluster := committeetest.New(t, smallParams, 4)
	record, key := cluster.SignRecord(blob.Record{}), committeetest.GetSigningKey("n0")
	owned := committee.NewShardSet(0, 4)
	valid := committee.SignAcknowledgement(key, record, 1, owned)
	require.NoError(t, cluster.Committee.VerifyAcknowledgement("n0", record, valid))
	require.Error(t, cluster.Committee.VerifyAcknowledgement("n1", record, valid))
	require.Error(t, cluster.Committee.VerifyAcknowledgement("unknown", record, valid))
	for name, invalid := range map[string]committee.Acknowledgement{
		"other record":   committee.SignAcknowledgement(key, blob.Record{Size: 1}, 1, owned),
		"other epoch":    committee.SignAcknowledgement(key, record, 2, owned),
		"other key":      committee.SignAcknowledgement(cluster.WriterKey, record, 1, owned),
		"unowned shard":  committee.SignAcknowledgement(key, record, 1, owned.With(1)),
		"no shard":       committee.SignAcknowledgement(key, record, 1, committee.ShardSet{}),
		"altered shards": {Epoch: 1, Shards: owned.Without(4), Signature: valid.Signature},
	} {
		require.Error(t, cluster.Committee.VerifyAcknowledgement("n0", record, invalid), name)
	}
}

func FuzzParseCertificate(f *testing.F) {
	cluster := committeetest.New(f, smallParams, 4)
	record := cluster.SignRecord(blob.Record{Size: 3})
	f.Add(cluster.Certify(record).Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		if verified, err := committee.ParseCertificate(data, cluster.ClusterPublicKey); err == nil {
			require.Equal(t, record, verified.Record)
		}
	})
}
