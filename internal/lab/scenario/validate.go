package scenario

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/membership"
)

func checkRange[T int | float64 | time.Duration](name string, value, minimum, maximum T) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", name, value, minimum, maximum)
}

func checkChoice[T ~string](name string, value T, choices ...T) error {
	if slices.Contains(choices, value) {
		return nil
	}
	return fmt.Errorf("%s is %q, expected one of %q", name, value, choices)
}

func (s *Scenario) validate() error {
	errs := []error{
		checkRange("duration", s.Duration, time.Second, 24*time.Hour),
		checkRange("warmup", s.Warmup, 0, time.Hour),
		checkRange("settle", s.Settle, 0, time.Hour),
		s.Cluster.validate(),
		checkChoice("cluster.layout", s.Cluster.Layout.Normalize(), membership.LayoutFull, membership.LayoutLean),
		s.Corpus.validate(),
		s.validateDemand("background", s.Background.Demand),
		checkRange("background.zipf", s.Background.Zipf, 0, 5),
		checkRange("background.range_share", s.Background.RangeShare, 0, 1),
		checkRange("background.range_min_kb", s.Background.RangeMinKB, 0.001, s.Background.RangeMaxKB),
		checkRange("background.range_max_kb", s.Background.RangeMaxKB, 0.001, 4e6),
		checkRange("background.upload_share", s.Background.UploadShare, 0, 1-s.Background.RangeShare),
		checkRange("background.addresses", s.Background.Addresses, 0, 60_000),
		checkRange("background.core_load", s.Background.CoreLoad, 0, 0.95),
		s.validateClosedLoop(),
		checkRange("aging.rotations", s.Aging.Rotations, 0, 10_000),
		s.validateRoundTrips(),
		s.Live.validate(),
		s.validateStreams(),
		s.validateUploads(),
		s.validateDemand("crowd", s.Crowd.Demand),
		checkRange("crowd.fresh_blobs", s.Crowd.FreshBlobs, 0, 100_000),
		checkRange("crowd.clips", s.Crowd.Clips, 0, s.Crowd.FreshBlobs),
		checkRange("crowd.ramp", s.Crowd.Ramp, 0, s.Duration),
		s.validateInterval("crowd", s.Crowd.Start, s.Crowd.End),
		checkRange("retries.layers", s.Retries.Layers, 1, 4),
		checkRange("retries.attempts", s.Retries.Attempts, 1, 5),
		checkRange("retries.timeout", s.Retries.Timeout, time.Millisecond, 10*time.Minute),
		checkChoice("retries.routing", s.Retries.Routing, RouteByRequest, RouteByAttempt, RouteByBlob, RouteToOwner),
	}
	if s.Duration%time.Second != 0 {
		errs = append(errs, fmt.Errorf("duration is %s, expected whole seconds", s.Duration))
	}
	if !s.Background.IsSet() {
		errs = append(errs, errors.New("background needs load or requests_per_second"))
	}
	if s.Background.RangeShare > 0 && s.Corpus.ClipShare == 0 {
		errs = append(errs, errors.New("background.range_share needs clips, but corpus.clip_share is 0"))
	}
	if s.Background.CoreLoad > 0 && (s.Cluster.Cores == 0 || s.Cluster.CacheMB > 0) {
		errs = append(errs, errors.New("background.core_load needs cluster.cores, and a cluster.cache_mb of 0"))
	}
	if s.Aging.Rotations > 0 {
		errs = append(errs, checkRange("aging.share", s.Aging.Share, 0.0001, 1))
		if len(s.Events) > 0 {
			errs = append(errs, errors.New("aging.rotations compares two runs of the same load, so events must be empty"))
		}
	}
	if s.GetImpairedGateway() >= 0 && s.Cluster.Gateways < 2 {
		errs = append(errs, fmt.Errorf("cluster.gateways is %d, expected at least 2 if one is impaired", s.Cluster.Gateways))
	}
	for index, noise := range s.Noise {
		errs = append(errs, s.validateNoise(fmt.Sprintf("noise[%d]", index), noise))
	}
	for index, event := range s.Events {
		errs = append(errs, s.validateEvent(fmt.Sprintf("events[%d]", index), event))
	}
	for _, window := range s.Windows {
		errs = append(errs, s.validateInterval("window "+window.Name, window.Start, window.End))
		if window.Every != 0 {
			errs = append(errs, checkRange("every of window "+window.Name, window.Every, time.Second, 24*time.Hour))
		}
	}
	for _, check := range s.Checks {
		errs = append(errs, check.validate())
	}
	return errors.Join(errs...)
}

