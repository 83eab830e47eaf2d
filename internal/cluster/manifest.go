package cluster

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/vanterra/gimbal/internal/transport/identity"
)

// ManifestFile is the name of the file that describes a running local cluster.
const ManifestFile = "cluster.json"

// Manifest is the content of ManifestFile.
type Manifest struct {
	Token       string        `json:"token"`
	Gateways    []ProcessInfo `json:"gateways"`
	Edges       []ProcessInfo `json:"edges"`
	Controllers []ProcessInfo `json:"controllers"`
	Nodes       []ProcessInfo `json:"nodes"`
	S3          *S3Info       `json:"s3,omitempty"`
}

// ProcessInfo describes one process of a running local cluster.
type ProcessInfo struct {
	ID  string `json:"id"`
	URL string `json:"url,omitempty"` // gateways, edges and S3 only
	PID int    `json:"pid"`
	// Command runs the process in the foreground, from any working directory and with no environment.
	Command       []string `json:"command"`
	DataDirectory string   `json:"data_dir"`
	MetricsURL    string   `json:"metrics_url"`
}

func readJSON(path string, value any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, value); err != nil {
		return fmt.Errorf("parse %s: %w", path, err)
	}
	return nil
}

func writeJSON(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return identity.WritePrivateFile(path, append(content, '\n'))
}
