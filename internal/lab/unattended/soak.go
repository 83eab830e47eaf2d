package unattended

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/lab/monitor"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const (
	// soakCorpusUsage leaves room for deleted content, which the nodes may keep for an hour.
	soakCorpusUsage = 0.1
	// A blob of deletedBlobSize is deleted deletionDelay after its upload.
	deletedBlobSize = 1000
	deletionDelay   = 2 * time.Second

	// The rotations form windowCount windows. A trend compares the medians of the last comparedWindowCount ones and of
	// as many after the first warmUpWindowCount.
	windowCount, warmUpWindowCount, comparedWindowCount = 10, 2, 3
	// A quantity is flat if it grows by at most these factors.
	maxResourceGrowth, maxTimeGrowth = 1.2, 1.5
)

// SoakOptions replace the faults of a run with deletions, and make it report trends.
type SoakOptions struct {
	DeletionsPerSecond int
	TombstoneRetention time.Duration
}

// Trend is one quantity over a soak.
type Trend struct {
	Name string `json:"name"`
	// Values has the median of each window of rotations.
	Values []float64 `json:"values"`
	// Growth is 0 if the run has too few rotations.
	Growth    float64 `json:"growth"`
	MaxGrowth float64 `json:"max_growth"`
}

// newTrend takes one sample per rotation.
func newTrend(name string, samples []float64, maxGrowth float64) Trend {
	trend, count := Trend{Name: name, MaxGrowth: maxGrowth}, min(windowCount, len(samples))
	for window := range count {
		trend.Values = append(trend.Values, getMedian(samples[window*len(samples)/count:(window+1)*len(samples)/count]))
	}
	if count == windowCount {
		const minBaseline = 1e-3
		baseline := getMedian(trend.Values[warmUpWindowCount:][:comparedWindowCount])
		trend.Growth = getMedian(trend.Values[windowCount-comparedWindowCount:]) / max(baseline, minBaseline)
	}
	return trend
}

func getMedian(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }

func checkTrends(trends []Trend) (err error) {
	for _, trend := range trends {
		if trend.Growth > trend.MaxGrowth {
			err = errors.Join(err, fmt.Errorf("%s grew by a factor of %.2f, limit is %.1f", trend.Name, trend.Growth, trend.MaxGrowth))
		}
	}
	return err
}

// WriteTrends prints a table of trends.
func WriteTrends(output io.Writer, trends []Trend) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, trend := range trends {
		fmt.Fprint(table, trend.Name)
		for _, value := range trend.Values {
			fmt.Fprintf(table, "\t%.1f", value)
		}
		switch {
		case trend.Growth == 0:
			fmt.Fprintf(table, "\tno verdict under %d rotations\n", windowCount)
		case trend.Growth <= trend.MaxGrowth:
			fmt.Fprintf(table, "\tflat (%.2fx)\n", trend.Growth)
		default:
			fmt.Fprintf(table, "\tgrows (%.2fx)\n", trend.Growth)
		}
	}
	return table.Flush()
}

// soakSampler records each quantity at the end of each rotation's interval.
type soakSampler struct {
	*run
	// trends has the samples as its Values.
	trends []Trend
	// handoverTime is zero until the latest rotation's handover has ended.
	handoverTime time.Duration
}

// observeStatus gets every status, with the time since the latest rotation began.
func (s *soakSampler) observeStatus(status control.Status, elapsed time.Duration) {
	if s.handoverTime == 0 && status.AwaitedSlotCount == 0 {
		s.handoverTime = elapsed
	}
}

// recordSamples ends a rotation that began elapsed ago.
func (s *soakSampler) recordSamples(ctx context.Context, elapsed time.Duration) {
	count := 0
	addSample := func(name string, value, maxGrowth float64) {
		if count++; count > len(s.trends) {
			s.trends = append(s.trends, Trend{Name: name, MaxGrowth: maxGrowth})
		}
		s.trends[count-1].Values = append(s.trends[count-1].Values, value)
	}
	fetchGauges := func(role identity.Role, name string) (values []float64) {
		for _, process := range s.lab.Processes {
			if process.Peer.Role == role {
				values = append(values, monitor.Target{MetricsURL: process.GetInfo().MetricsURL}.FetchGauge(ctx, name))
			}
		}
		return values
	}
	for _, role := range []identity.Role{identity.RoleNode, identity.RoleGateway, identity.RoleController} {
		addSample(role.String()+" memory, MiB", getMedian(fetchGauges(role, "process_resident_memory_bytes"))/(1<<20), maxResourceGrowth)
		addSample(role.String()+" goroutines", getMedian(fetchGauges(role, "go_goroutines")), maxResourceGrowth)
		addSample(role.String()+" descriptors", getMedian(fetchGauges(role, "process_open_fds")), maxResourceGrowth)
	}
	// An expired record stays for 7 days, whatever the tombstone retention is.
	recordCount := slices.Max(fetchGauges(identity.RoleNode, "gimbal_store_records")) - float64(s.load.getExpiringCount())
	addSample("index records, without expiring blobs", recordCount, maxResourceGrowth)
	addSample("handover, s", cmp.Or(s.handoverTime, elapsed).Seconds(), maxTimeGrowth)
	addSample("read p99, ms", s.load.takeReadLatencies().GetQuantile(0.99), maxTimeGrowth)
}

func (s *soakSampler) getTrends() (trends []Trend) {
	for _, samples := range s.trends {
		trends = append(trends, newTrend(samples.Name, samples.Values, samples.MaxGrowth))
	}
	return trends
}

// runDeletions uploads and deletes blobs at a fixed rate until ctx ends, and waits for the answers.
func (l *load) runDeletions(ctx context.Context, perSecond int, logger *slog.Logger) error {
	var requests sync.WaitGroup
	defer requests.Wait()
	for ticks, requestContext := time.Tick(time.Second/time.Duration(perSecond)), context.WithoutCancel(ctx); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
			requests.Go(func() {
				b, err := l.sendUpload(requestContext, deletedBlobSize, "")
				if l.uploads.recordOutcome(logger, err); err == nil {
					wait.Sleep(ctx, deletionDelay)
					_, err = l.sendRequest(requestContext, http.MethodDelete, "/"+b.ID.String(), nil, http.StatusNoContent)
					l.deletions.recordOutcome(logger, err)
				}
				l.mutex.Lock()
				defer l.mutex.Unlock()
				if err == nil {
					l.deleted = append(l.deleted, b.ID)
				}
			})
		}
	}
}

// readDeleted expects a 404 for every deleted and every expired blob.
func (l *load) readDeleted(ctx context.Context, logger *slog.Logger) {
	ids := l.deleted
	for _, b := range l.expiring {
		if time.Since(b.expiryTime) > retentionAfterExpiry {
			ids = append(ids, b.ID)
		}
	}
	var group errgroup.Group
	group.SetLimit(corpusConcurrency)
	for _, id := range ids {
		group.Go(func() error {
			_, err := l.sendRequest(ctx, http.MethodGet, "/"+id.String(), nil, http.StatusNotFound)
			l.reads.recordOutcome(logger, err)
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
}