func (c Cluster) validate() error {
	return errors.Join(checkRange("cluster.nodes", c.Nodes, 1, 3000), checkRange("cluster.standby", c.Standby, 0, 1000),
		checkRange("cluster.zones", c.Zones, 0, 3000), checkRange("cluster.link_mbit", c.LinkMbit, 0, 100_000),
		checkRange("cluster.min_burst_bytes", c.MinBurstBytes, 0, 1<<24), checkRange("cluster.mtu", c.MTU, 576, 65535),
		checkRange("cluster.gateways", c.Gateways, 1, 500),
		checkRange("cluster.gateway_link_mbit", c.GatewayLinkMbit, 0, 100_000),
		checkRange("cluster.gateway_throttle", c.GatewayThrottle, 0, 0.99),
		checkRange("cluster.page_cache_share", c.PageCacheShare, 0, 1), checkRange("cluster.cores", c.Cores, 0, 1024),
		checkRange("cluster.gateway_cores", c.GatewayCores, 0, 1024), checkRange("cluster.cache_mb", c.CacheMB, 0, 1e6),
		checkRange("cluster.edges", c.Edges, 0, 100), checkRange("cluster.edge_disk_cache_mb", c.EdgeDiskCacheMB, 0, 1e6),
		checkRange("cluster.edge_cache_mb", c.EdgeCacheMB, 0, 1e6))
}

func (s *Scenario) validateClosedLoop() error {
	if s.Background.Concurrency > 0 && (s.Background.UploadShare > 0 || s.Live.BlobsPerSecond > 0 || s.HasTestRun()) {
		return errors.New("background.concurrency needs a scenario without uploads and without a test run")
	}
	return checkRange("background.concurrency", s.Background.Concurrency, 0, 10_000)
}

func (s *Scenario) validateRoundTrips() error {
	roundTrips := s.Cluster.RoundTrips
	if s.Cluster.EdgeLinks && (s.Cluster.GatewayLinkMbit == 0 || roundTrips.EdgeToGateway > 0) {
		return errors.New("cluster.edge_links needs cluster.gateway_link_mbit, and no cluster.round_trips.edge_to_gateway")
	}
	if roundTrips.EdgeToGateway > 0 && s.Cluster.GatewayLinkMbit == 0 {
		return errors.New("cluster.round_trips.edge_to_gateway needs cluster.gateway_link_mbit")
	}
	return errors.Join(checkRange("cluster.round_trips.node_to_node", roundTrips.NodeToNode, 0, time.Second),
		checkRange("cluster.round_trips.gateway_to_node", roundTrips.GatewayToNode, 0, time.Second),
		checkRange("cluster.round_trips.gateway_to_node_spread", roundTrips.GatewayToNodeSpread, 0, time.Second),
		checkRange("cluster.round_trips.edge_to_gateway", roundTrips.EdgeToGateway, 0, time.Second))
}

func (c Corpus) validate() error {
	return errors.Join(
		checkRange("corpus.size_mb", c.SizeMB, 0.001, c.MinKB*10_000), // At most ten million blobs.
		checkRange("corpus.min_kb", c.MinKB, 0.1, c.MedianKB),
		checkRange("corpus.max_kb", c.MaxKB, c.MedianKB, 4e6),
		checkRange("corpus.sigma", c.Sigma, 0, 3),
		checkRange("corpus.clip_share", c.ClipShare, 0, 0.99),
		checkRange("corpus.clip_min_mb", c.ClipMinMB, c.MinKB/1000, c.ClipMaxMB),
		checkRange("corpus.clip_max_mb", c.ClipMaxMB, 0, 4000),
	)
}

func (s *Scenario) validateDemand(name string, demand Demand) error {
	if demand.Load > 0 && demand.RequestsPerSecond == 0 && s.Cluster.LinkMbit == 0 && s.Cluster.PageCacheShare == 0 {
		return fmt.Errorf("%[1]s.load is a share of capacity, but links are uncapped: set %[1]s.requests_per_second", name)
	}
	return errors.Join(checkRange(name+".load", demand.Load, 0, 100),
		checkRange(name+".requests_per_second", demand.RequestsPerSecond, 0, 1e6),
		checkRange(name+".batch_size", demand.BatchSize, 1, 1000))
}

func (l Live) validate() error {
	if l == (Live{}) {
		return nil
	}
	return errors.Join(checkRange("live.blobs_per_second", l.BlobsPerSecond, 0, 10_000),
		checkRange("live.max_kb", l.MaxKB, 0.1, 10_000), checkRange("live.max_read_delay", l.MaxReadDelay, 0, time.Minute))
}

func (s *Scenario) validateStreams() error {
	streams := s.Streams
	if streams == (Streams{}) {
		return nil
	}
	if streams.Load > 0 && streams.Clients == 0 && s.Cluster.LinkMbit == 0 {
		return errors.New("streams.load is a share of capacity, but links are uncapped: set streams.clients")
	}
	return errors.Join(checkRange("streams.clients", streams.Clients, 0, 1_000_000),
		checkRange("streams.load", streams.Load, 0, 100),
		checkRange("streams.min_kb_per_second", streams.MinKBPerSecond, 1, streams.MaxKBPerSecond),
		checkRange("streams.max_kb_per_second", streams.MaxKBPerSecond, 1, 1e6),
		checkRange("streams.ramp", streams.Ramp, 0, s.Duration),
		checkRange("streams.size_mb", streams.SizeMB, 0.001, 1e6),
		checkRange("streams.min_mb", streams.MinMB, 0.1, streams.MaxMB),
		checkRange("streams.max_mb", streams.MaxMB, 0.1, 4000), checkRange("streams.zipf", streams.Zipf, 0, 5))
}

