package load

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/route"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/lab/workload"
)

func TestRouterUsesTheOwnerUnlessItIsUnreachable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		seeds := []route.Seed{route.NewSeed("g0"), route.NewSeed("g1"), route.NewSeed("g2")}
		for number := range 20 {
			r, id := newRouter(len(seeds)), blob.ID(blob.Sum([]byte(strconv.Itoa(number))))
			var indexes []int
			for _, err := range []error{nil, errRefused, errConnection, nil} {
				r.sendRead(&workload.Request{Blob: &workload.Blob{ID: id}}, func(index int) outcome {
					indexes = append(indexes, index)
					return outcome{err: err}
				})
			}
			ranks := route.NewKey(id, 0).RankSeeds(seeds)
			require.Equal(t, []int{ranks[0], ranks[0], ranks[0], ranks[1]}, indexes)
			time.Sleep(time.Minute)
			require.Equal(t, ranks[0], r.selectGateway(&workload.Request{Blob: &workload.Blob{ID: id}}))
		}
	})
}

func TestRouterAvoidsAnOwnerWithManyOpenReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, request := newRouter(3), &workload.Request{Blob: &workload.Blob{}}
		owner, release := r.selectGateway(request), make(chan struct{})
		defer close(release)
		for range 17 {
			require.Equal(t, owner, r.selectGateway(request))
			go r.sendRead(request, func(int) outcome { <-release; return outcome{} })
			synctest.Wait()
		}
		require.NotEqual(t, owner, r.selectGateway(request))
	})
}
