package e2e_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/port"
)

const (
	historyKeyCount = 6
	// With few contents, objects share blobs, so that a deletion of the wrong reference would show.
	historyContentCount = 4
	historyClientCount  = 4
)

var historyBucket = aws.String("history")

// objectRequest reads or writes one key. A version names one write, and determines its content; 0 is no object.
type objectRequest struct {
	key           int
	isRead        bool
	version       int
	isIfNoneMatch bool
}

// objectResponse has the status 0 if the request has no definite answer. Such a write has ended, with or without effect.
type objectResponse struct{ status, version int }

var objectModel = porcupine.NondeterministicModel{
	Partition: func(history []porcupine.Operation) [][]porcupine.Operation {
		byKey := make([][]porcupine.Operation, historyKeyCount)
		for _, operation := range history {
			key := operation.Input.(objectRequest).key
			byKey[key] = append(byKey[key], operation)
		}
		return byKey
	},
	Init: func() []any { return []any{0} },
	Step: func(state, input, output any) (states []any) {
		request, response := input.(objectRequest), output.(objectResponse)
		isRefused := request.isIfNoneMatch && state != 0
		switch {
		case request.isRead && (response.status == 0 || response.version == state),
			!request.isRead && (response.status == 0 || isRefused && response.status == http.StatusPreconditionFailed):
			states = append(states, state)
		}
		if !request.isRead && !isRefused && response.status != http.StatusPreconditionFailed {
			states = append(states, request.version)
		}
		return states
	},
}

// objectRecorder sends S3 requests without retries, and records them.
type objectRecorder struct {
	t      *testing.T
	client *s3.Client
	origin time.Time

	mutex   sync.Mutex
	history []porcupine.Operation
}

func getVersionContent(version int) []byte {
	return bytes.Repeat([]byte{byte(version % historyContentCount)}, 1000<<(3*(version%historyContentCount)))
}

func getSourceKey(version int) string { return fmt.Sprint("source/", version%historyContentCount) }

// writeObject stores a version by an upload, a copy or a multipart upload.
func (r *objectRecorder) writeObject(ctx context.Context, key *string, request objectRequest) (err error) {
	metadata, body := map[string]string{"version": strconv.Itoa(request.version)}, getVersionContent(request.version)
	var condition *string
	if request.isIfNoneMatch {
		condition = aws.String("*")
	}
	switch method := request.version / historyContentCount % 3; {
	case request.version == 0:
		_, err = r.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: historyBucket, Key: key})
	case method == 0:
		_, err = r.client.PutObject(ctx, &s3.PutObjectInput{
			Bucket: historyBucket, Key: key, Body: bytes.NewReader(body), Metadata: metadata, IfNoneMatch: condition,
		})
	case method == 1:
		_, err = r.client.CopyObject(ctx, &s3.CopyObjectInput{
			Bucket: historyBucket, Key: key, CopySource: aws.String(*historyBucket + "/" + getSourceKey(request.version)),
			Metadata: metadata, MetadataDirective: types.MetadataDirectiveReplace, IfNoneMatch: condition,
		})
	default:
		upload, err := r.client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: historyBucket, Key: key, Metadata: metadata})
		if err != nil {
			return err
		}
		part, err := r.client.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: historyBucket, Key: key, UploadId: upload.UploadId, PartNumber: aws.Int32(1), Body: bytes.NewReader(body),
		})
		if err != nil {
			return err
		}
		_, err = r.client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
			Bucket: historyBucket, Key: key, UploadId: upload.UploadId, IfNoneMatch: condition,
			MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{ETag: part.ETag, PartNumber: aws.Int32(1)}}},
		})
		return err
	}
	return err
}

func (r *objectRecorder) readObject(ctx context.Context, key *string) (version int, _ error) {
	object, err := r.client.GetObject(ctx, &s3.GetObjectInput{Bucket: historyBucket, Key: key})
	if err != nil {
		return 0, err
	}
	defer object.Body.Close()
	content, err := io.ReadAll(object.Body)
	version, _ = strconv.Atoi(object.Metadata["version"]) // The model has no object of version 0.
	expected := getVersionContent(version)
	assert.True(r.t, bytes.HasPrefix(expected, content) && (err != nil || len(content) == len(expected)), "wrong bytes of version %d", version)
	return version, err
}

