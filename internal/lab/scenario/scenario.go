// Package scenario defines the data files that describe a benchmark: cluster, corpus, request mix,
// load over time, retry layers, timed events and checks. Sizes are decimal (1 KB is 1,000 bytes).
package scenario

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/membership"
)

// Scenario is one benchmark. Times count from the start of a run, after the warm-up.
type Scenario struct {
	Name        string `yaml:"name"`
	Description string `yaml:"description"`
	// Base names the built-in scenario whose settings this file overrides. Lists are replaced whole.
	Base     string        `yaml:"base,omitempty"`
	Duration time.Duration `yaml:"duration"`
	// Warmup is unmeasured background load before each run.
	Warmup time.Duration `yaml:"warmup"`
	// Settle is how long handover and repair may continue, without load, after the test run.
	Settle time.Duration `yaml:"settle"`
	// ReadBack reads every saved blob after the test run and counts the lost ones.
	ReadBack   bool       `yaml:"read_back"`
	Cluster    Cluster    `yaml:"cluster"`
	Corpus     Corpus     `yaml:"corpus"`
	Aging      Aging      `yaml:"aging"`
	Background Background `yaml:"background"`
	Crowd      Crowd      `yaml:"crowd"`
	Live       Live       `yaml:"live"`
	Streams    Streams    `yaml:"streams"`
	Uploads    Uploads    `yaml:"uploads"`
	Noise      []Noise    `yaml:"noise"`
	Retries    Retries    `yaml:"retries"`
	Events     []Event    `yaml:"events"`
	Windows    []Window   `yaml:"windows"`
	Checks     []Check    `yaml:"checks"`

	// Deviations lists every way in which the scenario differs from its file, for the report.
	Deviations []string `yaml:"-"`
}

// Cluster is the system under test. A zero Shards or Partitions selects the product's default.
type Cluster struct {
	Nodes   int `yaml:"nodes"`
	Standby int `yaml:"standby"`
	// Zones is the number of failure domains, to which the nodes are assigned round-robin; 0 assigns none.
	Zones int `yaml:"zones"`
	// Layout is the storage layout: full or lean.
	Layout membership.StorageLayout `yaml:"layout"`
	// RoundTrips delay packets, in the corpus upload too.
	RoundTrips RoundTrips `yaml:"round_trips"`
	// LinkMbit caps each node in each direction; 0 is uncapped.
	LinkMbit      float64 `yaml:"link_mbit"`
	MinBurstBytes int     `yaml:"min_burst_bytes"`
	MTU           int     `yaml:"mtu"`
	// RouterHop keeps gateways from taking the nodes' downlink queues for their own, which matters on very slow
	// links. It is off because it adds a forwarding step to every packet of a gateway. See journal/benchmarks/scale.md.
	RouterHop bool    `yaml:"router_hop"`
	Gateways  int     `yaml:"gateways"`
	CacheMB   float64 `yaml:"cache_mb"`
	// ScaleGateways makes Options.Scale multiply the gateway count, and keep each cache and the crowd's blobs.
	ScaleGateways bool `yaml:"scale_gateways"`
	// GatewayLinkMbit caps each gateway in each direction, for its clients, nodes and peers together; 0 is uncapped.
	GatewayLinkMbit float64 `yaml:"gateway_link_mbit"`
	// GatewayThrottle stops the last gateway for this fraction of every 100 ms in all runs, as a CPU quota does.
	GatewayThrottle float64 `yaml:"gateway_throttle"`
	// Cores confines all processes of a host to that many cores, and GatewayCores each gateway; 0 is unconfined.
	Cores        int `yaml:"cores"`
	GatewayCores int `yaml:"gateway_cores"`
	// PageCacheShare, if above 0, is the fraction of the nodes' files that may stay in the page cache. Background.Load
	// is then a share of the disk's measured rate, instead of the links'.
	PageCacheShare float64 `yaml:"page_cache_share"`
	// TLS makes the gateways serve HTTPS with an RSA key.
	TLS bool `yaml:"tls"`
	// Edges share EdgeCacheMB, in a benchmark that has them. nginx is one edge.
	Edges       int     `yaml:"edges"`
	EdgeCacheMB float64 `yaml:"edge_cache_mb"`
	// EdgeDiskCacheMB is shared likewise, and EdgeLinks gives each edge a link like a gateway's. nginx ignores both.
	EdgeDiskCacheMB float64 `yaml:"edge_disk_cache_mb"`
	EdgeLinks       bool    `yaml:"edge_links"`
	Shards          int     `yaml:"shards"`
	Partitions      int     `yaml:"partitions"`
	// StripeBytes of 0 selects the product's default.
	StripeBytes int `yaml:"stripe_bytes"`
}

