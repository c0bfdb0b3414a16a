package node

import (
	"os"
	"path/filepath"

	"quorate/internal/storage/filesystem"
	"quorate/internal/storage/objectstore"
)

// getArchiveMountCheck returns nil unless the node has a file:// archive.
func (n *Node) getArchiveMountCheck() *objectstore.MountCheck {
	if n.config.Archive.Archive == nil {
		return nil
	}
	return n.config.Archive.Archive.GetMountCheck()
}

func (n *Node) getUsedArchiveRootPath() string {
	return filepath.Join(n.config.DataDirectory, "archive-directory")
}

// loadUsedArchiveRoot applies what an earlier process has recorded. An unreadable file proves nothing.
func (n *Node) loadUsedArchiveRoot() {
	if usedRoot, err := os.ReadFile(n.getUsedArchiveRootPath()); err == nil {
		n.getArchiveMountCheck().RequireContent(string(usedRoot))
	}
}

// recordUsedArchiveRoot makes this and later processes refuse the directory that report's sender has used, while it is empty.
func (n *Node) recordUsedArchiveRoot(report *leaderReport) {
	usedRoot := report.UsedArchiveRoot
	if !n.getArchiveMountCheck().RequireContent(usedRoot) {
		return
	}
	if err := filesystem.ReplaceFile(filesystem.OS{}, n.getUsedArchiveRootPath(), []byte(usedRoot)); err != nil {
		n.config.Logger.Warn("recording the archive's directory failed", "error", err)
	}
}