func (r *objectRecorder) sendRequest(request objectRequest) (response objectResponse) {
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	defer cancel()
	key, callTime := aws.String(strconv.Itoa(request.key)), time.Since(r.origin)
	var err error
	if request.isRead {
		response.version, err = r.readObject(ctx, key)
	} else {
		err = r.writeObject(ctx, key, request)
	}
	assert.NoError(r.t, ctx.Err(), "%+v hangs", request)
	definiteStatus := map[bool]int{true: http.StatusNotFound, false: http.StatusPreconditionFailed}[request.isRead]
	if refusal, _ := errors.AsType[*smithyhttp.ResponseError](err); err == nil {
		response.status = http.StatusOK
	} else if refusal != nil && refusal.HTTPStatusCode() == definiteStatus {
		response.status = definiteStatus
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history = append(r.history, porcupine.Operation{
		Input: request, Output: response, Call: int64(callTime), Return: int64(time.Since(r.origin)),
	})
	return response
}

// runClient sends random requests until ctx ends.
func (r *objectRecorder) runClient(ctx context.Context, seed uint64, clientIndex int) {
	random := rand.New(rand.NewPCG(seed, uint64(clientIndex)))
	for count := 1; ctx.Err() == nil; count++ {
		request := objectRequest{key: random.IntN(historyKeyCount), isRead: random.IntN(2) == 0}
		if !request.isRead && random.IntN(4) > 0 {
			const variantCount = 3 * historyContentCount
			request.version = (count*historyClientCount+clientIndex)*variantCount + random.IntN(variantCount)
			request.isIfNoneMatch = random.IntN(4) == 0
		}
		if r.sendRequest(request).status == 0 {
			time.Sleep(50 * time.Millisecond)
		}
	}
}

// startS3Recorder runs gimbal-s3 with short delays of its collector, and stores the sources of copies.
func startS3Recorder(t *testing.T, c *localCluster) (*objectRecorder, *backgroundProcess) {
	directory := t.TempDir()
	executable, tokenPath := filepath.Join(directory, "gimbal-s3"), filepath.Join(c.directory, "token")
	output, err := exec.Command("go", "build", "-buildvcs=false", "-o", executable, "../../cmd/gimbal-s3").CombinedOutput()
	require.NoError(t, err, "%s", output)
	flags := []string{"--dir", directory, "--gateway", c.Gateways[0].URL + "," + c.Gateways[1].URL}
	output, err = exec.Command(executable, slices.Concat([]string{"key", "create", "--token-file", tokenPath}, flags)...).Output()
	require.NoError(t, err)
	var key map[string]string
	require.NoError(t, json.Unmarshal(output, &key))
	reservation, err := port.Reserve("127.0.0.1")
	require.NoError(t, err)
	t.Cleanup(func() { _ = reservation.Close() })
	server := startProcess(t, slices.Concat([]string{
		executable, "serve", "--listen", reservation.Address, "--metrics-listen=127.0.0.1:0", "--retention=0s", "--backup-interval=0s",
		"--token-file", c.createServiceToken(t, "service"),
	}, flags)...)
	r := &objectRecorder{t: t, origin: time.Now(), client: s3.New(s3.Options{
		Region: "us-east-1", BaseEndpoint: aws.String("http://" + reservation.Address), UsePathStyle: true, Retryer: aws.NopRetryer{},
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: key["access_key"], SecretAccessKey: key["secret_key"]}, nil
		}),
	})}
	waitUntil(t, func(c *assert.CollectT) {
		_, err := r.client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: historyBucket})
		assert.NoError(c, err)
	})
	for version := range historyContentCount {
		waitUntil(t, func(c *assert.CollectT) {
			request := objectRequest{version: 3*historyContentCount + version}
			assert.NoError(c, r.writeObject(t.Context(), aws.String(getSourceKey(version)), request))
		})
	}
	return r, server
}

// GIMBAL_S3_HISTORY is "SEED,FAULT_COUNT", for a longer run.
func TestS3KeysAreLinearizableWhileProcessesCrash(t *testing.T) {
	var seed, faultCount uint64
	_, err := fmt.Sscanf(cmp.Or(os.Getenv("GIMBAL_S3_HISTORY"), "1,12"), "%d,%d", &seed, &faultCount)
	require.NoError(t, err)
	c := startCluster(t, t.TempDir(), append([]string{"--gateways=2", "--cache-bytes=0"}, smallClusterFlags...)...)
	r, server := startS3Recorder(t, c)
	ctx, stopClients := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stopClients()
	for index := range historyClientCount {
		clients.Go(func() { r.runClient(ctx, seed, index) })
	}
	random, processes := rand.New(rand.NewPCG(seed, 0)), slices.Concat(c.Gateways, c.Nodes)
	for index := range faultCount {
		time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
		switch process := &processes[random.IntN(len(processes))]; index % 3 {
		case 0:
			server.stopWithSignal(t, syscall.SIGKILL)
			server = startProcess(t, server.command.Args...)
		case 1:
			killProcess(t, *process)
			process.PID = startProcess(t, process.Command...).command.Process.Pid
		default:
			requireSuccess(t, "", "rotate", "--dir", c.directory)
		}
	}
	stopClients()
	clients.Wait()

	// Every reference that no object needs is deleted first, so the last reads show whether the right ones remain.
	waitUntil(t, func(collect *assert.CollectT) {
		listing, err := r.client.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: historyBucket})
		require.NoError(collect, err)
		sharedFlags := server.command.Args[slices.Index(server.command.Args, "--token-file"):]
		output, err := exec.Command(server.command.Args[0], append([]string{"prune", "--min-age=0s"}, sharedFlags...)...).CombinedOutput()
		require.NoError(collect, err, "%s", output)
		output, err = exec.Command(server.command.Args[0], "orphans", "purge", "--dir", sharedFlags[slices.Index(sharedFlags, "--dir")+1]).CombinedOutput()
		require.NoError(collect, err, "%s", output)
		isOfPart := func(reference listedReference) bool { return strings.HasPrefix(reference.Name, "s3-part/") } // Those expire.
		require.Len(collect, slices.DeleteFunc(c.listObjectReferences(t, collect), isOfPart), len(listing.Contents))
	})
	for key := range historyKeyCount {
		waitUntil(t, func(c *assert.CollectT) {
			assert.NotZero(c, r.sendRequest(objectRequest{key: key, isRead: true}).status)
		})
	}
	statusCounts := map[int]int{}
	for _, operation := range r.history {
		statusCounts[operation.Output.(objectResponse).status]++
	}
	t.Logf("requests by status, with 0 for no definite answer: %v", statusCounts)
	require.Greater(t, statusCounts[http.StatusOK], 2*historyKeyCount)
	require.Equal(t, porcupine.Ok, porcupine.CheckOperationsTimeout(objectModel.ToModel(), r.history, testTimeout))
}
