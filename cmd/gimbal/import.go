package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/cluster/importer"
	"github.com/vanterra/gimbal/internal/control"
)

type importCommand struct {
	operatorFlags

	Paths           []string `arg:"" name:"file" help:"Segment files, directories of them, or the data directories of stopped nodes."`
	RestoresRecords bool     `name:"restore" env:"-" help:"Also restore the blobs that only the index of a data directory knows. This revives a blob whose deletion the cluster has lost too."`
	OutputDirectory string   `name:"output" env:"-" placeholder:"DIR" help:"Write the content of the blobs without any record to DIR, for 'gimbal put'. Each needs the files of f + 1 shards."`
	IsJSON          bool     `name:"json" help:"Print one JSON object for every pair."`
}

func (c *importCommand) Help() string {
	return "Sends each sliver pair of a live blob to the node that lacks it, and skips those of deleted blobs. It never " +
		"modifies its input, and can be repeated. It lists what it could not decide or store, and exits with 0 only " +
		"if the input can be deleted. It needs a route to the nodes."
}

// importHints say what the operator can do about an outcome.
var importHints = map[importer.Outcome]string{
	importer.Restorable: "only the imported index knows these blobs or their deletion; --restore restores them",
	importer.Unknown: "no usable record of these blobs exists, as after a failed upload, an expiry or a loss; --output extracts their content, " +
		"which may have been private",
	importer.Damaged: "the cluster lacks these pairs too; unless 'gimbal at-risk' lists their blobs, the nodes rebuild them",
	importer.Failed:  "repeat the command once the cause has ended",
}

func (c *importCommand) Run(ctx context.Context, g *globals) error {
	if err := c.checkOutputDirectory(); err != nil {
		return err
	}
	self, err := c.loadIdentity(g)
	if err != nil {
		return err
	}
	// A leader cannot recover while more than f shards are down.
	getCommittee := control.NewClient(self, c.ControllerAddresses).GetStoredCommittee
	current, err := getCommittee(ctx)
	if err != nil {
		return err
	}
	endpoint := newNodeEndpoint(self, current)
	defer endpoint.Close()
	counts := map[importer.Outcome]int{}
	if err := importer.ImportFiles(ctx, importer.Config{
		FS: vfs.Default, Endpoint: endpoint, GetCommittee: getCommittee, Now: time.Now,
		RestoresRecords: c.RestoresRecords, OutputDirectory: c.OutputDirectory,
		OnResult: func(result importer.Result) {
			counts[result.Outcome]++
			c.printResult(result)
		},
	}, current, c.Paths); err != nil {
		return err
	}
	var summary, hints []string
	for _, outcome := range importer.Outcomes {
		if counts[outcome] > 0 || outcome == importer.Stored {
			summary = append(summary, fmt.Sprintf("%d %s", counts[outcome], outcome))
		}
		if counts[outcome] > 0 && !outcome.IsResolved() {
			hints = append(hints, fmt.Sprintf("\n  %s: %s", outcome, importHints[outcome]))
		}
	}
	if len(hints) > 0 {
		return fmt.Errorf("the import is incomplete (%s)%s", strings.Join(summary, ", "), strings.Join(hints, ""))
	}
	if !c.IsJSON {
		fmt.Printf("Pairs: %s. The input can be deleted.\n", strings.Join(summary, ", "))
	}
	return nil
}

// checkOutputDirectory refuses a directory that the operator would delete with the input.
func (c *importCommand) checkOutputDirectory() error {
	if c.OutputDirectory == "" {
		return nil
	}
	outputPath := resolvePath(c.OutputDirectory)
	for _, path := range c.Paths {
		if relativePath, err := filepath.Rel(resolvePath(path), outputPath); err == nil && filepath.IsLocal(relativePath) {
			return fmt.Errorf("--output %s is inside the input %s", c.OutputDirectory, path)
		}
	}
	return nil
}

// resolvePath returns path as an absolute one, without symbolic links in the part of it that exists.
func resolvePath(path string) string {
	path, _ = filepath.Abs(path) // Without a working directory, every use of a relative path fails.
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	if parent := filepath.Dir(path); parent != path && filepath.IsAbs(path) {
		return filepath.Join(resolvePath(parent), filepath.Base(path))
	}
	return path
}

func (c *importCommand) printResult(result importer.Result) {
	fields, line := map[string]any{"path": result.Path, "outcome": result.Outcome}, fmt.Sprintf("%-10s  ", result.Outcome)
	if pair := result.Pair; pair != nil {
		fields["blob_id"], fields["shard"] = pair.ID, pair.Shard
		line += fmt.Sprintf("%s  shard %d  ", pair.ID, pair.Shard)
	}
	if line += result.Path; result.Err != nil {
		fields["error"], line = result.Err.Error(), line+": "+strings.ReplaceAll(result.Err.Error(), "\n", "; ")
	}
	if c.IsJSON {
		_ = json.NewEncoder(os.Stdout).Encode(fields) // as for fmt.Println
	} else if !result.Outcome.IsResolved() {
		fmt.Println(line)
	}
}
