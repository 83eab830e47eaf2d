package antientropy

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
)

func TestOnlyAPullThatWaitsForItsPeerLosesItsPartitions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, partitions := newPullTable(), committee.NewPartitionSet(3)
		first := table.startPull(partitions)
		time.Sleep(time.Minute)
		require.Nil(t, table.startPull(partitions), "the first pull is merging")

		table.setWaiting(first, true)
		time.Sleep(pullLease / 2)
		require.Nil(t, table.startPull(partitions))
		time.Sleep(pullLease / 2)
		require.Equal(t, partitions, table.startPull(partitions).partitions)
	})
}

func TestOnlyNewRecordsRenewTheLeaseOfAPull(t *testing.T) {
	for name, test := range map[string]struct {
		replyDelay     time.Duration
		newRecordCount int
		keepsLease     bool
	}{
		"full pages":         {pullLease * 9 / 10, 1024, true},
		"single records":     {pullLease * 9 / 10, 1, false},
		"fast empty replies": {0, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				table, partitions := newPullTable(), committee.NewPartitionSet(3)
				first := table.startPull(partitions)
				for range 100 {
					table.setWaiting(first, true)
					time.Sleep(test.replyDelay)
					table.setWaiting(first, false)
					table.creditRecords(first, test.newRecordCount)
				}
				table.setWaiting(first, true)
				time.Sleep(minRequestCharge)
				require.Equal(t, test.keepsLease, table.startPull(partitions) == nil)
			})
		})
	}
}
