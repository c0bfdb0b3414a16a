package filesystem

import "golang.org/x/sys/unix"

// StartWriteBack is File.WriteBack without the wait. A later WriteBack or SyncData reports any failure. It does nothing
// for a file that OS did not open.
func StartWriteBack(file File, offset, length int64) {
	if f, isOS := file.(*osFile); isOS {
		_ = unix.SyncFileRange(f.descriptor, offset, length, unix.SYNC_FILE_RANGE_WRITE)
	}
}
