package download

import "time"

// quarantineDuration is how long a node that sent wrong data is used only as a last resort.
const quarantineDuration = 10 * time.Minute

// quarantineNode demotes a node that sent provably wrong data, and reports it to the controller.
func (d *Downloader) quarantineNode(faulty *peer, cause error) {
	now := time.Now()
	faulty.node.mutex.Lock()
	isKnown := now.Before(faulty.node.quarantineEnd)
	if !isKnown {
		faulty.node.quarantineEnd = now.Add(quarantineDuration)
	}
	faulty.node.mutex.Unlock()
	if isKnown {
		return
	}
	d.metrics.quarantines.Inc()
	d.config.Logger.Warn("node sent wrong data and is quarantined", "node", faulty.member.ID, "cause", cause)
	d.config.Agent.ReportFaultyNode(faulty.member.ID, cause.Error())
}
