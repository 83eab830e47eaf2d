package catalog

import (
	"context"
	"errors"
	"net"
	"net/url"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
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

// Bug 8420.
func TestPoolDoesNotReturnToAFormerPrimary(t *testing.T) {
	t.Parallel()
	f := openFixture(t, catalogtest.StartPostgres(t, "fsync=on"))
	location, err := url.Parse(f.location)
	require.NoError(t, err)
	primaryAddress := location.Host
	location.Host = catalogtest.StartReplica(t, f.reader, f.location, "synchronous_standby_names=")
	catalogtest.PromoteReplica(t, location.String())
	location.Host = primaryAddress + "," + location.Host
	config, err := parsePostgresURL(location.String() + "&target_session_attrs=read-write&connect_timeout=60")
	require.NoError(t, err)
	var isPrimaryReachable atomic.Bool
	dial := config.DialFunc
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		if _, port, _ := net.SplitHostPort(address); port == strconv.Itoa(int(config.Port)) && !isPrimaryReachable.Load() {
			return nil, errors.New("the former primary is unreachable")
		}
		return dial(ctx, network, address)
	}
	c := new(Catalog)
	pool := c.openPostgresPool(config, func(context.Context, *pgx.Conn) error { return nil })
	defer pool.Close()
	pool.SetMaxIdleConns(0)
	// getTimeline opens a connection, idleTime after the last use of the previous one.
	getTimeline := func(idleTime time.Duration) (timeline string) {
		c.timelines.lastUseTime = time.Now().Add(-idleTime)
		require.NoError(t, pool.QueryRowContext(t.Context(), "SELECT "+timelineExpression).Scan(&timeline))
		return timeline
	}
	require.Equal(t, "00000002", getTimeline(0))
	isPrimaryReachable.Store(true)
	require.Equal(t, "00000002", getTimeline(-time.Hour), "during a lease, however long the connection takes")
	require.Equal(t, "00000001", getTimeline(LeaseDuration+time.Second), "after the lease, as after pg_upgrade")
}
