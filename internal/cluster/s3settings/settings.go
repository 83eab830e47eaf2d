// Package s3settings describes the files by which the commands of gimbal-s3 find the local cluster of their catalog.
package s3settings

// These paths are relative to the cluster's directory. The others are outside the catalog's directory, which may be lost.
const (
	FileName       = "s3.json"
	CatalogPath    = "s3/catalog.db"
	TokenPath      = "s3-token"
	BackupKeyPath  = "identity/s3-backup.key"
	ClusterKeyPath = "identity/cluster.pub"
)

// Settings are written to FileName at each start of the cluster.
type Settings struct {
	GatewayURLs []string `json:"gateways"`
	// ExecutablePath is that of gimbal, which replaces the token at a restore.
	ExecutablePath string `json:"executable"`
}

// NoBackupExitCode is that of gimbal-s3 fetch-backup if the cluster has no backup.
const NoBackupExitCode = 3

// TokenNamePrefix starts the name of each token that has been in the file at TokenPath.
const TokenNamePrefix = "gimbal-s3-"
