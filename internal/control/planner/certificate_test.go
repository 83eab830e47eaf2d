package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

func TestCertificateOfAPlannedCommitteeVerifiesWithOnlyTheClusterKey(t *testing.T) {
	for _, params := range []blob.Params{{ShardCount: 7, PartitionCount: 5, StripeSize: blob.MinStripeSize}, {ShardCount: 4, PartitionCount: 1, StripeSize: 1024}, blob.GetDefaultParams()} {
		c := newPlannedCluster(t, params, newMembers(100, 0), 100)
		c.keys.Committee = c.current
		for _, firstByte := range []byte{0, 77, 130, 255} {
			record := c.keys.SignRecord(blob.Record{ID: blob.ID{firstByte}, Size: 5, ExpiresAt: blob.NoExpiry})
			certificate := c.keys.Certify(record)
			require.Less(t, len(certificate.Bytes()), 7000)
			verified, err := committee.ParseCertificate(certificate.Bytes(), c.keys.ClusterPublicKey)
			require.NoError(t, err)
			require.Equal(t, record, verified.Record)
		}
	}
}
