package monitor

import (
	"bytes"
	"context"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/lab/load"
	"github.com/vanterra/gimbal/internal/lab/measure"
)

// scrapeSpacing limits the scrapes of all processes together to 100 a second.
const scrapeSpacing = 10 * time.Millisecond

type counters = map[measure.Counter]float64

// counterSelector returns the counter to which a series with these labels adds, or "".
type counterSelector func(labels map[string]string) measure.Counter

// counterMetrics lists the metrics that are scraped, by role and name.
var counterMetrics = map[string]map[string]counterSelector{
	"node": {
		"gimbal_rpc_sent_bytes_total": func(labels map[string]string) measure.Counter {
			return measure.GetClassCounter(labels["class"])
		},
		"gimbal_reconcile_restored_bytes_total": selectAllSeries(measure.RestoredBytes),
	},
	"gateway": {
		"gimbal_copy_reads_total": func(labels map[string]string) measure.Counter {
			if labels["outcome"] == "hit" {
				return measure.CopyReads
			}
			return ""
		},
		"gimbal_gateway_fills_total":   selectAllSeries(measure.Fills),
		"gimbal_gateway_fetches_total": selectAllSeries(measure.NodeFetches),
	},
}

func selectAllSeries(counter measure.Counter) counterSelector {
	return func(map[string]string) measure.Counter { return counter }
}

func (t Target) newTransport() *http.Transport {
	transport := &http.Transport{DisableCompression: true}
	if t.Host != nil {
		transport.DialContext = t.Host.DialContext
	}
	return transport
}

// FetchPage returns a page of the target's metrics listener, without using the target's link.
func (t Target) FetchPage(ctx context.Context, path string) ([]byte, error) {
	transport := t.newTransport()
	defer transport.CloseIdleConnections()
	return t.fetchPage(ctx, transport, path)
}

func (t Target) fetchPage(ctx context.Context, transport *http.Transport, path string) ([]byte, error) {
	return load.FetchBody(ctx, transport, strings.TrimSuffix(t.MetricsURL, "/metrics")+path)
}

// FetchGauge returns the value of the target's gauge with this name, or 0 if it cannot be read.
func (t Target) FetchGauge(ctx context.Context, name string) (value float64) {
	page, _ := t.FetchPage(ctx, "/metrics?name[]="+name) // The page is empty after an error.
	for _, metric := range parseMetrics(page)[name].GetMetric() {
		value += metric.GetGauge().GetValue()
	}
	return value
}

// FetchCounter is like FetchGauge, for a counter.
func (t Target) FetchCounter(ctx context.Context, name string) (value float64) {
	page, _ := t.FetchPage(ctx, "/metrics?name[]="+name) // The page is empty after an error.
	for _, metric := range parseMetrics(page)[name].GetMetric() {
		value += metric.GetCounter().GetValue()
	}
	return value
}

// startScrapers reads each process's counterMetrics, at evenly staggered times.
func (m *Monitor) startScrapers(ctx context.Context, scrapers *sync.WaitGroup) {
	period := max(time.Second, time.Duration(len(m.Targets))*scrapeSpacing)
	for index, target := range m.Targets {
		if counterMetrics[target.Role] != nil && target.MetricsURL != "" {
			offset := period * time.Duration(index) / time.Duration(len(m.Targets))
			scrapers.Go(func() { m.runScraper(ctx, target, m.Recorder.StartTime.Add(offset-period), period) })
		}
	}
}

func (m *Monitor) runScraper(ctx context.Context, target Target, nextTime time.Time, period time.Duration) {
	endTime := m.Recorder.StartTime.Add(m.Duration)
	ctx, cancel := context.WithDeadline(ctx, endTime.Add(time.Second))
	defer cancel()
	transport := target.newTransport()
	defer transport.CloseIdleConnections()
	var previous counters
	for previousTime := nextTime; wait.SleepUntil(ctx, nextTime); nextTime = nextTime.Add(period) {
		if current, err := target.fetchCounters(ctx, transport); err == nil {
			now := time.Now()
			if previous != nil {
				m.recordIncrease(previous, current, previousTime, now)
			}
			previous, previousTime = current, now
		}
		if !nextTime.Before(endTime) {
			return
		}
		if nextTime.Add(period).After(endTime) {
			nextTime = endTime.Add(-period)
		}
	}
}

// recordIncrease spreads the increase of the counters evenly over the time between two scrapes.
func (m *Monitor) recordIncrease(previous, current counters, start, end time.Time) {
	const step = 250 * time.Millisecond
	for at := start; at.Before(end); at = at.Add(step) {
		fraction := float64(min(step, end.Sub(at))) / float64(end.Sub(start))
		m.Recorder.Record(at, func(interval *measure.Interval) {
			for counter, total := range current {
				// A restart resets the counters.
				interval.Counters[counter] += fraction * max(total-previous[counter], 0)
			}
		})
	}
}

func parseMetrics(page []byte) map[string]*dto.MetricFamily {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, _ := parser.TextToMetricFamilies(bytes.NewReader(page)) // A malformed page has no metrics.
	return families
}

// fetchCounters returns the target's counterMetrics.
func (t Target) fetchCounters(ctx context.Context, transport *http.Transport) (counters, error) {
	query := url.Values{"name[]": slices.Collect(maps.Keys(counterMetrics[t.Role]))}
	page, err := t.fetchPage(ctx, transport, "/metrics?"+query.Encode())
	return parseCounters(t.Role, page), err
}

// parseCounters returns the counterMetrics of role; it is empty if the page has none.
func parseCounters(role string, page []byte) counters {
	values, families := counters{}, parseMetrics(page)
	for name, getCounter := range counterMetrics[role] {
		for _, metric := range families[name].GetMetric() {
			labels := map[string]string{}
			for _, label := range metric.GetLabel() {
				labels[label.GetName()] = label.GetValue()
			}
			if counter := getCounter(labels); counter != "" {
				values[counter] += metric.GetCounter().GetValue()
			}
		}
	}
	return values
}
