package spool

import "time"

// keptGroupTimeout bounds how long a write that waits for votes or for other writes holds the encoding budget.
const keptGroupTimeout = 500 * time.Millisecond

// keptGroup is a result of EncodeGroup that its next call returns.
type keptGroup struct {
	pairGroups [][]byte
	release    func()
	timer      *time.Timer
}

// keepGroup takes ownership of pairGroups, which are those of the only group of c.
func (s *Spooler) keepGroup(c *Content, pairGroups [][]byte) {
	layout := c.Layout
	kept := &keptGroup{pairGroups: pairGroups, release: func() { s.ReleasePairGroups(layout, 0, pairGroups) }}
	kept.timer = time.AfterFunc(time.Hour, c.dropKeptGroup)
	c.keptGroup.Store(kept)
	kept.timer.Reset(keptGroupTimeout) // It must not fire before the Store.
}

// takeKeptGroup returns nil if c keeps no group.
func (c *Content) takeKeptGroup() *keptGroup {
	kept := c.keptGroup.Swap(nil)
	if kept != nil {
		kept.timer.Stop()
	}
	return kept
}

func (c *Content) dropKeptGroup() {
	if kept := c.takeKeptGroup(); kept != nil {
		kept.release()
	}
}
