package node

import (
	"os"
	"path/filepath"

	"quorate/internal/storage/filesystem"
	"quorate/internal/storage/objectstore"
)

// getArchiveMountCheck returns nil unless the node has a file:// archive.
func (a *archiveManager) getArchiveMountCheck() *objectstore.MountCheck {
	if a.config.Archive.Archive == nil {
		return nil
	}
	return a.config.Archive.Archive.GetMountCheck()
}

func (a *archiveManager) getUsedArchiveRootPath() string {
	return filepath.Join(a.config.DataDirectory, "archive-directory")
}

// loadUsedArchiveRoot applies what an earlier process has recorded. An unreadable file proves nothing.
func (a *archiveManager) loadUsedArchiveRoot() {
	if usedRoot, err := os.ReadFile(a.getUsedArchiveRootPath()); err == nil {
		a.getArchiveMountCheck().RequireContent(string(usedRoot))
	}
}

// recordUsedArchiveRoot makes this and later processes refuse the directory that report's sender has used, while it is empty.
func (a *archiveManager) recordUsedArchiveRoot(report *leaderReport) {
	usedRoot := report.UsedArchiveRoot
	if !a.getArchiveMountCheck().RequireContent(usedRoot) {
		return
	}
	if err := filesystem.ReplaceFile(filesystem.OS{}, a.getUsedArchiveRootPath(), []byte(usedRoot)); err != nil {
		a.config.Logger.Warn("recording the archive's directory failed", "error", err)
	}
}
