package bench

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/timeutil"
)

// evictionInterval bounds the time for which the kernel caches a page of a database.
const evictionInterval = 100 * time.Millisecond

// reserveProcessors gives each local server its own processors, and moves this process to the rest
// until the system is released.
func (s *system) reserveProcessors() error {
	if s.options.CoresPerNode == 0 {
		return nil
	}
	_, status, err := readProcess(os.Getpid())
	if err != nil {
		return err
	}
	nodeLists, ownList, err := divideProcessors(status.CpusAllowedList, s.options.Cluster.NodeCount, s.options.CoresPerNode)
	if err != nil {
		return err
	}
	s.options.Cluster.ProcessorLists = nodeLists
	s.closers = append(s.closers, func() error { return setOwnAffinity(formatProcessorList(status.CpusAllowedList)) })
	return setOwnAffinity(ownList)
}

func divideProcessors(processors []uint64, nodeCount, coresPerNode int) (nodeLists []string, remainingList string, err error) {
	if coresPerNode < 1 || coresPerNode > (len(processors)-1)/max(nodeCount, 1) {
		return nil, "", fmt.Errorf("%d processors cannot provide %d for each of %d nodes and 1 for the generator",
			len(processors), coresPerNode, nodeCount)
	}
	for range nodeCount {
		nodeLists = append(nodeLists, formatProcessorList(processors[:coresPerNode]))
		processors = processors[coresPerNode:]
	}
	return nodeLists, formatProcessorList(processors), nil
}

func formatProcessorList(processors []uint64) string {
	var numbers []string
	for _, processor := range processors {
		numbers = append(numbers, strconv.FormatUint(processor, 10))
	}
	return strings.Join(numbers, ",")
}

func setOwnAffinity(processorList string) error {
	command := exec.Command("taskset", "--all-tasks", "--cpu-list", "--pid", processorList, strconv.Itoa(os.Getpid()))
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("move this process to processors %s: %w: %s", processorList, err, output)
	}
	return nil
}

// evictKernelCache drops the local nodes' database files from the kernel's page cache until ctx
// ends. It ignores errors, because nodes delete files and are wiped at any time.
func (s *system) evictKernelCache(ctx context.Context) {
	for timeutil.Sleep(ctx, evictionInterval) {
		for _, node := range s.cluster.Nodes() {
			_ = filepath.WalkDir(filepath.Join(node.DataDirectory, "database"), func(path string, _ fs.DirEntry, _ error) error {
				if file, err := os.Open(path); err == nil {
					_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
					file.Close()
				}
				return nil
			})
		}
	}
}
