package scenario

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBuiltinsAreValidAtEverySize(t *testing.T) {
	for _, name := range ListBuiltins() {
		for _, options := range []Options{{}, {Scale: 0.01}, {Scale: 2}, {Duration: time.Second}, {Duration: 7 * time.Second}, {Duration: time.Hour}} {
			s, err := Load(name, options)
			require.NoError(t, err, "%s with %+v", name, options)
			require.Equal(t, name, s.Name)
			require.Equal(t, options.Scale != 0 || options.Duration != 0, len(s.Deviations) > 0)
		}
	}
}

func TestFileOverridesOnlyWhatItNames(t *testing.T) {
	path := filepath.Join(t.TempDir(), "custom.yaml")
	require.NoError(t, os.WriteFile(path, []byte("name: custom\nbase: launch\ncluster: {nodes: 16}\n"), 0o600))
	s, err := Load(path, Options{Overrides: []string{"background.load=0.7", "windows=[]"}})
	require.NoError(t, err)
	require.Equal(t, Cluster{Nodes: 16, Standby: 10, Layout: "lean", LinkMbit: 50, MTU: 1500, Gateways: 2, CacheMB: 400}, s.Cluster)
	require.Equal(t, 0.7, s.Background.Load)
	require.Equal(t, 0.2, s.Background.RangeShare)
	require.Len(t, s.Events, 2)
	require.Empty(t, s.Windows)
	require.Equal(t, []string{"background.load=0.7", "windows=[]"}, s.Deviations)
}

func TestDurationMovesEventsButKeepsTheirLength(t *testing.T) {
	s, err := Load("overload", Options{Duration: 30 * time.Second})
	require.NoError(t, err)
	require.Equal(t, Event{Action: Freeze, At: 10 * time.Second, For: 3 * time.Second}, s.Events[0])
	require.Equal(t, 20*time.Second, s.Crowd.End)
	s, err = Load("launch", Options{Duration: 30 * time.Second})
	require.NoError(t, err)
	require.Equal(t, 20*time.Second, s.Windows[0].End)
}

func TestInvalidInputNamesItsCause(t *testing.T) {
	for override, expected := range map[string]string{
		"cluster.nodez=3":                           "field nodez not found",
		"cluster.nodes=0":                           "cluster.nodes is 0",
		"cluster.nodes":                             "expected KEY=VALUE",
		"cluster.link_mbit=0":                       "set background.requests_per_second",
		"background.load=.nan":                      "background.load is NaN",
		"corpus.clip_share=0":                       "needs clips",
		"retries.routing=nearest":                   `retries.routing is "nearest"`,
		"events=[{action: explode, share: 1}]":      `events[0].action is "explode"`,
		"events=[{action: kill, share: 1, at: 1h}]": "start of events[0] is 1h",
		"corpus.preset=large":                       `corpus.preset is "large", expected one of ["vanterra"]`,
		"events=[{action: lose_zone}]":              "cluster.zones for events[0] is 0",
		"aging={rotations: 2, share: 0.1}":          "events must be empty",
		"background.core_load=0.5":                  "needs cluster.cores",
		"checks=[{metric: error_percent}]":          "has 0 bounds",
	} {
		_, err := Load("launch", Options{Overrides: []string{override}})
		require.ErrorContains(t, err, expected)
	}
	_, err := Load("lunch", Options{})
	require.ErrorContains(t, err, "launch")
	_, err = Parse(make([]byte, maxFileBytes+1), Options{})
	require.ErrorContains(t, err, "exceeds")
}

func FuzzParse(f *testing.F) {
	for _, name := range ListBuiltins() {
		data, err := readBuiltin(name)
		require.NoError(f, err)
		f.Add(data, "cluster.nodes=16")
	}
	f.Fuzz(func(t *testing.T, data []byte, override string) {
		s, err := Parse(data, Options{Overrides: []string{override}})
		if err != nil {
			return
		}
		require.Positive(t, s.Cluster.Nodes)
		require.GreaterOrEqual(t, s.Duration, time.Second)
	})
}

func TestTenthOfTheFleetKeepsEachGatewaysLoad(t *testing.T) {
	s, err := Load("fleet", Options{Scale: 0.1})
	require.NoError(t, err)
	require.Equal(t, []float64{100, 12, 100, 300, 3000, 5000}, []float64{
		float64(s.Cluster.Nodes), float64(s.Cluster.Gateways), s.Cluster.CacheMB,
		float64(s.Crowd.FreshBlobs), s.Corpus.SizeMB, s.Background.RequestsPerSecond,
	})
}

func TestCorpusPresetYieldsToOtherKeysAndKeepsItsClips(t *testing.T) {
	s, err := Load("launch", Options{Overrides: []string{"corpus={max_kb: 900, preset: vanterra}"}, Scale: 0.1})
	require.NoError(t, err)
	require.Equal(t, []float64{400, 900, 0.95, 8}, []float64{s.Corpus.SizeMB, s.Corpus.MaxKB, s.Corpus.ClipShare, s.Corpus.ClipMinMB})
}

func TestOnlyClientsBoundToAnImpairedGatewayAreExcluded(t *testing.T) {
	for name, expected := range map[string]int{"gateways": 7, "gateways-routed": -1, "gateways-edge": -1} {
		s, err := Load(name, Options{})
		require.NoError(t, err)
		require.Equal(t, 7, s.GetImpairedGateway())
		require.Equal(t, expected, s.GetExcludedGateway(), name)
	}
}