func (s *Scenario) validateUploads() error {
	uploads := s.Uploads
	if uploads.Load == 0 {
		return nil
	}
	if s.Cluster.LinkMbit == 0 {
		return errors.New("uploads.load is a share of the downlinks, but cluster.link_mbit is 0")
	}
	return errors.Join(checkRange("uploads.load", uploads.Load, 0, 100),
		checkRange("uploads.min_kb", uploads.MinKB, 1, uploads.MaxKB), checkRange("uploads.max_kb", uploads.MaxKB, 1, 4e6))
}

func (s *Scenario) validateNoise(name string, noise Noise) error {
	switch {
	case s.Background.Addresses == 0:
		return fmt.Errorf("%s needs an address of its own: set background.addresses", name)
	case noise.Kind == Crawl && s.Cluster.LinkMbit == 0:
		return fmt.Errorf("%s.amount is a multiple of the capacity, but links are uncapped", name)
	case noise.Kind == Handshakes && (!s.Cluster.TLS || s.Cluster.GatewayCores == 0):
		return fmt.Errorf("%s needs cluster.tls and cluster.gateway_cores", name)
	}
	return errors.Join(checkChoice(name+".kind", noise.Kind, Crawl, Absent, Expired, TinyRanges, Handshakes),
		checkRange(name+".amount", noise.Amount, 0.001, 100), s.validateInterval(name, noise.Start, noise.End))
}

func (s *Scenario) validateInterval(name string, start, end time.Duration) error {
	return errors.Join(checkRange("start of "+name, start, 0, s.GetEnd(end)), checkRange("end of "+name, end, 0, s.Duration))
}

func (s *Scenario) validateEvent(name string, event Event) error {
	errs := []error{
		checkChoice(name+".action", event.Action, Replace, Reshuffle, SlowLink, SlowUplink, Stutter, SlowDisk,
			PacketLoss, Kill, Pause, Freeze, LoseDisks, LoseNodes, LoseZone, CutOff, SlowGateway, RemoveCores),
		checkRange(name+".notice", event.Notice, 0, s.Duration),
		s.validateInterval(name, event.At, event.Until),
		checkChoice(name+".include", event.Include, "", IncludeBusiest, IncludeSource),
		checkRange(name+".handover_load", event.HandoverLoad, 0, 1),
	}
	if event.Every != 0 {
		errs = append(errs, checkRange(name+".every", event.Every, time.Second, 24*time.Hour))
	}
	if event.OnGateway {
		errs = append(errs, checkChoice(name+".action on a gateway", event.Action, Kill, Pause, Stutter, PacketLoss, CutOff))
		if (event.Action == PacketLoss || event.Action == CutOff) && s.Cluster.GatewayLinkMbit == 0 {
			errs = append(errs, fmt.Errorf("%s drops a gateway's packets, but cluster.gateway_link_mbit is 0", name))
		}
	} else if !slices.Contains([]Action{Freeze, LoseDisks, LoseZone, SlowGateway}, event.Action) {
		errs = append(errs, checkRange(name+".share", event.Share, 0.0001, 1))
	}
	switch event.Action {
	case SlowLink, SlowUplink:
		if s.Cluster.LinkMbit == 0 {
			errs = append(errs, fmt.Errorf("%s divides the link rate, but links are uncapped: set a high cluster.link_mbit instead", name))
		}
		errs = append(errs, checkRange(name+".amount", event.Amount, 1, 1000))
	case SlowGateway:
		if s.Cluster.GatewayLinkMbit == 0 {
			errs = append(errs, fmt.Errorf("%s divides the link rate, but cluster.gateway_link_mbit is 0", name))
		}
		errs = append(errs, checkRange(name+".amount", event.Amount, 1, 1000))
	case LoseZone:
		errs = append(errs, checkRange("cluster.zones for "+name, s.Cluster.Zones, 4, s.Cluster.Nodes))
	case Stutter:
		errs = append(errs, checkRange(name+".amount", event.Amount, 0.01, 0.99))
	case SlowDisk, PacketLoss:
		errs = append(errs, checkRange(name+".amount", event.Amount, 0.01, 100))
	case Freeze, RemoveCores:
		errs = append(errs, checkRange(name+".for", event.For, time.Millisecond, time.Hour))
	}
	return errors.Join(errs...)
}

func (c Check) validate() error {
	bounds := slices.DeleteFunc([]*float64{c.Below, c.Max, c.Min}, func(bound *float64) bool { return bound == nil })
	if len(bounds) != 1 {
		return fmt.Errorf("check of %q has %d bounds, expected one of below, max and min", c.Metric, len(bounds))
	}
	if _, err := path.Match(c.Window, ""); err != nil {
		return fmt.Errorf("check of %q: window %q: %w", c.Metric, c.Window, err)
	}
	return nil
}