// RoundTrips are added to the paths between two kinds of process; 0 adds nothing.
type RoundTrips struct {
	NodeToNode time.Duration `yaml:"node_to_node"`
	// GatewayToNode also applies to the controller, unless the gateways have links.
	GatewayToNode time.Duration `yaml:"gateway_to_node"`
	// GatewayToNodeSpread adds between none and all of itself to GatewayToNode, depending on the node.
	GatewayToNodeSpread time.Duration `yaml:"gateway_to_node_spread"`
	// EdgeToGateway needs gateway links.
	EdgeToGateway time.Duration `yaml:"edge_to_gateway"`
}

// Aging is rotations without load, between the control run and the test run. Both runs then have the crowd, and start
// with empty caches, so that they differ only in the age of the corpus.
type Aging struct {
	Rotations int `yaml:"rotations"`
	// Share is the fraction of the nodes that each rotation replaces.
	Share float64 `yaml:"share"`
}

// Corpus is the blobs stored before the runs: log-normal sizes, plus log-uniform clips.
type Corpus struct {
	// Preset names a distribution in builtin/corpora, which applies before the other keys of the same file.
	Preset   string  `yaml:"preset"`
	SizeMB   float64 `yaml:"size_mb"`
	MedianKB float64 `yaml:"median_kb"`
	Sigma    float64 `yaml:"sigma"`
	MinKB    float64 `yaml:"min_kb"`
	MaxKB    float64 `yaml:"max_kb"`
	// ClipShare is the clips' share of SizeMB.
	ClipShare float64 `yaml:"clip_share"`
	ClipMinMB float64 `yaml:"clip_min_mb"`
	ClipMaxMB float64 `yaml:"clip_max_mb"`
	// FixedClips keeps Options.Scale from shrinking the clips.
	FixedClips bool `yaml:"fixed_clips"`
}

// Demand is a request rate: RequestsPerSecond if that is set, otherwise the rate whose bytes are
// the fraction Load of the capacity.
type Demand struct {
	Load              float64 `yaml:"load"`
	RequestsPerSecond float64 `yaml:"requests_per_second"`
	// BatchSize is the mean number of requests that arrive together; 1 gives Poisson arrivals.
	BatchSize float64 `yaml:"batch_size"`
}

// Background is the traffic of both the control run and the test run.
type Background struct {
	Demand `yaml:",inline"`
	// CoreLoad, if above 0, is the fraction of Cluster.Cores that the background must keep busy. The demand is then only
	// the first rate of a calibration.
	CoreLoad float64 `yaml:"core_load"`
	// Concurrency, if above 0, is the number of clients in a closed loop. They repeat the requests that the demand gives.
	Concurrency int `yaml:"concurrency"`
	// Zipf is the popularity exponent of whole-blob reads; 0 is uniform.
	Zipf        float64 `yaml:"zipf"`
	RangeShare  float64 `yaml:"range_share"`
	RangeMinKB  float64 `yaml:"range_min_kb"`
	RangeMaxKB  float64 `yaml:"range_max_kb"`
	UploadShare float64 `yaml:"upload_share"`
	// Addresses is the number of source addresses of all clients but the noise; 0 is the host's own.
	Addresses int `yaml:"addresses"`
}

