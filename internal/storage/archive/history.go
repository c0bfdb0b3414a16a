package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strconv"
	"time"

	"quorate/internal/platform/codec"
)

const (
	headDirectory       = "heads"
	logDirectory        = "log"
	checkpointDirectory = "checkpoints"
	pageDirectory       = "pages"
)

var historyNamePattern = regexp.MustCompile(`^([0-9a-f]+)(?:\.([0-9a-f]+))?-(\d{1,18})$`)

// HistoryID names a history: one unbroken sequence of committed log entries. Whoever writes an entry
// of a history writes the same bytes for its index, so a former leader's late writes are harmless.
type HistoryID struct {
	ClusterID string
	// Branch separates the copies of a cluster, which all have its ClusterID. It is empty for the first
	// history of a cluster, and random otherwise.
	Branch string
	// Generation counts the histories with the same ClusterID and Branch.
	Generation uint64
}

// String returns the name of the history's directory.
func (id HistoryID) String() string {
	origin := id.ClusterID
	if id.Branch != "" {
		origin += "." + id.Branch
	}
	return fmt.Sprintf("%s-%d", origin, id.Generation)
}

// Head says what a history must contain, which reveals the loss of its first or last objects. It can
// be older than the others.
type Head struct {
	ClusterName string
	// Predecessor, if set, names a history whose changes are all part of the first state of this one.
	Predecessor string
	// The history began at StartTime, with the entry after StartIndex.
	StartTime  time.Time
	StartIndex uint64
	// The log is complete up to LastIndex, and holds every write that was acknowledged before EndTime.
	LastIndex uint64
	EndTime   time.Time
	// A checkpoint exists for each number from FirstCheckpoint to LastCheckpoint. Both are 0 without any.
	FirstCheckpoint, LastCheckpoint uint64
	// RecentLogBytes is about the size of the entries since the last checkpoint began.
	RecentLogBytes uint64
}

// History reads and writes the objects of one history.
type History struct {
	ID HistoryID
	// Head is as ListHistories read it. It is zero if HeadError, which wraps ErrDamaged, is set.
	Head      Head
	HeadError error
	Origin    Origin

	archive *Archive
	// headNames holds the stored heads that are known, oldest first.
	headNames []string
}

func (h *History) joinName(elements ...string) string {
	return path.Join(h.ID.String(), path.Join(elements...))
}

// CreateHistory stores the head of a new history. It first passes incarnations, if there are any, to PutMembers.
func (a *Archive) CreateHistory(ctx context.Context, id HistoryID, head Head, incarnations []string) (*History, error) {
	history := &History{ID: id, Head: head, archive: a}
	if len(incarnations) > 0 {
		if err := history.PutMembers(ctx, incarnations); err != nil {
			return nil, err
		}
	}
	if err := history.loadOrigin(ctx); err != nil {
		return nil, err
	}
	return history, history.PutHead(ctx, head)
}

// ListHistories returns the histories in the order in which they began.
func (a *Archive) ListHistories(ctx context.Context) ([]*History, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	names, err := a.listObjects(ctx, "", "")
	if err != nil {
		return nil, err
	}
	var histories []*History
	err = fetchInOrder(ctx, names, a.loadHistory, func(_ string, history *History) error {
		if history != nil {
			histories = append(histories, history)
		}
		return nil
	})
	sortHistories(histories)
	return histories, err
}

func compareStarts(first, second *History) int {
	return cmp.Or(first.Head.StartTime.Compare(second.Head.StartTime), cmp.Compare(first.ID.Generation, second.ID.Generation))
}

