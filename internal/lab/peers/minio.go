package peers

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"github.com/vanterra/gimbal/internal/cluster"
	"github.com/vanterra/gimbal/internal/lab/program"
)

const (
	// maxSetSize is the drives of MinIO's largest erasure set.
	maxSetSize   = 16
	publicPolicy = `{"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Principal": {"AWS": ["*"]},
		"Action": ["s3:GetObject", "s3:PutObject"], "Resource": ["arn:aws:s3:::` + bucketName + `/*"]}]}`
)

// minio has one drive per node, and half of each set is parity. It has no gateway, so its
// first node is the entry point and stays uncapped. It rejects drives on the root file system.
type minio struct {
	servers
	s3 s3Endpoint
}

func (m *minio) getAddress(nodeIndex int) string {
	return fmt.Sprintf("%s:9000", m.config.GetHostAddress(nodeIndex))
}

func (m *minio) startNode(nodeIndex int) error {
	command := []string{"minio", "server", "--address", m.getAddress(nodeIndex)}
	for index := range m.config.HostCount {
		command = append(command, "http://"+m.getAddress(index)+m.getNodeDirectory(index))
	}
	return m.startEmptyNode(nodeIndex, command...)
}

func (m *minio) start(ctx context.Context) (endpoint, error) {
	m.s3 = s3Endpoint{url: "http://" + m.getAddress(0), key: cluster.S3Key{AccessKey: "lab", SecretKey: rand.Text()}}
	m.runner.Environment = []string{
		"MINIO_UPDATE=off", "MINIO_CALLHOME_ENABLE=off", "MINIO_BROWSER=off",
		fmt.Sprintf("MINIO_STORAGE_CLASS_STANDARD=EC:%d", min(m.config.HostCount, maxSetSize)/2),
		"MINIO_ROOT_USER=" + m.s3.key.AccessKey, "MINIO_ROOT_PASSWORD=" + m.s3.key.SecretKey,
	}
	err := m.createNetwork()
	for index := 0; index < m.config.HostCount && err == nil; index++ {
		err = m.startNode(index)
	}
	if err != nil {
		return endpoint{}, err
	}
	if err := program.WaitUntil(ctx, startTimeout, m.checkDrives); err != nil {
		return endpoint{}, fmt.Errorf("MinIO needs a directory outside the root file system, such as a tmpfs: %w", err)
	}
	if err := m.s3.createBucket(ctx); err != nil {
		return endpoint{}, err
	}
	_, err = m.s3.sendRequest(ctx, http.MethodPut, "/"+bucketName+"?policy=", publicPolicy)
	return endpoint{url: m.s3.getBucketURL(), s3: m.s3, network: m.network, entryCount: 1}, err
}

// checkDrives expects every drive, since MinIO adds parity to objects written while one is offline.
func (m *minio) checkDrives(ctx context.Context) error {
	output, err := m.s3.sendRequest(ctx, http.MethodGet, "/minio/admin/v3/info", "")
	if err != nil {
		return err
	}
	var status struct{ Backend struct{ OnlineDisks int } }
	if err := json.Unmarshal(output, &status); err != nil || status.Backend.OnlineDisks < m.config.HostCount {
		return fmt.Errorf("%d of %d drives are online", status.Backend.OnlineDisks, m.config.HostCount)
	}
	return nil
}

func (m *minio) finishCorpus(context.Context) error { return nil }

// startRebuild relies on MinIO healing an empty drive by itself.
func (m *minio) startRebuild(ctx context.Context, nodeIndex int) error {
	if err := m.startNode(nodeIndex); err != nil {
		return err
	}
	return program.WaitUntil(ctx, startTimeout, func(context.Context) error {
		if len(findFiles(m.getNodeDirectory(nodeIndex), bucketName, "*", "xl.meta")) == 0 {
			return errors.New("no object has been healed")
		}
		return nil
	})
}

func (m *minio) isRebuilding(_ context.Context, nodeIndex int) bool {
	return len(findFiles(m.getNodeDirectory(nodeIndex), ".minio.sys", "buckets", ".healing.bin")) > 0
}
