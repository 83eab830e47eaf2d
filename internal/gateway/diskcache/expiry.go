package diskcache

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"
)

// An expiry marker is an empty file beside a run of stripes, whose name says when their blob expires. So a purge finds
// expired content without reading an inode, also after a restart. A marker only causes a check, or the removal of private
// files, so a missing or outdated one decides nothing.

// markerHorizon limits the markers to the blobs that may expire before a sweep has checked or removed them.
const markerHorizon = maxUncheckedAge + maxSweepDuration

func (n fileName) isMarker() bool { return n.expiryTime != 0 }

func (n fileName) isDueMarker(now time.Time) bool { return n.isMarker() && n.expiryTime <= now.Unix() }

// getRun returns the name of the first stripe of the run that n belongs to.
func (n fileName) getRun() fileName {
	return fileName{id: n.id, index: n.index - n.index%directoryRunLength, keyTag: n.keyTag}
}

// createMarker must follow the creation of the stripe. expiresAt is in Unix milliseconds.
func (c *Cache) createMarker(stripe fileName, expiresAt int64) {
	if expiresAt > time.Now().Add(markerHorizon).UnixMilli() {
		return
	}
	marker := stripe.getRun()
	marker.expiryTime = max(expiresAt, 0)/1000 + 1
	directory := &c.usage.directories[marker.getDirectoryIndex()]
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	if err := os.WriteFile(c.getPath(marker), nil, newFileMode); err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.reportError(causeIO, err)
	}
}

// updateMarkers replaces the due markers among names, which are the files of a live blob in one directory.
func (c *Cache) updateMarkers(names []fileName, expiresAt int64) {
	runs := map[fileName]bool{}
	for _, name := range names {
		if runs[name.getRun()] = true; name.isDueMarker(time.Now()) {
			c.removeMarker(name)
		}
	}
	for run := range runs {
		c.createMarker(run, expiresAt)
	}
}

func (c *Cache) removeMarker(marker fileName) {
	if err := removeExisting(c.getPath(marker)); err != nil {
		c.reportError(causeIO, err)
	}
}

// listRuns returns the stripes and markers of one directory by run. It removes the markers of runs without a stripe.
func (c *Cache) listRuns(index int) map[fileName][]fileName {
	directory := &c.usage.directories[index]
	directory.mutex.Lock() // The marker of a stripe that the listing misses is created afterwards.
	defer directory.mutex.Unlock()
	names, err := listNames(c.config.Directory, index)
	if err != nil {
		c.reportError(causeIO, err)
	}
	runs := map[fileName][]fileName{}
	for _, name := range names {
		runs[name.getRun()] = append(runs[name.getRun()], name)
	}
	for run, names := range runs {
		if err == nil && !slices.ContainsFunc(names, func(name fileName) bool { return !name.isMarker() }) {
			for _, marker := range names {
				c.removeMarker(marker)
			}
			delete(runs, run)
		}
	}
	return runs
}
