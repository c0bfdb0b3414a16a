package cgroup

import (
	"math"
	"os"
	"testing"
	"testing/fstest"

	"github.com/prometheus/procfs"

	"quorate/internal/harness/require"
)

func TestSmallestLimitOfAnyVisibleAncestorApplies(t *testing.T) {
	mountPoint := t.TempDir()
	require.NoError(t, os.CopyFS(mountPoint, fstest.MapFS{
		"memory.high":               {Data: []byte("4096\n")},
		"slice/memory.high":         {Data: []byte("1024\n")},
		"slice/cpu.max":             {Data: []byte("250000 100000\n")},
		"slice/service/memory.high": {Data: []byte("max\n")},
		"slice/service/cpu.max":     {Data: []byte("max 100000\n")},
		"sibling/memory.high":       {Data: []byte("2048\n")},
	}))
	unlimited := math.Inf(1)
	for _, test := range []struct {
		root     string
		member   procfs.Cgroup
		expected Limits
	}{
		{"/", procfs.Cgroup{Path: "/slice/service"}, Limits{1024, 2.5}},
		{"/", procfs.Cgroup{Path: "/"}, Limits{4096, unlimited}},
		{"/pod", procfs.Cgroup{Path: "/pod/sibling"}, Limits{2048, unlimited}},
		{"/pod", procfs.Cgroup{Path: "/slice"}, Limits{unlimited, unlimited}},
		{"/", procfs.Cgroup{HierarchyID: 3, Path: "/slice"}, Limits{unlimited, unlimited}},
	} {
		mounts := []*procfs.MountInfo{{FSType: "cgroup2", Root: test.root, MountPoint: mountPoint}}
		if actual := readLimits([]procfs.Cgroup{test.member}, mounts); actual != test.expected {
			t.Errorf("%+v: limits = %+v", test, actual)
		}
	}
}
