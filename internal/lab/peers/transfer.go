package peers

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/lab/load"
	"github.com/vanterra/gimbal/internal/lab/measure"
	"github.com/vanterra/gimbal/internal/lab/program"
	"github.com/vanterra/gimbal/internal/lab/scenario"
	"github.com/vanterra/gimbal/internal/lab/testbed"
	"github.com/vanterra/gimbal/internal/lab/workload"
)

// The interfaces through which blobs are transferred. MinIO has only interfaceS3.
const (
	interfaceHTTP    = "http"    // public blobs, by ID
	interfacePrivate = "private" // private blobs, by ID
	interfacePut     = "put"     // one run of `gimbal put`
	interfaceS3      = "s3"      // signed requests
)

// The kinds of transfer work.
const (
	uploadSmall     = "upload-small"
	uploadSingle    = "upload-single"
	uploadLarge     = "upload-large"
	uploadMultipart = "upload-multipart"
	readSmall       = "read-small"
	readLarge       = "read-large"
)

const requestTimeout = 2 * time.Minute

// transferWork is a closed loop over blobs of one size, on uncapped links. It uploads each blob once, or reads all in a
// cycle for a third of the scenario's duration.
type transferWork struct {
	name                   string
	blobBytes              int64
	blobCount, concurrency int
	interfaces             []string
}

var (
	uploadInterfaces = []string{interfaceHTTP, interfacePut, interfaceS3}
	readInterfaces   = []string{interfaceHTTP, interfacePrivate, interfaceS3}
	transferWorks    = []transferWork{
		{uploadSmall, 200_000, 4000, 64, uploadInterfaces},
		{uploadSingle, 200_000, 300, 1, uploadInterfaces},
		{uploadLarge, 100_000_000, 16, 4, uploadInterfaces},
		{uploadMultipart, 500_000_000, 1, 1, []string{interfaceS3}},
		{readSmall, 200_000, 2000, 64, readInterfaces},
		{readLarge, 4_000_000, 200, 16, readInterfaces},
	}
)

// ListTransferWork returns the names of the work that compares interfaces.
func ListTransferWork() (names []string) {
	for _, work := range transferWorks {
		names = append(names, work.name)
	}
	return names
}

func (w transferWork) isRead() bool { return w.name == readSmall || w.name == readLarge }

// applyScale changes the number of blobs or, if less than one would remain, their size.
func (w transferWork) applyScale(scale float64) transferWork {
	count := float64(w.blobCount) * scale
	w.blobCount, w.blobBytes = max(int(math.Round(count)), 1), max(int64(float64(w.blobBytes)*min(count, 1)), 1000)
	return w
}

// transfer is one row of the comparison, on a system of its own.
type transfer struct {
	trial
	transferWork  transferWork
	interfaceName string

	mutex   sync.Mutex
	latency measure.Histogram
	// transferred has each blob once for every success.
	transferred []*workload.Blob
}

func listTransfers(options Options) (transfers []*transfer) {
	for _, work := range transferWorks {
		addTransfer := func(system, interfaceName string) {
			if slices.Contains(options.Work, work.name) && slices.Contains(options.Systems, system) &&
				slices.Contains(options.Interfaces, interfaceName) {
				transfers = append(transfers, &transfer{
					trial:        trial{Options: options, name: system, work: []string{work.name}},
					transferWork: work.applyScale(options.Scale), interfaceName: interfaceName, latency: measure.Histogram{},
				})
			}
		}
		for _, interfaceName := range work.interfaces {
			addTransfer("gimbal", interfaceName)
		}
		addTransfer("minio", interfaceS3)
	}
	return transfers
}

func (t *transfer) checkClientPrograms() (err error) {
	if t.transferWork.name == uploadMultipart {
		_, err = exec.LookPath("aws")
	}
	if err == nil && t.name == "gimbal" && t.interfaceName == interfaceS3 {
		_, err = findS3Executable(t.Executable)
	}
	return err
}

