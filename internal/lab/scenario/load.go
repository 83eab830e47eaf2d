package scenario

import (
	"bytes"
	"cmp"
	"embed"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

const (
	maxFileBytes = 1 << 20
	// rootName is the built-in scenario that all others extend.
	rootName        = "steady"
	corpusDirectory = "builtin/corpora"
)

//go:embed builtin
var builtinFiles embed.FS

// Options adapt a scenario. The zero value changes nothing.
type Options struct {
	// Overrides have the form "cluster.nodes=16": a dotted key and a YAML value.
	Overrides []string
	// Scale multiplies the node count, the corpus, the caches and the request rates.
	Scale float64
	// HasEdge adapts the scenario to an edge, which needs a cache and client addresses, and takes the
	// clients' connections: the gateways then serve no TLS.
	HasEdge bool
	// Duration replaces the run's length, and moves events and windows in proportion.
	Duration time.Duration
}

// ListBuiltins returns the names of the embedded scenarios.
func ListBuiltins() []string { return listFiles("builtin") }

func listFiles(directory string) (names []string) {
	entries, _ := builtinFiles.ReadDir(directory) // An embedded directory is always readable.
	for _, entry := range entries {
		if name, isYAML := strings.CutSuffix(entry.Name(), ".yaml"); isYAML {
			names = append(names, name)
		}
	}
	return names
}

// Load returns the built-in scenario with this name, or else the one in the file at this path.
func Load(nameOrPath string, options Options) (*Scenario, error) {
	data, err := readBuiltin(nameOrPath)
	if err != nil {
		file, openErr := os.Open(nameOrPath)
		if openErr != nil {
			return nil, fmt.Errorf("%w, and not a file: %w", err, openErr)
		}
		defer file.Close()
		if data, err = io.ReadAll(io.LimitReader(file, maxFileBytes+1)); err != nil {
			return nil, err
		}
	}
	s, err := Parse(data, options)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", nameOrPath, err)
	}
	return s, nil
}

// Parse decodes a scenario file, applies options and validates the result.
func Parse(data []byte, options Options) (*Scenario, error) {
	if len(data) > maxFileBytes {
		return nil, fmt.Errorf("file exceeds %d bytes", maxFileBytes)
	}
	s := new(Scenario)
	if err := s.decodeWithBase(data); err != nil {
		return nil, err
	}
	if options.HasEdge {
		s.applyEdge()
	}
	for _, override := range options.Overrides {
		if err := s.applyOverride(override); err != nil {
			return nil, fmt.Errorf("override %q: %w", override, err)
		}
	}
	if !(options.Scale >= 0 && options.Scale <= 100) {
		return nil, fmt.Errorf("scale is %g, expected above 0 and at most 100", options.Scale)
	}
	if options.Scale != 0 && options.Scale != 1 {
		s.applyScale(options.Scale)
	}
	if options.Duration != 0 && options.Duration != s.Duration {
		s.applyDuration(options.Duration)
	}
	return s, s.validate()
}

func readBuiltin(name string) ([]byte, error) {
	if !slices.Contains(ListBuiltins(), name) {
		return nil, fmt.Errorf("%q is not a built-in scenario (%s)", name, strings.Join(ListBuiltins(), ", "))
	}
	return builtinFiles.ReadFile("builtin/" + name + ".yaml")
}

func (s *Scenario) decodeWithBase(data []byte) error {
	header := struct{ Base string }{Base: rootName}
	if err := yaml.Unmarshal(data, &header); err != nil {
		return err
	}
	if header.Base != "" {
		base, err := readBuiltin(header.Base)
		if err != nil {
			return fmt.Errorf("base: %w", err)
		}
		if err := s.decodeWithBase(base); err != nil {
			return err
		}
	}
	return s.decode(data)
}

// decode overwrites the fields that data names.
func (s *Scenario) decode(data []byte) error {
	var header struct{ Corpus struct{ Preset string } }
	if err := yaml.Unmarshal(data, &header); err != nil {
		return err
	}
	if name := header.Corpus.Preset; name != "" {
		preset, err := builtinFiles.ReadFile(corpusDirectory + "/" + name + ".yaml")
		if err != nil {
			return checkChoice("corpus.preset", name, listFiles(corpusDirectory)...)
		}
		if err := s.decode(preset); err != nil {
			return err
		}
	}
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	decoder.KnownFields(true)
	return decoder.Decode(s)
}

