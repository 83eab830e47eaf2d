package upload

import (
	"context"
	"fmt"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// A write fails once its nodes have made no progress for stallTimeout. Progress is a reply that brings the certificate
// closer, or bytes that a node accepts. The time in which the write waits for the gateway's own memory does not count.
// Once the refusing nodes rule out a quorum, neither the bytes nor the waits of their retries postpone the failure.

const (
	// stallTimeout fails a write in which no node has made progress.
	stallTimeout = 10 * time.Second
	// maxRestartCount is how often a node can lose what it was sent, as in a restart, and still make progress by
	// receiving it again.
	maxRestartCount = 3
	// keepaliveInterval separates the calls that keep a transfer open while its next group waits for memory or the link.
	keepaliveInterval = wire.UploadIdleTimeout / 4
	// suspensionStep separates the checks of a write whose deadline is suspended.
	suspensionStep = time.Second
)

func (w *write) recordProgress() { w.recordProgressAt(time.Now()) }

func (w *write) recordProgressAt(progressTime time.Time) {
	if w.certificate == nil {
		w.deadline = wait.GetLaterTime(w.deadline, progressTime.Add(stallTimeout))
	}
}

// recordSentBytes counts what the connection of o's transfer has sent as progress.
func (s *transferStep) recordSentBytes(o *owner) {
	t := o.transfer
	for _, call := range t.inFlight {
		t.sendTime = wait.GetLaterTime(t.sendTime, call.progress.GetSendTime())
	}
	if o.restartCount <= maxRestartCount && (!o.isRefusing || !s.isQuorumRefused()) {
		s.recordProgressAt(t.sendTime)
	}
}

// recordRefusal follows a failed transfer in which the node has stored no group.
func (o *owner) recordRefusal() {
	if o.refusalTime.IsZero() {
		o.refusalTime = time.Now()
	}
	o.isRefusing = time.Since(o.refusalTime) >= stallTimeout
}

// isQuorumRefused reports whether refusing nodes lack more than f shards.
func (s *transferStep) isQuorumRefused() bool {
	return s.countShards(func(o *owner) committee.ShardSet {
		if o.isRefusing {
			return o.owned.Subtract(o.stored)
		}
		return committee.ShardSet{}
	}) > s.committee.Params.GetMaxFaulty()
}

// resumeDeadline precedes the events that follow a wait. It postpones the deadline by that wait, if it was suspended.
func (w *write) resumeDeadline() {
	if !w.suspensionTime.IsZero() {
		w.deadline, w.suspensionTime = w.deadline.Add(time.Since(w.suspensionTime)), time.Time{}
	}
}

// isStalled reports whether the deadline has passed. A confirmation of the caller has its own timeout.
func (w *write) isStalled(now time.Time) bool {
	if w.commits.isConfirming && w.confirmCaller != nil {
		w.recordProgressAt(now)
	}
	if now.Before(w.deadline) {
		return false
	}
	for _, o := range w.owners {
		w.transfers.recordQueueProgress(o)
		if o.transfer != nil {
			w.transfers.recordSentBytes(o)
		}
	}
	return !now.Before(w.deadline)
}

// suspendDeadline applies if the write waits for an encoding, and a quorum of shards has no call to answer. It then ends
// the stalled transfers, or writes could wait for each other's memory forever.
func (s *transferStep) suspendDeadline(now time.Time) {
	if !s.isEncoding || s.certificate != nil {
		return
	}
	busyCount, hasAcceptingNode := 0, false
	for _, o := range s.owners {
		hasAcceptingNode = hasAcceptingNode || o.transfer != nil && !o.isRefusing
		if o.transfer != nil && len(o.transfer.inFlight) > 0 {
			busyCount += o.transfer.shards.Count()
		}
	}
	if busyCount > s.committee.Params.GetMaxFaulty() || !hasAcceptingNode && s.isQuorumRefused() {
		return
	}
	s.suspensionTime = now
	if stepTime := now.Add(suspensionStep); s.wakeTime.Equal(s.deadline) || s.wakeTime.After(stepTime) {
		s.wakeTime = stepTime
	}
	for _, o := range s.owners {
		if t := o.transfer; t != nil && t.holdsEncodingMemory() && now.Sub(t.callTime) >= stallTimeout {
			if s.recordSentBytes(o); now.Sub(t.sendTime) >= stallTimeout {
				s.failTransfer(o, fmt.Errorf("node %s made no progress for %v", o.member.ID, stallTimeout))
			}
		}
	}
}

// startKeepalives keeps the nodes from discarding the open transfers.
func (s *transferStep) startKeepalives(now time.Time) {
	if s.keepaliveTime.IsZero() {
		s.keepaliveTime = now.Add(keepaliveInterval)
	}
	if now.Before(s.keepaliveTime) { // The write wakes up at least once per stallTimeout.
		return
	}
	s.keepaliveTime = now.Add(keepaliveInterval)
	for _, o := range s.owners {
		t, member := o.transfer, o.member
		if t == nil || t.storedGroups == 0 {
			continue
		}
		s.startTask(func() func() {
			ctx, cancel := context.WithTimeout(t.ctx, keepaliveInterval)
			defer cancel()
			// The next group's call reports a transfer that the node has lost.
			_, part, _ := wire.Call[wire.Stamp](ctx, s.uploader.config.Client, member, wire.Request{
				Method: wire.MethodKeepUpload, Class: rpc.ClassControl, Header: wire.KeepUploadRequest{UploadID: t.uploadID},
			})
			part.Release()
			return func() {}
		})
	}
}
