package main

import (
	"context"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/site"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// addSiteFiles adds the files of each manifest in blobs, which describeBlobs has described. It reads the manifests from the nodes, since
// an operator has no token of their owners.
func addSiteFiles(ctx context.Context, self *identity.Identity, current *committee.Committee, blobs map[blob.ID]membership.Prewarm) error {
	agent, err := membership.NewAgent(membership.Config{FS: vfs.NewMem(), Directory: "membership", ClusterKey: self.ClusterKey, Self: self.Peer})
	if err == nil {
		err = agent.InstallCommittee(current.Bytes())
	}
	if err != nil {
		return err
	}
	endpoint := newNodeEndpoint(self, current)
	defer endpoint.Close()
	client := wire.NewClient(endpoint, agent)
	defer client.Close()
	downloader := download.New(download.Config{Client: client, Agent: agent, Registerer: prometheus.NewRegistry()})
	var manifests []*site.Manifest
	for id, described := range blobs {
		manifest, err := readManifest(ctx, downloader, id, described, current.Params.StripeSize)
		if err != nil {
			return fmt.Errorf("site %s: %w", id, err)
		}
		manifests = append(manifests, manifest)
	}
	for _, manifest := range manifests {
		for _, file := range manifest.Files {
			blobs[file.BlobID] = membership.Prewarm{}
		}
	}
	return nil
}

func readManifest(ctx context.Context, downloader *download.Downloader, id blob.ID, described membership.Prewarm, stripeSize int) (*site.Manifest, error) {
	if err := site.CheckManifestSize(described.Size); err != nil {
		return nil, err
	}
	sink := contentSink{make([]byte, described.Size), stripeSize}
	for index := 0; index*stripeSize < len(sink.content); index += wire.MaxReadStripes {
		request := download.Request{
			ID: id, Audience: described.Audience, FirstStripe: index, StripeCount: wire.MaxReadStripes, Class: rpc.ClassStream, StartTime: time.Now(),
		}
		if _, err := downloader.Fetch(ctx, request, sink); err != nil {
			return nil, err
		}
	}
	return site.ParseManifest(sink.content)
}

// contentSink is a download.Sink that copies each stripe to its offset in content.
type contentSink struct {
	content    []byte
	stripeSize int
}

func (contentSink) OnRecord(blob.Record) (neededCount int) { return wire.MaxReadStripes }
func (contentSink) OnLookup()                              {}
func (contentSink) OnDeferral()                            {}

func (s contentSink) OnStripe(index int, data []byte, _ *blob.RangeProof) {
	copy(s.content[min(index*s.stripeSize, len(s.content)):], data)
}