// Crowd is additional whole-blob reads, of uniform popularity, in the test run only.
type Crowd struct {
	Demand `yaml:",inline"`
	// FreshBlobs have never been read before, and Clips of them are clips. With 0, the crowd reads the corpus.
	FreshBlobs int           `yaml:"fresh_blobs"`
	Clips      int           `yaml:"clips"`
	Start      time.Duration `yaml:"start"`
	// Ramp is the time over which the rate grows linearly from zero.
	Ramp time.Duration `yaml:"ramp"`
	// End of 0 is the end of the run.
	End time.Duration `yaml:"end"`
	// Prewarm loads and pins the crowd's blobs before the test run, as gimbal prewarm does.
	Prewarm bool `yaml:"prewarm"`
}

// Live is uploads in every run, each of which is read once through every gateway soon after its certificate.
type Live struct {
	BlobsPerSecond float64 `yaml:"blobs_per_second"`
	// MaxKB truncates the sizes, which are those of the corpus.
	MaxKB float64 `yaml:"max_kb"`
	// The time from the certificate to each read is uniform between 0 and MaxReadDelay.
	MaxReadDelay time.Duration `yaml:"max_read_delay"`
}

// Streams is clients that read large blobs at their own rate, in the test run only. Each client begins its next
// blob when the previous one is due to end.
type Streams struct {
	// Clients is their number. If it is 0, clients are added until their rates are the fraction Load of the capacity.
	Clients int     `yaml:"clients"`
	Load    float64 `yaml:"load"`
	// The reads' rates are log-uniform between these. Slow reads last longer, so most clients are slow.
	MinKBPerSecond float64 `yaml:"min_kb_per_second"`
	MaxKBPerSecond float64 `yaml:"max_kb_per_second"`
	// Ramp is the time within which all clients arrive.
	Ramp time.Duration `yaml:"ramp"`
	// The blobs total SizeMB, are log-uniform in size, and have never been read before.
	SizeMB float64 `yaml:"size_mb"`
	MinMB  float64 `yaml:"min_mb"`
	MaxMB  float64 `yaml:"max_mb"`
	Zipf   float64 `yaml:"zipf"`
	// RandomOffset requests the range from a random offset to the end, instead of the whole blob.
	RandomOffset bool `yaml:"random_offset"`
}

// Uploads is additional uploads, of log-uniform size, in the test run only.
type Uploads struct {
	// Load is the fraction of the nodes' downlinks that the encoded blobs take.
	Load  float64 `yaml:"load"`
	MinKB float64 `yaml:"min_kb"`
	MaxKB float64 `yaml:"max_kb"`
}

// NoiseKind is what a noisy client sends.
type NoiseKind string

// The kinds of noise, with the meaning of Noise.Amount.
const (
	Crawl      NoiseKind = "crawl"      // uniform reads of the corpus, at Amount times the capacity
	Absent     NoiseKind = "absent"     // IDs that were never stored, at Amount times the background's rate
	Expired    NoiseKind = "expired"    // IDs of expired blobs, likewise
	TinyRanges NoiseKind = "tiny_range" // ranges of one byte, likewise
	Handshakes NoiseKind = "handshake"  // TLS handshakes, at Amount times what the gateways' cores can sign
)

// Noise is requests without retries from one further address, in the test run only. It is reported apart.
type Noise struct {
	Kind   NoiseKind     `yaml:"kind"`
	Start  time.Duration `yaml:"start"`
	End    time.Duration `yaml:"end"`
	Amount float64       `yaml:"amount"`
	// AllAddresses sends it from the background's addresses instead.
	AllAddresses bool `yaml:"all_addresses,omitempty"`
}

