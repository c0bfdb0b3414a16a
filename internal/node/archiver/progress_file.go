package archiver

import (
	"encoding/json"
	"os"

	"quorate/api"
)

// progressRecord is format 1 of a ProgressFile.
type progressRecord struct {
	Incarnation, History string
	ArchivedIndex        uint64
}

// ProgressFile tells the next process of an incarnation how far its cluster had archived. It belongs in the
// runtime directory, which no disk image includes.
type ProgressFile struct {
	path string
	// inherited is the previous process's record, and stored that in the file.
	inherited, stored progressRecord
}

// Open must precede any other call. A missing or unreadable file, or that of another incarnation, proves nothing.
func (f *ProgressFile) Open(path, incarnation string) {
	f.path, f.stored.Incarnation = path, incarnation
	var record progressRecord
	if content, err := os.ReadFile(path); err == nil && json.Unmarshal(content, &record) == nil && record.Incarnation == incarnation {
		f.inherited = record
	}
}

// StoreStatus replaces the file if status has news. Only one goroutine may call it.
func (f *ProgressFile) StoreStatus(status api.Archive) error {
	record := progressRecord{f.stored.Incarnation, status.History, status.ArchivedIndex}
	if record.History == "" || record == f.stored {
		return nil
	}
	f.stored = record
	content, _ := json.Marshal(record) // It cannot fail for this type.
	if err := os.WriteFile(f.path+".new", content, 0o600); err != nil {
		return err
	}
	return os.Rename(f.path+".new", f.path)
}

// covers reports whether the previous process knew that its cluster had stored index in history.
func (f *ProgressFile) covers(history string, index uint64) bool {
	return f.inherited.History == history && index <= f.inherited.ArchivedIndex
}