func measureTransfers(ctx context.Context, options Options) (rows []TransferRow, err error) {
	for _, t := range listTransfers(options) {
		t.createWorkload()
		err := t.runWithSystem(ctx, func() error {
			row, err := t.measureTransfer(ctx)
			rows = append(rows, row)
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("%s, %s through %s: %w", t.name, t.transferWork.name, t.interfaceName, err)
		}
		t.workload, t.client, t.transferred = nil, nil, nil // Each workload has a pool of its own.
	}
	return rows, nil
}

func (t *transfer) createWorkload() {
	s, sizeKB := *t.Scenario, float64(t.transferWork.blobBytes)/1000
	// The workload adds blobs until it exceeds SizeMB.
	sizeMB := sizeKB / 1000 * (float64(t.transferWork.blobCount) - 0.5)
	s.Corpus = scenario.Corpus{SizeMB: sizeMB, MedianKB: sizeKB, MinKB: sizeKB, MaxKB: sizeKB}
	t.workload = workload.New(&s, t.Seed)
}

func (t *transfer) createClient(ctx context.Context) (err error) {
	config := load.Config{
		URLs: []string{t.endpoint.url}, Token: t.endpoint.token, Pool: t.workload.Pool,
		IsPrivate: t.interfaceName == interfacePrivate,
	}
	if t.interfaceName == interfaceS3 {
		if system, isGimbal := t.system.(*gimbal); isGimbal {
			if t.endpoint.s3, err = system.startS3(ctx); err != nil {
				return err
			}
		}
		config.URLs, config.SignRequest = []string{t.endpoint.s3.getBucketURL()}, t.endpoint.s3.signRequest
	}
	t.client = load.NewClient(config)
	return nil
}

func (t *transfer) measureTransfer(ctx context.Context) (row TransferRow, err error) {
	if err := t.createClient(ctx); err != nil {
		return row, err
	}
	defer t.client.Close()
	action, err := t.prepareAction(ctx)
	if err != nil {
		return row, err
	}
	used, err := t.measureUsage(ctx, action)
	if err != nil {
		return row, err
	}
	if !t.transferWork.isRead() {
		if failures := t.client.ReadAll(ctx, t.transferred); len(failures) > 0 {
			return row, fmt.Errorf("%d acknowledged blobs are unreadable; the first: %w", len(failures), failures[0])
		}
	}
	return t.newTransferRow(used), nil
}

// prepareAction does all that is not measured, and returns the rest.
func (t *transfer) prepareAction(ctx context.Context) (action func() error, err error) {
	switch {
	case t.transferWork.isRead():
		if err := t.storeCorpus(ctx); err != nil {
			return nil, err
		}
		return func() error {
			endTime := time.Now().Add(t.Scenario.Duration / 3)
			return t.runClosedLoop(ctx, t.client.ReadOnce, func(int) bool { return time.Now().Before(endTime) })
		}, nil
	case t.interfaceName == interfacePut || t.transferWork.name == uploadMultipart:
		return t.prepareCommand(ctx)
	}
	return func() error {
		return t.runClosedLoop(ctx, t.client.UploadOnce, func(index int) bool { return index < len(t.workload.Stored) })
	}, nil
}

// runClosedLoop cycles through the blobs while hasNext accepts the index of the next request. It counts a failure as an
// infinite latency, and stops at a wrong answer.
func (t *transfer) runClosedLoop(
	ctx context.Context, send func(context.Context, *workload.Blob) error, hasNext func(index int) bool,
) error {
	group, groupContext := errgroup.WithContext(ctx)
	blobs := t.workload.Stored
	group.SetLimit(t.transferWork.concurrency)
	for index := 0; hasNext(index) && groupContext.Err() == nil; index++ {
		group.Go(func() error {
			requestContext, cancel := context.WithTimeout(groupContext, requestTimeout)
			defer cancel()
			item, startTime := blobs[index%len(blobs)], time.Now()
			err := send(requestContext, item)
			latency := time.Since(startTime)
			if load.IsWrongAnswer(err) {
				return err
			}
			t.mutex.Lock()
			defer t.mutex.Unlock()
			if err == nil {
				t.transferred = append(t.transferred, item)
			} else if latency = measure.Infinite; t.latency.GetFailureCount() == 0 {
				t.Logger.Warn("the first request has failed", "error", err)
			}
			t.latency.Add(latency)
			return nil
		})
	}
	return errors.Join(group.Wait(), context.Cause(ctx))
}

// prepareCommand writes the blobs to files, and returns the run of the program that uploads them.
func (t *transfer) prepareCommand(ctx context.Context) (action func() error, err error) {
	runner := program.Runner{Directory: filepath.Dir(t.systemDirectory)}
	inputDirectory := filepath.Join(runner.Directory, "input")
	if err := t.writeFiles(inputDirectory); err != nil {
		return nil, err
	}
	command := []string{"aws", "--endpoint-url", t.endpoint.s3.url, "s3", "cp", "--only-show-errors", "--recursive", inputDirectory, "s3://" + bucketName}
	runner.Environment = t.endpoint.s3.getEnvironment()
	if t.interfaceName == interfacePut {
		executable, err := testbed.FindExecutable(t.Executable)
		if err != nil {
			return nil, err
		}
		command = []string{
			executable, "put", "--dir", t.systemDirectory, "--gateway", strings.TrimSuffix(t.endpoint.url, "/v1/blobs"),
			"--parallel", strconv.Itoa(t.transferWork.concurrency), inputDirectory,
		}
		runner.Environment = []string{"GIMBAL_TOKEN=" + t.endpoint.token}
	}
	return func() error {
		_, err := runner.Run(ctx, "", command...)
		t.transferred = t.workload.Stored
		return err
	}, nil
}

// writeFiles syncs each file, so that its writeback does not delay the system's fsyncs.
func (t *transfer) writeFiles(directory string) error {
	if err := os.Mkdir(directory, 0o700); err != nil {
		return err
	}
	for _, item := range t.workload.Stored {
		file, err := os.Create(filepath.Join(directory, item.ID.String()))
		if err != nil {
			return err
		}
		_, err = io.Copy(file, t.workload.Pool.NewReader(item.Number, item.Size))
		if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return nil
}