// Retries is the stack of clients and proxies between a user and a gateway.
type Retries struct {
	Layers   int           `yaml:"layers"`
	Attempts int           `yaml:"attempts"`
	Timeout  time.Duration `yaml:"timeout"`
	Routing  Routing       `yaml:"routing"`
	// Compare adds a test run with one attempt per request, as the reference for node traffic.
	Compare bool `yaml:"compare"`
}

// Routing selects the gateway of an attempt.
type Routing string

// The routing policies. Under all of them, a connection error moves a request to the next gateway.
const (
	RouteByRequest Routing = "request" // random, and the same for all attempts of a request
	RouteByAttempt Routing = "attempt" // random for every attempt
	RouteByBlob    Routing = "blob"    // fixed for each blob
	RouteToOwner   Routing = "owner"   // the owner in package route, unless it is overloaded or unreachable
)

// Action is what an event does.
type Action string

// The actions.
const (
	Replace    Action = "replace"     // rotate Share of the nodes out
	Reshuffle  Action = "reshuffle"   // move Share of the slots among the members
	SlowLink   Action = "slow_link"   // divide the link rate by Amount
	SlowUplink Action = "slow_uplink" // the same, in the sending direction only
	Stutter    Action = "stutter"     // stop the process for the fraction Amount of every 500 ms
	SlowDisk   Action = "slow_disk"   // make each disk operation take Amount ms, one at a time
	PacketLoss Action = "packet_loss" // silently drop Amount percent of packets in each direction
	Kill       Action = "kill"        // kill the processes, and restart them at Until if that is set
	Freeze     Action = "freeze"      // stop every process of the cluster
	LoseDisks  Action = "lose_disks"  // restart nodes with empty disks, until f shards have failed
	Pause      Action = "pause"       // stop the processes
	// LoseNodes kills Share of the members, and LoseZone all nodes of one zone. Both then declare them lost.
	LoseNodes Action = "lose_nodes"
	LoseZone  Action = "lose_zone"
	// CutOff silently drops all packets of the nodes on Share of the node hosts; on one host, of Share of the nodes.
	CutOff Action = "cut_off"
	// SlowGateway divides the last gateway's link rate by Amount.
	SlowGateway Action = "slow_gateway"
	// RemoveCores takes Share of the cluster's cores from all its processes.
	RemoveCores Action = "remove_cores"
)

// Selector names nodes that a fault must include.
type Selector string

// The selectors.
const (
	IncludeBusiest Selector = "busiest" // the node whose uplink carried most in the last second
	IncludeSource  Selector = "source"  // one node that is handing over its slots
)

// Event is a rotation or a fault in the test run.
type Event struct {
	Action Action        `yaml:"action"`
	At     time.Duration `yaml:"at"`
	// Until ends a fault or a series of reshuffles; 0 is the end of the run. For freeze and remove_cores, use For.
	Until time.Duration `yaml:"until,omitempty"`
	For   time.Duration `yaml:"for,omitempty"`
	// Every is the period after which a fault moves to another set of nodes.
	Every time.Duration `yaml:"every,omitempty"`
	// Share is the fraction of members affected (at least one), or of slots moved.
	Share   float64  `yaml:"share,omitempty"`
	Amount  float64  `yaml:"amount,omitempty"`
	Include Selector `yaml:"include,omitempty"`
	// OnGateway applies a kill, pause, stutter, packet loss or cut-off to the last gateway, instead of to nodes.
	OnGateway bool `yaml:"on_gateway,omitempty"`
	// Notice announces a rotation at At, and starts it this much later.
	Notice time.Duration `yaml:"notice,omitempty"`
	// HandoverLoad repeats a reshuffle at the period at which its traffic is this fraction of the
	// capacity, or as soon as the previous handover ends if that takes longer.
	HandoverLoad float64 `yaml:"handover_load,omitempty"`
}

