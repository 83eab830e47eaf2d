package measure

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/lab/scenario"
)

const (
	resultVersion  = 2
	maxResultBytes = 1 << 30
)

// Result is everything that one host, or after merging the whole lab, measured of a scenario.
type Result struct {
	Scenario *scenario.Scenario
	Seed     uint64
	// HostIndexes lists the hosts whose measurements are included, out of HostCount.
	HostIndexes []int
	HostCount   int
	// CoreCount is the cores that the cluster may use, over all hosts.
	CoreCount int
	// ReadyTime is from starting the first process until the cluster served; LoadTime is the corpus upload.
	ReadyTime, LoadTime      time.Duration
	CorpusBytes, StoredBytes int64
	// RepairTime is from the end of the upload until no node lacked any of it. It is Infinite if the first run
	// began earlier.
	RepairTime time.Duration
	// Disk is measured if the scenario limits the page cache.
	Disk DiskRates
	// Any run may be nil. WithoutCaches is a second control run, and WithoutRetries the reference of
	// scenario.Retries.Compare.
	WithoutCaches, Control, WithoutRetries, Test *Run
	// ReadBackCount blobs were read after the test run, and LostCount of them could not be.
	ReadBackCount, LostCount int
}

// DiskRates are in bytes per second.
type DiskRates struct{ RandomRead, SequentialRead, SequentialWrite float64 }

// Run is one pass over the schedule.
type Run struct {
	Seconds []*Interval
	// Usage is by role.
	Usage     map[string]Usage
	Handovers []Handover
	Repair    *Repair
	Transfers Transfers
	Events    []Event
	// FailureCauses counts failed requests by their last error.
	FailureCauses map[string]int64
	// Breakdown has the background reads that ratios cover.
	Breakdown Breakdown
	// HostTotals is, in a distributed lab, the sum of each host's Seconds, by host index.
	HostTotals map[int]*Interval
}

// LabRole is the key in Run.Usage of the lab itself: load generator and monitor.
const LabRole = "lab"

// Usage is the resources of the processes of one role during a run.
type Usage struct {
	ProcessCount int
	CPUSeconds   float64
	// PeakBytes is the largest resident size sampled of one process; TotalPeakBytes sums each one's largest.
	PeakBytes, TotalPeakBytes int64
}

// Handover is one rotation. Times count from the start of the run; an end that was not reached is Infinite.
type Handover struct {
	Epoch      uint64
	Start, End time.Duration
	// HealthyEnd is when all members without an injected fault held their data.
	HealthyEnd time.Duration
	// LineRateTime is how long the average receiver's link needs for its share; 0 if uncapped.
	LineRateTime time.Duration
	// MovedBytes is the rotation's share of the stored bytes.
	MovedBytes float64
	// NewOwnerCount is the standby nodes that took over. MovedSlotCount is the most slots that were moving at once, also for
	// an overlapping rotation.
	NewOwnerCount, MovedSlotCount int
	// Members is by node ID.
	Members map[string]HandoverMember
}

// HandoverMember is one node's part in a rotation. End is when it first reported all its slots of the epoch as complete.
type HandoverMember struct {
	End        time.Duration
	IsReceiver bool
}

// Transfers are the totals of handover and repair, from the warm-up until the last one ended or the settling time did.
type Transfers struct {
	// MovedBytes passed the nodes' uplinks, and RestoredBytes are what the receivers verified and wrote.
	MovedBytes, RestoredBytes float64
}

// Repair is the recovery from lost disks or nodes.
type Repair struct {
	Start, End time.Duration
	// ReceivedBytes passed the failed nodes' downlinks between Start and End. Both are 0 for lost nodes.
	ReceivedBytes, RestoredBytes int64
}

// Event records what the lab did to the cluster, and when.
type Event struct {
	At          time.Duration
	Description string
}

// Sum returns the total of the seconds whose index matches.
func (r *Run) Sum(matches func(second int) bool) *Interval {
	total := NewInterval()
	for second, interval := range r.Seconds {
		if matches(second) {
			total.Merge(interval)
		}
	}
	return total
}

// GetServerCPUSeconds returns the CPU time of all processes but the lab.
func (r *Run) GetServerCPUSeconds() (seconds float64) {
	for role, usage := range r.Usage {
		if role != LabRole {
			seconds += usage.CPUSeconds
		}
	}
	return seconds
}

