package download

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	requests, failedRequests, lateRequests, missingShards prometheus.Counter
	sliverBytes, contentBytes                             prometheus.Counter
	probes, budgetRefusals, deferrals, sentReports        prometheus.Counter
	lookups, refetches, quarantines                       prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	newCounter := func(name, help string) prometheus.Counter {
		options := prometheus.CounterOpts{Name: "gimbal_download_" + name + "_total", Help: help}
		return promauto.With(registerer).NewCounter(options)
	}
	return &metrics{
		requests:       newCounter("requests", "Read requests sent to nodes."),
		failedRequests: newCounter("failed_requests", "Read requests that ended with an error."),
		lateRequests:   newCounter("late_requests", "Read requests whose slivers were requested again from other nodes."),
		missingShards:  newCounter("missing_shards", "Requested shards whose pair the node did not hold."),
		sliverBytes:    newCounter("sliver_bytes", "Sliver bytes received, including unused ones."),
		contentBytes:   newCounter("content_bytes", "Content bytes decoded and verified."),
		probes:         newCounter("probes", "Slivers requested only to measure a node that looks slow."),
		sentReports:    newCounter("late_node_reports", "Late nodes that this gateway reported to the others."),
		budgetRefusals: newCounter("budget_refusals", "Hedges and probes that the retry budget refused."),
		deferrals:      newCounter("deferrals", "Large fetches that yielded to other reads during a backlog."),
		lookups:        newCounter("lookups", "Quorum lookups that decided whether a blob exists."),
		refetches:      newCounter("audits", "Groups fetched again because a decoded stripe did not match the blob ID."),
		quarantines:    newCounter("quarantines", "Nodes quarantined for sending provably wrong data."),
	}
}
