package download

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/identity"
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
	id := fmt.Sprint("g", index)
	listener, err := m.model.network.NewHost(identity.Peer{Role: identity.RoleGateway, ID: id}).Listen(id)
	require.NoError(m.model.t, err)
	go func() { _ = m.GetEndpoint(index).Serve(listener, handler) }()
}
