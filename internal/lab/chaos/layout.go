package chaos

import (
	"context"
	"time"

	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/membership"
)

// conversionPeriod lets some conversions finish, and others be reversed.
const conversionPeriod = 6 * time.Second

// changeLayout starts the conversion to the other layout, if one is due.
func (s *scheduler) changeLayout(ctx context.Context) {
	if !s.ConvertsLayout || time.Since(s.conversionTime) < conversionPeriod {
		return
	}
	change := control.LayoutChange{Layout: membership.LayoutLean, IgnoresRoom: true}
	if s.status.Layout.IsLean() {
		change.Layout = membership.LayoutFull
	}
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	err := s.lab.Cluster.Admin.ChangeLayout(ctx, change)
	s.Logger.Info("changing the layout", "layout", change.Layout, "error", err)
	if s.conversionTime = time.Now(); err == nil {
		s.result.FaultCounts["convert_to_"+string(change.Layout)]++
	}
}
