package peers

import (
	"fmt"
	"math"
	"slices"

	"github.com/vanterra/gimbal/internal/lab/report"
	"github.com/vanterra/gimbal/internal/lab/workload"
)

var notMeasured = report.Value(math.NaN())

// TransferRow is one interface of one system on one kind of transfer work. Costs are the servers', per success.
type TransferRow struct {
	System           string       `json:"system"`
	Work             string       `json:"work"`
	Interface        string       `json:"interface"`
	BlobsPerSecond   report.Value `json:"blobs_per_second"`
	MBPerSecond      report.Value `json:"mb_per_second"`
	P50              report.Value `json:"p50_ms"`
	P99              report.Value `json:"p99_ms"`
	FailureCount     int64        `json:"failure_count"`
	CPUMilliseconds  report.Value `json:"cpu_ms_per_blob"`
	CPUSecondsPerGB  report.Value `json:"cpu_seconds_per_gb"`
	FsyncsPerBlob    report.Value `json:"fsyncs_per_blob"`
	PeakBytesPerByte report.Value `json:"peak_stored_bytes_per_byte"`
}

func (t *transfer) newTransferRow(used usage) TransferRow {
	blobCount, byteCount := float64(len(t.transferred)), float64(workload.SumSizes(t.transferred))
	row := TransferRow{
		System: t.name, Work: t.transferWork.name, Interface: t.interfaceName,
		BlobsPerSecond: report.Value(blobCount / used.elapsed.Seconds()),
		MBPerSecond:    report.Value(byteCount / 1e6 / used.elapsed.Seconds()),
		P50:            report.Value(t.latency.GetQuantile(0.5)), P99: report.Value(t.latency.GetQuantile(0.99)),
		FailureCount:    t.latency.GetFailureCount(),
		CPUMilliseconds: report.Value(1000 * used.cpuSeconds / blobCount),
		CPUSecondsPerGB: report.Value(1e9 * used.cpuSeconds / byteCount),
		FsyncsPerBlob:   report.Value(used.fsyncCount / blobCount), PeakBytesPerByte: notMeasured,
	}
	if !t.transferWork.isRead() {
		row.PeakBytesPerByte = report.Value(float64(used.peakBytes) / byteCount)
	}
	return row
}

// addTransferTargets adds the targets of the rows that were measured.
func (c *Comparison) addTransferTargets() {
	getRate := func(system, work, interfaceName string) report.Value {
		index := slices.IndexFunc(c.Transfers, func(row TransferRow) bool {
			return row.System == system && row.Work == work && row.Interface == interfaceName
		})
		if index < 0 {
			return notMeasured
		}
		return c.Transfers[index].BlobsPerSecond
	}
	for _, row := range c.Transfers {
		if row.System != "gimbal" {
			continue
		}
		addTarget := func(description string, value, limit report.Value, isMinimum bool) {
			description = fmt.Sprintf("%s %s %s", row.Work, row.Interface, description)
			c.Targets = append(c.Targets, Target{Description: description, Value: value, Limit: limit, IsMinimum: isMinimum})
		}
		minioRate, publicRate := getRate("minio", row.Work, interfaceS3), getRate("gimbal", row.Work, interfaceHTTP)
		isRead := row.Work == readSmall || row.Work == readLarge
		switch {
		case row.Work == uploadSmall && row.Interface == interfaceHTTP:
			addTarget("rate: twice MinIO's", row.BlobsPerSecond, 2*minioRate, true)
			addTarget("fsyncs", row.FsyncsPerBlob, 10, false)
			addTarget("CPU ms, up to 64 nodes", row.CPUMilliseconds, 20, false)
		case row.Work == uploadSmall && row.Interface == interfaceS3:
			addTarget("rate: MinIO's", row.BlobsPerSecond, minioRate, true)
		case row.Work == uploadSingle && row.Interface == interfaceHTTP:
			addTarget("p50 ms", row.P50, 12, false)
		case row.Work == uploadLarge && row.Interface == interfaceHTTP:
			addTarget("CPU s/GB", row.CPUSecondsPerGB, 10, false)
		case row.Work == uploadMultipart:
			addTarget("CPU s per 500 MB", row.CPUSecondsPerGB/2, 12, false)
			addTarget("peak bytes per byte", row.PeakBytesPerByte, 6.5, false)
		case isRead && row.Interface == interfaceS3:
			addTarget("rate: 70% of http", row.BlobsPerSecond, 0.7*publicRate, true)
		case isRead && row.Interface == interfacePrivate:
			addTarget("rate: 90% of http", row.BlobsPerSecond, 0.9*publicRate, true)
		}
	}
}

func (c *Comparison) addTransferRows(table report.Table) {
	if len(c.Transfers) > 0 {
		table.AddHeader("Work", "System", "Blobs/s", "MB/s", "p50", "p99", "Failed", "CPU ms", "s/GB", "fsyncs", "Peak")
	}
	for _, row := range c.Transfers {
		table.AddRow(row.Work, row.System+" "+row.Interface, row.BlobsPerSecond, row.MBPerSecond, row.P50, row.P99,
			row.FailureCount, row.CPUMilliseconds, row.CPUSecondsPerGB, row.FsyncsPerBlob, row.PeakBytesPerByte)
	}
}
