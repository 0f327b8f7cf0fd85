package governor

import (
	"testing"
	"testing/fstest"
)

func TestDetectMemoryBytes(t *testing.T) {
	for expected, files := range map[int64]map[string]string{
		2 << 30: {},
		1 << 30: {"proc/self/cgroup": "0::/a/b\n", "sys/fs/cgroup/a/b/memory.max": "max\n", "sys/fs/cgroup/a/memory.max": "1073741824\n"},
		1 << 29: {"proc/self/cgroup": "5:cpu:/\n4:memory:/container\n", "sys/fs/cgroup/memory/memory.limit_in_bytes": "536870912\n"},
	} {
		root := fstest.MapFS{"proc/meminfo": {Data: []byte("MemTotal:  2097152 kB\n")}}
		for name, content := range files {
			root[name] = &fstest.MapFile{Data: []byte(content)}
		}
		if actual := detectMemoryBytes(root); actual != expected {
			t.Errorf("detectMemoryBytes is %d for %v, expected %d", actual, files, expected)
		}
	}
}
