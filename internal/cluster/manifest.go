package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/vanterra/gimbal/internal/identity"
)

// ManifestFile is the name of the file that describes a running local cluster.
const ManifestFile = "cluster.json"

// Manifest is the content of ManifestFile.
type Manifest struct {
	Token       string        `json:"token"`
	Gateways    []ProcessInfo `json:"gateways"`
	Controllers []ProcessInfo `json:"controllers"`
	Nodes       []ProcessInfo `json:"nodes"`
}

// ProcessInfo describes one process of a running local cluster.
type ProcessInfo struct {
	ID  string `json:"id"`
	URL string `json:"url,omitempty"` // gateways only
	PID int    `json:"pid"`
	// Command runs the process in the foreground, from any working directory and with no environment.
	Command       []string `json:"command"`
	DataDirectory string   `json:"data_dir"`
	MetricsURL    string   `json:"metrics_url"`
}

// ReadManifest returns the manifest of the cluster that is running in directory.
// The error wraps fs.ErrNotExist if there is none.
func ReadManifest(directory string) (Manifest, error) {
	var manifest Manifest
	err := readJSON(filepath.Join(directory, ManifestFile), &manifest)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("no local cluster is running in %s: %w", directory, err)
	}
	return manifest, err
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
