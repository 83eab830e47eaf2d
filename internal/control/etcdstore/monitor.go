package etcdstore

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/health"
)

const (
	monitorInterval = time.Second
	// monitorTimeout is long, so that a busy controller does not count as down.
	monitorTimeout = 5 * time.Second
)

// Monitor tracks the state of every controller, for the cluster's status.
type Monitor struct {
	store       *Store
	mutex       sync.Mutex
	controllers []health.Controller
	// formats and seenTimes describe each controller's latest answer: 0 and the monitor's creation before the first.
	formats   []int
	seenTimes []time.Time
}

// NewMonitor returns a monitor to which every other controller is down until Run has reached it.
func (s *Store) NewMonitor() *Monitor {
	m := &Monitor{store: s}
	for _, member := range s.config.Members {
		m.controllers = append(m.controllers, health.Controller{ID: member.ID, State: health.ControllerDown})
		m.formats, m.seenTimes = append(m.formats, 0), append(m.seenTimes, time.Now())
	}
	return m
}

// Run polls the other controllers until ctx ends, and then returns nil.
func (m *Monitor) Run(ctx context.Context) error {
	var group sync.WaitGroup
	for index, member := range m.store.config.Members {
		if member != m.store.self {
			group.Go(func() { m.pollMember(ctx, index, member) })
		}
	}
	group.Wait()
	return nil
}

func (m *Monitor) pollMember(ctx context.Context, index int, member Member) {
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, monitorInterval) {
		var status memberStatus
		controller := health.Controller{ID: member.ID, State: health.ControllerDown}
		if m.store.callPeer(ctx, member, statusPath, monitorTimeout, &status) == nil {
			controller = describeController(member, status)
		}
		m.mutex.Lock()
		if m.controllers[index] = controller; controller.State != health.ControllerDown {
			m.formats[index], m.seenTimes[index] = status.Format, time.Now()
		}
		m.mutex.Unlock()
	}
}

// GetLowestFormat returns the highest format that every controller supports, apart from those that have been silent
// for longer than timeout.
func (m *Monitor) GetLowestFormat(timeout time.Duration) int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	format := committee.LatestFormat
	for index, member := range m.store.config.Members {
		if member != m.store.self && time.Since(m.seenTimes[index]) <= max(timeout, 2*monitorTimeout) {
			format = min(format, max(m.formats[index], 1))
		}
	}
	return format
}

// GetControllers returns the latest state of every controller, in the configured order.
func (m *Monitor) GetControllers() []health.Controller {
	m.mutex.Lock()
	controllers := slices.Clone(m.controllers)
	m.mutex.Unlock()
	self := m.store.self
	controllers[slices.Index(m.store.config.Members, self)] = describeController(self, m.store.getStatus())
	return controllers
}

func describeController(member Member, status memberStatus) health.Controller {
	controller := health.Controller{ID: member.ID, State: health.ControllerOutsideQuorum, Version: status.Version}
	if status.IsLeader {
		controller.State = health.ControllerLeader
	} else if status.HasLeader {
		controller.State = health.ControllerFollower
	}
	return controller
}