func (s *Scenario) applyOverride(override string) error {
	key, document, found := strings.Cut(override, "=")
	if !found || document == "" {
		return fmt.Errorf("expected KEY=VALUE")
	}
	for _, field := range slices.Backward(strings.Split(key, ".")) {
		document = fmt.Sprintf("{%q: %s}", field, document)
	}
	s.Deviations = append(s.Deviations, override)
	return s.decode([]byte(document))
}

func (s *Scenario) applyEdge() {
	s.Cluster.EdgeCacheMB, s.Cluster.TLS = cmp.Or(s.Cluster.EdgeCacheMB, 400), false
	s.Cluster.Edges = cmp.Or(s.Cluster.Edges, 1)
	s.Background.Addresses = cmp.Or(s.Background.Addresses, 30)
	s.Noise = slices.DeleteFunc(s.Noise, func(noise Noise) bool { return noise.Kind == Handshakes })
	s.Deviations = append(s.Deviations, "through the edge")
}

func (s *Scenario) applyScale(scale float64) {
	scaleCount := func(count, minimum int) int {
		return max(int(math.Round(float64(count)*scale)), min(count, minimum))
	}
	s.Cluster.Nodes = scaleCount(s.Cluster.Nodes, max(s.Cluster.Zones, 4))
	s.Cluster.Standby = scaleCount(s.Cluster.Standby, 1)
	s.Cluster.Cores = scaleCount(s.Cluster.Cores, 1)
	if s.Cluster.ScaleGateways {
		s.Cluster.Gateways = scaleCount(s.Cluster.Gateways, 2)
	} else {
		s.Crowd.FreshBlobs = scaleCount(s.Crowd.FreshBlobs, s.Crowd.Clips+1)
		s.Cluster.GatewayCores = scaleCount(s.Cluster.GatewayCores, 1)
		s.Cluster.CacheMB *= scale
		s.Cluster.GatewayLinkMbit *= scale
	}
	s.Streams.Clients = scaleCount(s.Streams.Clients, 1)
	s.Streams.SizeMB *= scale
	for _, check := range s.Checks {
		if check.Scaled && check.Max != nil {
			*check.Max *= scale
		}
	}
	s.Cluster.Edges = scaleCount(s.Cluster.Edges, 1)
	s.Cluster.EdgeCacheMB *= scale
	s.Cluster.EdgeDiskCacheMB *= scale
	s.Corpus.SizeMB *= scale
	if !s.Corpus.FixedClips {
		s.Corpus.ClipMinMB = max(s.Corpus.ClipMinMB*min(scale, 1), s.Corpus.MinKB/1000)
		s.Corpus.ClipMaxMB = max(s.Corpus.ClipMaxMB*min(scale, 1), s.Corpus.MinKB/1000)
	}
	s.Background.RequestsPerSecond *= scale
	s.Crowd.RequestsPerSecond *= scale
	s.Live.BlobsPerSecond *= scale
	s.Deviations = append(s.Deviations, fmt.Sprintf("scaled by %g", scale))
}

func (s *Scenario) applyDuration(duration time.Duration) {
	factor := duration.Seconds() / s.Duration.Seconds()
	scaleTimes := func(times ...*time.Duration) {
		for _, value := range times {
			if *value != 0 {
				*value = max(time.Duration(float64(*value)*factor).Round(time.Second), time.Second)
			}
		}
	}
	s.Deviations = append(s.Deviations, fmt.Sprintf("duration %s instead of %s", duration, s.Duration))
	s.Duration = duration
	scaleTimes(&s.Crowd.Start, &s.Crowd.Ramp, &s.Crowd.End, &s.Streams.Ramp)
	for index := range s.Noise {
		scaleTimes(&s.Noise[index].Start, &s.Noise[index].End)
	}
	for index := range s.Events {
		scaleTimes(&s.Events[index].At, &s.Events[index].Until, &s.Events[index].Notice)
	}
	for index := range s.Windows {
		window := &s.Windows[index]
		if !window.Fixed {
			scaleTimes(&window.Start, &window.End)
		}
		window.End = min(window.End, duration)
	}
}
