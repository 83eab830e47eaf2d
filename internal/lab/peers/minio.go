package peers

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/vanterra/gimbal/internal/lab/program"
)

// minio is one erasure set of one drive per node, half of it parity. It has no gateway, so its
// first node is the entry point and stays uncapped. It rejects drives on the root file system.
type minio struct{ servers }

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
	password := rand.Text()
	m.runner.Environment = []string{
		"MINIO_UPDATE=off", "MC_UPDATE=off", "MINIO_CALLHOME_ENABLE=off", "MINIO_BROWSER=off",
		fmt.Sprintf("MINIO_STORAGE_CLASS_STANDARD=EC:%d", m.config.HostCount/2),
		"MINIO_ROOT_USER=lab", "MINIO_ROOT_PASSWORD=" + password, "MC_HOST_lab=http://lab:" + password + "@" + m.getAddress(0),
	}
	err := m.createNetwork()
	for index := 0; index < m.config.HostCount && err == nil; index++ {
		err = m.startNode(index)
	}
	if err != nil {
		return endpoint{}, err
	}
	if err := program.WaitUntil(ctx, startTimeout, m.createBucket); err != nil {
		return endpoint{}, fmt.Errorf("MinIO needs a directory outside the root file system, such as a tmpfs: %w", err)
	}
	return endpoint{url: "http://" + m.getAddress(0) + "/blobs", network: m.network, entryCount: 1}, nil
}

// createBucket waits for every drive, since MinIO adds parity to objects written while one is offline.
func (m *minio) createBucket(ctx context.Context) error {
	output, err := m.runner.Run(ctx, "", "mc", "admin", "info", "lab", "--json")
	if err != nil {
		return err
	}
	var status struct {
		Info struct{ Backend struct{ OnlineDisks int } }
	}
	if err := json.Unmarshal(output, &status); err != nil || status.Info.Backend.OnlineDisks < m.config.HostCount {
		return fmt.Errorf("%d of %d drives are online", status.Info.Backend.OnlineDisks, m.config.HostCount)
	}
	if _, err := m.runner.Run(ctx, "", "mc", "mb", "--ignore-existing", "lab/blobs"); err != nil {
		return err
	}
	_, err = m.runner.Run(ctx, "", "mc", "anonymous", "set", "public", "lab/blobs")
	return err
}

func (m *minio) finishCorpus(context.Context) error { return nil }

// startRebuild relies on MinIO healing an empty drive by itself.
func (m *minio) startRebuild(ctx context.Context, nodeIndex int) error {
	if err := m.startNode(nodeIndex); err != nil {
		return err
	}
	return program.WaitUntil(ctx, startTimeout, func(context.Context) error {
		if len(findFiles(m.getNodeDirectory(nodeIndex), "blobs", "*", "xl.meta")) == 0 {
			return errors.New("no object has been healed")
		}
		return nil
	})
}

func (m *minio) isRebuilding(_ context.Context, nodeIndex int) bool {
	return len(findFiles(m.getNodeDirectory(nodeIndex), ".minio.sys", "buckets", ".healing.bin")) > 0
}
