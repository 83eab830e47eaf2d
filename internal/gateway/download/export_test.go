package download

import (
	"testing"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

// SmallModel is a model of 16 nodes for the tests that put gateways on top.
type SmallModel struct {
	Committee      *committee.Committee
	Downloaders    []*Downloader
	Records        []blob.Record
	ReadsPerSecond float64 // at the capacity of the uplinks
	model          *model
}

func NewSmallModel(t *testing.T) SmallModel {
	m := newModel(t, blob.Params{ShardCount: 16, PartitionCount: 1, StripeSize: blob.DefaultStripeSize}, 16)
	return SmallModel{m.Committee, m.downloaders, m.records, m.getReadRate(1) * 16 / float64(*modelNodeCount), m}
}

func (m SmallModel) GetEndpoint(index int) *rpc.Endpoint {
	return m.Downloaders[index].config.Client.Endpoint
}

// ServeFills serves handler at the address "g" + index.
func (m SmallModel) ServeFills(index int, handler rpc.Handler) {
	serveGateway(m.model.t, m.model.network, m.Downloaders[index], handler)
}
