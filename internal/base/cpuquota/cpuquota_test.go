package cpuquota

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/cgroup"
)

func TestQuotaIsTheLowestOfTheCgroupAndItsAncestors(t *testing.T) {
	const version2Mount = "30 23 0:26 / ROOT/cgroup rw,nosuid shared:4 - cgroup2 cgroup2 rw\n"
	for name, test := range map[string]struct {
		files             map[string]string
		expectedCoreCount float64
		expectedUsage     time.Duration
	}{
		"version 2, limited by a slice": {map[string]string{
			"proc/7/cgroup": "0::/a.slice/b.service\n", "proc/7/mountinfo": version2Mount,
			"cgroup/a.slice/cpu.max": "50000 100000\n", "cgroup/a.slice/cpu.stat": "usage_usec 3000\nuser_usec 2000\n",
			"cgroup/a.slice/b.service/cpu.max": "150000 100000\n", "cgroup/a.slice/b.service/cpu.stat": "usage_usec 1000\n",
		}, 0.5, 3 * time.Millisecond},
		"version 2, in a cgroup namespace": {map[string]string{
			"proc/7/cgroup": "0::/\n", "proc/7/mountinfo": version2Mount,
			"cgroup/cpu.max": "250000 100000\n", "cgroup/cpu.stat": "usage_usec 5\n",
		}, 2.5, 5 * time.Microsecond},
		"version 2, without a limit": {map[string]string{
			"proc/7/cgroup": "0::/\n", "proc/7/mountinfo": version2Mount,
			"cgroup/cpu.max": "max 100000\n", "cgroup/cpu.stat": "usage_usec 5\n",
		}, 0, 0},
		"version 1, in a container": {map[string]string{
			"proc/7/cgroup":           "5:memory:/other\n4:cpu,cpuacct:/docker/a\n0::/\n",
			"proc/7/mountinfo":        "35 30 0:31 /docker/a ROOT/cpu ro master:15 - cgroup cgroup rw,cpu,cpuacct\n" + version2Mount,
			"cpu/cpu.cfs_quota_us":    "25000\n",
			"cpu/cpu.cfs_period_us":   "100000\n",
			"cpu/cpu.stat":            "nr_periods 9\n",
			"cpu/cpuacct.usage":       "700\n",
			"cpu/docker/a/cpu.max":    "1 100000\n",
			"cgroup/cgroup.max.depth": "max\n",
		}, 0.25, 700},
		"no cgroups": {map[string]string{"proc/7/stat": ""}, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			root := t.TempDir()
			for path, content := range test.files {
				path = filepath.Join(root, path)
				require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
				require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(content, "ROOT", root)), 0o644))
			}
			quota := readLowestQuota(cgroup.ListDirectories(filepath.Join(root, "proc"), 7, "cpu"))
			require.Equal(t, test.expectedCoreCount, quota.CoreCount)
			require.Equal(t, test.expectedUsage, quota.ReadUsage())
		})
	}
}

func TestQuotaFollowsAChange(t *testing.T) {
	directory, now := t.TempDir(), time.Now()
	quotaReader := reader{directories: []string{directory}}
	for content, expectedCoreCount := range map[string]float64{"50000 100000": 0.5, "400000 100000": 4, "max 100000": 0} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "cpu.max"), []byte(content), 0o644))
		now = now.Add(refreshInterval)
		require.Equal(t, expectedCoreCount, quotaReader.getQuota(now).CoreCount)
	}
}

func TestOnlyALowerQuotaLimitsTheCoreCount(t *testing.T) {
	require.Equal(t, 0.5, Quota{CoreCount: 0.5}.LimitCoreCount(2))
	require.Equal(t, 2.0, Quota{CoreCount: 8}.LimitCoreCount(2))
	require.Equal(t, 2.0, Quota{}.LimitCoreCount(2))
}

func FuzzParseCoreCount(f *testing.F) {
	f.Add("-1 100000")
	f.Add("5 0")
	f.Fuzz(func(t *testing.T, content string) {
		require.GreaterOrEqual(t, parseCoreCount(strings.Fields(content)), 0.0)
	})
}
