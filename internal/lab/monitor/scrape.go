package monitor

import (
	"bytes"
	"context"
	"net/http"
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

const (
	sentBytesMetric = "gimbal_rpc_sent_bytes_total"
	// scrapeSpacing limits the scrapes of all nodes together to 100 a second.
	scrapeSpacing = 10 * time.Millisecond
)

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

// startScrapers reads each node's traffic by class, at evenly staggered times.
func (m *Monitor) startScrapers(ctx context.Context, scrapers *sync.WaitGroup) {
	period := max(time.Second, time.Duration(len(m.Targets))*scrapeSpacing)
	for index, target := range m.Targets {
		if target.Role == "node" && target.MetricsURL != "" {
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
	var previous map[string]float64
	for previousTime := nextTime; wait.SleepUntil(ctx, nextTime); nextTime = nextTime.Add(period) {
		if page, err := target.fetchPage(ctx, transport, "/metrics?name[]="+sentBytesMetric); err == nil {
			current, now := parseSentBytes(page), time.Now()
			if previous != nil {
				m.recordClassBytes(previous, current, previousTime, now)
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

// recordClassBytes spreads the increase of the counters evenly over the time between two scrapes.
func (m *Monitor) recordClassBytes(previous, current map[string]float64, start, end time.Time) {
	const step = 250 * time.Millisecond
	for at := start; at.Before(end); at = at.Add(step) {
		fraction := float64(min(step, end.Sub(at))) / float64(end.Sub(start))
		m.Recorder.Record(at, func(interval *measure.Interval) {
			for class, total := range current {
				// A restart resets the counters.
				interval.Counters[measure.GetClassCounter(class)] += fraction * max(total-previous[class], 0)
			}
		})
	}
}

func parseMetrics(page []byte) map[string]*dto.MetricFamily {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, _ := parser.TextToMetricFamilies(bytes.NewReader(page)) // A malformed page has no metrics.
	return families
}

// parseSentBytes returns the values of sentBytesMetric by class; it is empty if the page has none.
func parseSentBytes(page []byte) map[string]float64 {
	sentBytes := map[string]float64{}
	for _, metric := range parseMetrics(page)[sentBytesMetric].GetMetric() {
		for _, label := range metric.GetLabel() {
			if label.GetName() == "class" {
				sentBytes[label.GetValue()] += metric.GetCounter().GetValue()
			}
		}
	}
	return sentBytes
}