// Window is a named part of a run. The report adds one for each epoch or for the only handover, and one for repair.
type Window struct {
	Name  string        `yaml:"name"`
	Start time.Duration `yaml:"start"`
	End   time.Duration `yaml:"end"`
	// Fixed keeps the bounds when the duration is changed.
	Fixed bool `yaml:"fixed,omitempty"`
	// Every divides the window into parts of this length, named NAME_1, NAME_2 and so on.
	Every time.Duration `yaml:"every,omitempty"`
}

// Check bounds one metric of the report. Exactly one of Below, Max and Min is set.
type Check struct {
	Metric string `yaml:"metric"`
	// Window is a name or a pattern such as epoch_*, whose worst window counts. Empty is the whole run.
	Window string   `yaml:"window,omitempty"`
	Below  *float64 `yaml:"below,omitempty"`
	Max    *float64 `yaml:"max,omitempty"`
	Min    *float64 `yaml:"min,omitempty"`
	// Must distinguishes a requirement from a target.
	Must bool `yaml:"must,omitempty"`
	// Precondition makes the report void if the check fails: the run then did not create what the scenario is about.
	Precondition bool `yaml:"precondition,omitempty"`
	// Scaled multiplies Max by Options.Scale.
	Scaled bool `yaml:"scaled,omitempty"`
}

// GetCapacity returns the sum of the members' uplinks in bytes per second, or 0 if uncapped.
func (c Cluster) GetCapacity() float64 { return float64(c.Nodes) * c.GetLinkRate() }

// GetLinkRate returns one node's cap in bytes per second, or 0 if uncapped.
func (c Cluster) GetLinkRate() float64 { return c.LinkMbit * 1e6 / 8 }

// IsSet reports whether there is any demand.
func (d Demand) IsSet() bool { return d.Load > 0 || d.RequestsPerSecond > 0 }

// HasTestRun reports whether the test run differs from the control run.
func (s *Scenario) HasTestRun() bool {
	return s.Crowd.IsSet() || s.Streams.IsSet() || s.Uploads.Load > 0 || len(s.Noise) > 0 || len(s.Events) > 0 || s.Aging.Rotations > 0
}

// IsSet reports whether there are any clients.
func (s Streams) IsSet() bool { return s.Clients > 0 || s.Load > 0 }

// HasAction reports whether any event has this action.
func (s *Scenario) HasAction(action Action) bool {
	return slices.ContainsFunc(s.Events, func(event Event) bool { return event.Action == action })
}

// HasNoise reports whether there is noise of this kind.
func (s *Scenario) HasNoise(kind NoiseKind) bool {
	return slices.ContainsFunc(s.Noise, func(noise Noise) bool { return noise.Kind == kind })
}

// GetImpairedGateway returns the index of the gateway that is throttled or has a fault, or -1.
func (s *Scenario) GetImpairedGateway() int {
	isOnGateway := func(event Event) bool { return event.OnGateway || event.Action == SlowGateway }
	if s.Cluster.GatewayThrottle > 0 || slices.ContainsFunc(s.Events, isOnGateway) {
		return s.Cluster.Gateways - 1
	}
	return -1
}

// GetExcludedGateway returns the index of the gateway whose clients are reported apart, or -1. Only clients that are
// bound to an impaired gateway are: an edge or a routing client must avoid it.
func (s *Scenario) GetExcludedGateway() int {
	if s.Retries.Routing != RouteByRequest || s.Cluster.EdgeCacheMB > 0 {
		return -1
	}
	return s.GetImpairedGateway()
}

// GetEnd resolves an end time of which 0 means the end of the run.
func (s *Scenario) GetEnd(end time.Duration) time.Duration {
	if end == 0 {
		return s.Duration
	}
	return end
}

// GobEncode uses JSON, because gob would turn a bound of zero into an absent one.
func (s *Scenario) GobEncode() ([]byte, error) { return json.Marshal(s) }

// GobDecode decodes and validates the output of GobEncode.
func (s *Scenario) GobDecode(data []byte) error {
	if err := json.Unmarshal(data, s); err != nil {
		return err
	}
	return s.validate()
}
