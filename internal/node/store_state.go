package node

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/node/store"
)

var errOldStore = errors.New("the node's store is old and has not caught up")

// storeState is what a node knows of its store across reopens.
type storeState struct {
	mutex sync.Mutex
	// controllerCounter is the latest counter in a controller's reply.
	controllerCounter committee.StoreCounter
	// openError is why the latest attempt to open the store failed.
	openError error
	// isDirectoryEmpty means that the node has had a store, but started without a committee. It is
	// reported until the store is open.
	isDirectoryEmpty atomic.Bool
	// lostHistory is closed at the first StoreReply with HasLostHistory.
	lostHistory     chan struct{}
	lostHistoryOnce sync.Once
}

func (s *storeState) getControllerCounter() committee.StoreCounter {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.controllerCounter
}

func (s *storeState) setOpenError(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.openError = err
}

// detectEmptyDirectory lets the controllers tell a cluster that has lost every data directory from a new one.
func (n *Node) detectEmptyDirectory() {
	if n.config.CounterFS != nil && n.config.Agent.GetView() == nil {
		_, err := n.config.CounterFS.Stat(n.config.CounterPath)
		n.storeState.isDirectoryEmpty.Store(err == nil)
	}
}

func (n *Node) applyStoreReply(reply membership.StoreReply) {
	if reply.HasLostHistory {
		n.storeState.lostHistoryOnce.Do(func() { close(n.storeState.lostHistory) })
		return
	}
	n.storeState.mutex.Lock()
	if reply.Counter.Covers(n.storeState.controllerCounter) {
		n.storeState.controllerCounter = reply.Counter
	}
	n.storeState.mutex.Unlock()
	if current := n.service.Load(); current != nil {
		current.store.CompareControllerCounter(reply.Counter)
		if reply.IsLossDeclared {
			current.reconciler.Syncer.DeclareLoss()
		}
	}
}

// GetReport returns what the node tells the controller. While the store is not open, it holds only
// the reason. It never waits for the disk.
func (n *Node) GetReport() (report membership.NodeReport) {
	if n.hasLostHistory() {
		describeDiskError(&report.DiskReport, errLostHistory)
		return report
	}
	current := n.service.Load()
	if current == nil {
		n.storeState.mutex.Lock()
		defer n.storeState.mutex.Unlock()
		if n.storeState.isDirectoryEmpty.Load() {
			report.Disk = membership.DiskEmpty
		}
		describeDiskError(&report.DiskReport, n.storeState.openError)
		return report
	}
	report, usage := current.reconciler.GetReport(), current.store.GetUsage()
	report.FreeBytes += current.copyKeeper.GetCopyBytes() // Copies yield their space to pairs.
	if listed := n.config.Agent.GetView().Committee; listed.Epoch == report.Epoch {
		member, isMember := listed.GetMember(n.config.ID)
		report.HasUnknownKey = isMember && !member.SigningKey.Equal(n.config.SigningKey.Public())
	}
	n.hasHandover.Store(len(report.IncompleteSlots)+len(report.HeldSlots) > 0)
	report.DiskReport = membership.DiskReport{
		TotalBytes: usage.TotalBytes, LiveBytes: usage.LiveBytes, IsLossDeclared: current.reconciler.Syncer.IsLossDeclared(),
		UnknownFileCount: usage.UnknownFileCount,
		StoreFormat:      current.store.GetFormat(), StoreCounter: current.store.GetSharedCounter(),
	}
	switch {
	case usage.HasFailedDisk():
		describeDiskError(&report.DiskReport, usage.Failure)
		report.IsDiskUnreadable = usage.ReadFailure != nil
	case current.store.GetRecency() == store.Old:
		report.Disk = membership.DiskOld
	case current.reconciler.Syncer.HasLostIndex():
		report.Disk = membership.DiskEmpty
	case !usage.Writable || current.reconciler.Backfiller.LacksSpace():
		report.Disk = membership.DiskFull
	}
	return report
}

// checkDisk brings the disk's state in the report up to date.
func (n *Node) checkDisk(ctx context.Context) {
	if current := n.service.Load(); current != nil {
		_ = current.store.CheckDisk(ctx) // the report has the error
	}
}

func describeDiskError(report *membership.DiskReport, err error) {
	if err == nil {
		return
	}
	if report.Disk = membership.DiskFailed; durable.IsOutOfSpace(err) {
		report.Disk = membership.DiskFull
	}
	text := err.Error()
	report.DiskError = strings.ToValidUTF8(text[:min(len(text), membership.MaxDiskErrorLength)], "")
}

// runFormatMarking marks the store with each format once that is due, and retries while the disk refuses.
// Until the mark, the node can be rolled back to a release without that format.
func (s *service) runFormatMarking(ctx context.Context) {
	for s.store.GetFormat() < store.LatestFormat {
		changed := s.config.Agent.GetChangeSignal()
		var retry <-chan time.Time
		if dueFormat := s.config.Agent.GetView().GetDueFormat(); dueFormat > s.store.GetFormat() {
			if s.store.MarkFormat(dueFormat) == nil {
				s.config.Agent.ReportNow()
				continue
			}
			retry = time.After(reopenDelay)
		}
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
			return
		}
	}
}
