package load

import (
	"cmp"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/vanterra/gimbal/internal/lab/measure"
)

// statusLine is the arrival of a response's headers.
type statusLine struct {
	time         time.Time
	serverTiming string
}

func newStatusLine(response *http.Response) statusLine {
	return statusLine{time.Now(), response.Header.Get("Server-Timing")}
}

// splitLatency divides a read that was due at scheduledTime, and began lag later, into its stages.
func (s statusLine) splitLatency(scheduledTime, endTime time.Time, lag time.Duration) (source string, stages measure.Stages) {
	stages[measure.StageLag], stages[measure.StageBody] = lag, endTime.Sub(s.time)
	stages[measure.StageClient] = s.time.Sub(scheduledTime) - lag
	for metric := range strings.SplitSeq(s.serverTiming, ", ") {
		if name, isSource := strings.CutPrefix(metric, "source;desc="); isSource {
			source = name
		}
		name, milliseconds, _ := strings.Cut(metric, ";dur=")
		if stage := slices.Index(measure.StageNames[:], name); stage >= 0 {
			stages[stage], _ = time.ParseDuration(milliseconds + "ms") // Malformed text counts for the client.
			stages[measure.StageClient] -= stages[stage]
		}
	}
	return cmp.Or(source, "cache"), stages
}

// recordStages adds a successful read to Breakdown, if the background's ratio covers it.
func (g *Generator) recordStages(group measure.Group, status statusLine, scheduledTime, endTime time.Time, lag time.Duration) {
	isBackground := (group.Kind == measure.Whole || group.Kind == measure.Range) && group.Size != measure.Large && !group.IsImpaired
	if isBackground && status.serverTiming != "" && !scheduledTime.Before(g.Recorder.StartTime) {
		source, stages := status.splitLatency(scheduledTime, endTime, lag)
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.Breakdown.Add(source, stages)
	}
}