// Merge adds the result of another host of the same lab.
func (r *Result) Merge(other *Result) error {
	if r.Seed != other.Seed || r.HostCount != other.HostCount || !reflect.DeepEqual(r.Scenario, other.Scenario) {
		return fmt.Errorf("host %v ran another scenario, seed or host list than host %d", other.HostIndexes, r.HostIndexes[0])
	}
	if slices.Contains(r.HostIndexes, other.HostIndexes[0]) {
		return fmt.Errorf("the result of host %d was given twice", other.HostIndexes[0])
	}
	r.HostIndexes = append(r.HostIndexes, other.HostIndexes...)
	r.ReadyTime, r.LoadTime = max(r.ReadyTime, other.ReadyTime), max(r.LoadTime, other.LoadTime)
	r.StoredBytes, r.RepairTime = max(r.StoredBytes, other.StoredBytes), max(r.RepairTime, other.RepairTime)
	r.CorpusBytes = max(r.CorpusBytes, other.CorpusBytes)
	r.CoreCount += other.CoreCount
	r.ReadBackCount += other.ReadBackCount
	r.LostCount += other.LostCount
	return errors.Join(r.WithoutCaches.merge(other.WithoutCaches), r.Control.merge(other.Control),
		r.WithoutRetries.merge(other.WithoutRetries), r.Test.merge(other.Test))
}

func (r *Run) merge(other *Run) error {
	if r == nil || other == nil {
		if r != other {
			return errors.New("the hosts performed different runs")
		}
		return nil
	}
	for second, interval := range other.Seconds {
		r.Seconds[second].Merge(interval)
	}
	for role, added := range other.Usage {
		r.Usage[role] = r.Usage[role].Add(added)
	}
	for cause, count := range other.FailureCauses {
		r.FailureCauses[cause] += count
	}
	if r.Breakdown == nil {
		r.Breakdown = Breakdown{}
	}
	r.Breakdown.Merge(other.Breakdown)
	r.Transfers.MovedBytes += other.Transfers.MovedBytes
	r.Transfers.RestoredBytes += other.Transfers.RestoredBytes
	maps.Copy(r.HostTotals, other.HostTotals)
	r.Handovers = append(r.Handovers, other.Handovers...)
	r.Events = append(r.Events, other.Events...)
	return nil
}

// Add returns the usage of both sets of processes.
func (u Usage) Add(other Usage) Usage {
	return Usage{
		ProcessCount:   u.ProcessCount + other.ProcessCount,
		CPUSeconds:     u.CPUSeconds + other.CPUSeconds,
		PeakBytes:      max(u.PeakBytes, other.PeakBytes),
		TotalPeakBytes: u.TotalPeakBytes + other.TotalPeakBytes,
	}
}

type resultFile struct {
	Version int
	Result  *Result
}

// Write encodes the result as a compressed gob.
func (r *Result) Write(output io.Writer) error {
	compressor := gzip.NewWriter(output)
	return errors.Join(gob.NewEncoder(compressor).Encode(resultFile{resultVersion, r}), compressor.Close())
}

// ReadResult decodes the output of Write.
func ReadResult(input io.Reader) (*Result, error) {
	decompressor, err := gzip.NewReader(input)
	if err != nil {
		return nil, err
	}
	var file resultFile
	if err := gob.NewDecoder(io.LimitReader(decompressor, maxResultBytes)).Decode(&file); err != nil {
		return nil, err
	}
	if file.Version != resultVersion {
		return nil, fmt.Errorf("result version is %d, expected %d", file.Version, resultVersion)
	}
	result := file.Result
	if result == nil || result.Scenario == nil || len(result.HostIndexes) == 0 || (result.Control == nil && result.Test == nil) {
		return nil, errors.New("result is incomplete")
	}
	for _, run := range []*Run{result.WithoutCaches, result.Control, result.WithoutRetries, result.Test} {
		if run != nil && len(run.Seconds) != int(result.Scenario.Duration/time.Second) {
			return nil, fmt.Errorf("a run has %d seconds, expected %s", len(run.Seconds), result.Scenario.Duration)
		}
	}
	return result, nil
}
