package diskcache

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
)

// A sweep checks every cached blob, and so finds what a purge does not: distant expiries, and the deletions that the
// feed no longer covers.
// Content that cannot be checked, which includes all private content, is removed after maxUncheckedAge.
// So nothing outlasts its revocation by more than maxUncheckedAge + maxSweepDuration of running time.
const (
	maxUncheckedAge  = 12 * time.Hour
	maxSweepDuration = 12 * time.Hour
	directoryTimeout = maxSweepDuration / directoryCount
	// checkInterval separates two checks, unless a directory would then take over half of its timeout.
	checkInterval           = 50 * time.Millisecond
	maxConcurrentCheckCount = 256
	// firstSweepDelay lets the process reach the cluster, and sweepInterval separates two sweeps or two purges.
	firstSweepDelay = 5 * time.Second
	sweepInterval   = time.Minute

	sweepFileName     = "gimbal-sweep.json"
	sweepSaveInterval = 10 * time.Second
)

// sweepState lets a sweep continue after a restart.
type sweepState struct {
	NextDirectoryIndex int `json:"next_directory_index"`
	// CheckTimes has, in Unix seconds, when all public blobs of each directory were last decided.
	CheckTimes [directoryCount]int64 `json:"check_times"`
}

// parseSweepState returns the state of a new cache if data is invalid.
func parseSweepState(data []byte, now time.Time) (state sweepState) {
	if json.Unmarshal(data, &state) != nil || state.NextDirectoryIndex < 0 || state.NextDirectoryIndex >= directoryCount {
		state = sweepState{}
	}
	for index, checkTime := range state.CheckTimes {
		if checkTime <= 0 || checkTime > now.Unix() {
			state.CheckTimes[index] = now.Unix()
		}
	}
	return state
}

func (c *Cache) runSweeps(ctx context.Context) {
	path := filepath.Join(c.config.Directory, sweepFileName)
	data, _ := os.ReadFile(path) // Without it, the sweep begins again.
	state := parseSweepState(data, time.Now())
	for delay := firstSweepDelay; wait.Sleep(ctx, delay); delay = sweepInterval {
		saveTime := time.Now()
		for count := 1; count <= directoryCount; count++ {
			index, startTime := state.NextDirectoryIndex, time.Now()
			if c.sweepDirectory(ctx, index, time.Unix(state.CheckTimes[index], 0)) {
				state.CheckTimes[index] = startTime.Unix()
			}
			if ctx.Err() != nil {
				return
			}
			if state.NextDirectoryIndex = (index + 1) % directoryCount; count == directoryCount || time.Since(saveTime) >= sweepSaveInterval {
				saveTime = time.Now()
				c.saveSweepState(path, &state)
			}
		}
		c.metrics.sweeps.Inc()
	}
}

func (c *Cache) saveSweepState(path string, state *sweepState) {
	data, err := json.Marshal(state)
	if err == nil {
		err = os.WriteFile(path+".tmp", data, newFileMode)
	}
	if err == nil {
		err = os.Rename(path+".tmp", path)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // The first write of a stripe creates the directory.
		c.reportError(causeIO, err)
	}
}

// sweepDirectory reports whether every public file that remains has been checked. checkTime is when that last held.
func (c *Cache) sweepDirectory(ctx context.Context, index int, checkTime time.Time) (isChecked bool) {
	publicFiles := map[blob.ID][]fileName{}
	for _, file := range c.listFiles(index) {
		if !file.name.isPrivate() {
			publicFiles[file.name.id] = append(publicFiles[file.name.id], file.name)
		} else if time.Since(file.useTime).Abs() > maxUncheckedAge { // An edge has no token with which to check it.
			c.removeFile(file.name, causeUnchecked)
		}
	}
	return c.checkBlobs(ctx, publicFiles, directoryTimeout, checkTime)
}

// checkBlobs removes the files of the blobs that are not public, and those of undecided ones if checkTime is older than
// maxUncheckedAge. It reports whether all that remain have been decided within timeout.
func (c *Cache) checkBlobs(ctx context.Context, publicFiles map[blob.ID][]fileName, timeout time.Duration, checkTime time.Time) (isChecked bool) {
	checkCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var hasUnchecked atomic.Bool
	var group errgroup.Group
	group.SetLimit(maxConcurrentCheckCount)
	startTime, interval := time.Now(), min(checkInterval, timeout/2/time.Duration(max(len(publicFiles), 1)))
	for id, names := range publicFiles {
		group.Go(func() error {
			expiresAt, err := int64(0), checkCtx.Err()
			if err == nil {
				expiresAt, err = c.config.GetPublicExpiry(checkCtx, id)
			}
			switch {
			case err == nil && expiresAt != 0:
				c.updateMarkers(names, expiresAt)
			case err == nil:
				c.removeFiles(names, causeRevoked)
			case ctx.Err() == nil && time.Since(checkTime) > maxUncheckedAge:
				c.removeFiles(names, causeUnchecked)
			default:
				hasUnchecked.Store(true)
			}
			return nil
		})
		startTime = startTime.Add(interval)
		wait.SleepUntil(checkCtx, startTime)
	}
	_ = group.Wait() // No function returns an error.
	return !hasUnchecked.Load()
}

func (c *Cache) removeFiles(names []fileName, cause removalCause) {
	for _, name := range names {
		if name.isMarker() {
			c.removeMarker(name)
		} else {
			c.removeFile(name, cause)
		}
	}
}