// loadHistory returns nil for a foreign name or an empty directory.
func (a *Archive) loadHistory(ctx context.Context, name string) (*History, error) {
	match := historyNamePattern.FindStringSubmatch(name)
	if match == nil {
		return nil, nil
	}
	generation, _ := strconv.ParseUint(match[3], 10, 64) // The pattern admits only valid numbers.
	history := &History{ID: HistoryID{ClusterID: match[1], Branch: match[2], Generation: generation}, archive: a}
	err := history.loadHead(ctx)
	if err == nil {
		return history, history.loadOrigin(ctx)
	} else if !errors.Is(err, ErrDamaged) {
		return history, err
	}
	history.HeadError = err
	for _, directory := range []string{checkpointDirectory, logDirectory} {
		if names, err := a.listObjects(ctx, history.joinName(directory), ""); err != nil || len(names) > 0 {
			return history, cmp.Or(err, history.loadOrigin(ctx))
		}
	}
	return nil, nil
}

// loadHead reads the newest head. It starts again if a writer has replaced that one meanwhile.
func (h *History) loadHead(ctx context.Context) error {
	damage := newDamageError("%s holds no object", h.joinName(headDirectory))
	for isFirstAttempt := true; errors.Is(damage, ErrDamaged); isFirstAttempt = false {
		names, err := h.listNewestHeads(ctx)
		if err != nil || !isFirstAttempt && slices.Equal(names, h.headNames) {
			return cmp.Or(err, damage)
		}
		h.headNames = names
		if len(names) > 0 {
			damage = h.archive.readObject(ctx, h.joinName(headDirectory, names[len(names)-1]), h.Head.decode)
		}
	}
	return damage
}

func (h *Head) decode(reader *codec.Reader) {
	*h = Head{
		ClusterName: reader.ReadString(), Predecessor: reader.ReadString(),
		StartTime: time.UnixMilli(reader.ReadInt()), EndTime: time.UnixMilli(reader.ReadInt()),
		StartIndex: reader.ReadUint(), LastIndex: reader.ReadUint(), FirstCheckpoint: reader.ReadUint(), LastCheckpoint: reader.ReadUint(),
		RecentLogBytes: reader.ReadUint(),
	}
}

// PutHead stores head under a new, higher name and deletes the earlier heads. A store can complete a dead
// leader's request at any time, so one fixed name could return to an old head. It is not safe for concurrent use.
func (h *History) PutHead(ctx context.Context, head Head) error {
	content := codec.AppendString(codec.AppendString(nil, head.ClusterName), head.Predecessor)
	content = codec.AppendInt(codec.AppendInt(content, head.StartTime.UnixMilli()), head.EndTime.UnixMilli())
	content = appendUints(content, head.StartIndex, head.LastIndex, head.FirstCheckpoint, head.LastCheckpoint, head.RecentLogBytes)
	sequence := uint64(max(head.EndTime.UnixMicro(), 0)) // With the present time, a paused leader would outrank its successor.
	if count := len(h.headNames); count > 0 {
		sequence = max(sequence, parseNumbers(h.headNames[count-1], 1)[0]+1)
	}
	earlierNames, name := h.headNames, formatIndex(sequence)
	h.headNames = append(h.headNames, name)
	if err := h.archive.putObject(ctx, h.joinName(headDirectory, name), content); err != nil {
		return err
	}
	h.headNames = []string{name}
	return h.deleteObjects(ctx, headDirectory, earlierNames)
}

// putStrings stores values as the object with name.
func (a *Archive) putStrings(ctx context.Context, name string, values []string) error {
	var content []byte
	for _, value := range values {
		content = codec.AppendString(content, value)
	}
	return a.putObject(ctx, name, content)
}

// readStrings returns what putStrings has stored. found is false if the object is missing or damaged.
func (a *Archive) readStrings(ctx context.Context, name string) (values []string, found bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	err := a.readObject(ctx, name, func(reader *codec.Reader) {
		for reader.Len() > 0 && reader.Err() == nil {
			values = append(values, reader.ReadString())
		}
	})
	if errors.Is(err, ErrDamaged) {
		return nil, false, nil
	}
	return values, err == nil, err
}

func appendUints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = codec.AppendUint(buffer, value)
	}
	return buffer
}
