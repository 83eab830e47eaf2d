package catalog

import (
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// Bug 7557.
func TestPoolDropsItsConnectionsToAFormerPrimary(t *testing.T) {
	t.Parallel()
	f := openFixture(t, catalogtest.StartPostgres(t, "fsync=on"))
	location, err := url.Parse(f.location)
	require.NoError(t, err)
	primaryAddress := location.Host
	location.Host = catalogtest.StartReplica(t, f.reader, f.location, "synchronous_standby_names=")
	replicaLocation := location.String()
	// The replica is the first host, so new connections select it once it is promoted.
	location.Host += "," + primaryAddress
	c, err := Open(t.Context(), location.String()+"&target_session_attrs=read-write")
	require.NoError(t, err)
	defer c.Close()
	primaryConnection, err := c.reader.Conn(t.Context())
	require.NoError(t, err)
	catalogtest.PromoteReplica(t, replicaLocation)
	promotedConnection, err := c.reader.Conn(t.Context())
	require.NoError(t, err)
	defer promotedConnection.Close()
	require.NoError(t, primaryConnection.Close())

	timeline, err := c.FindPromotion(t.Context())
	require.NoError(t, err)
	require.Equal(t, "00000002", timeline)
}
