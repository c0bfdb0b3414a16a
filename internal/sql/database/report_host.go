package database

import (
	"quorate/internal/platform/memory"
	"quorate/internal/platform/scheduler"
	"quorate/internal/postgres/vector"
	"quorate/internal/query"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
	"quorate/internal/storage/pagestore"
)

var errTrialEnded = query.NewError(query.ClassLimit, "the query has used up its trial in SQLite")

// ReportHost implements engine.ReportHost.
type ReportHost struct {
	Connection *Connection
	// IsDisabled keeps all queries in SQLite. It is for a transaction whose commit may repeat them there and compare their rows.
	IsDisabled bool
	// PrepareReport, if set, precedes the work of the report executor, during which the Poll of Connection is not called.
	PrepareReport func() *query.Error

	// pollLimit is 0 outside of a trial.
	pollCount, pollLimit int
	hasInterrupted       bool
}

// CountPoll must be part of the Poll of Connection, which must return its error.
func (h *ReportHost) CountPoll() *query.Error {
	if h.pollCount++; h.pollLimit == 0 || h.pollCount < h.pollLimit {
		return nil
	}
	h.hasInterrupted = true
	return errTrialEnded
}

// IsAvailable implements engine.ReportHost.
func (h *ReportHost) IsAvailable() bool { return !h.IsDisabled }

// LimitTrial implements engine.ReportHost.
func (h *ReportHost) LimitTrial(pollCount int) { h.pollLimit = pollCount }

// StartTrial implements engine.ReportHost.
func (h *ReportHost) StartTrial(pollCount int) {
	h.pollCount, h.pollLimit, h.hasInterrupted = 0, pollCount, false
}

// EndTrial implements engine.ReportHost.
func (h *ReportHost) EndTrial() (pollCount int, wasInterrupted bool) {
	if h.pollLimit = 0; h.hasInterrupted {
		h.Connection.Session.SetLimits(h.Connection.GetLimits())
	}
	return h.pollCount, h.hasInterrupted
}

// OpenStorage implements engine.ReportHost.
func (h *ReportHost) OpenStorage() (vector.Storage, error) {
	if changes := h.Connection.writeSet; changes != nil && changes.CountChanges() > 0 { // The transaction must put them in pages first.
		return nil, h.Connection.Session.Refuse()
	}
	if scheduler.ReleaseWorker(); h.PrepareReport != nil {
		if err := h.PrepareReport(); err != nil {
			return nil, err
		}
	}
	h.Connection.Session.MarkHiddenInput() // SQLite does not see which pages it reads.
	return reportStorage{h.Connection}, nil
}

// reportStorage implements vector.Storage while the connection stays attached.
type reportStorage struct{ connection *Connection }

func (s reportStorage) locatePages(pages []pagestore.PageID, numbers []uint32) []pagestore.PageID {
	for _, number := range numbers {
		pages = append(pages, s.connection.LivePages().locatePage(number))
	}
	return pages
}

func (s reportStorage) PrefetchPages(numbers []uint32) {
	s.connection.Version().PrefetchPages(s.locatePages(make([]pagestore.PageID, 0, len(numbers)), numbers))
}

func (s reportStorage) ReadPages(numbers []uint32, destination []byte, totalPageCount int) error {
	var buffer [32]pagestore.PageID
	err := s.connection.Version().ScanPages(s.locatePages(buffer[:0], numbers), destination, totalPageCount)
	if s.connection.Config.Mode == session.ModeRead {
		return err
	}
	for index := 0; index < len(numbers) && err == nil; index++ { // A transaction reads its own changes.
		number, page := numbers[index], destination[index*pagestore.PageSize:][:pagestore.PageSize]
		if copy(page, s.connection.Session.GetDirtyPage(number)) == 0 && s.connection.pages.changed.Contains(number) {
			err = s.connection.pages.changed.ReadPage(number, page)
		}
	}
	return err
}

func (s reportStorage) CheckCanceled() *query.Error { return s.connection.Config.CheckCanceled() }

func (s reportStorage) NewTemporaryFile() vector.File {
	return sqlite.NewTemporaryFile(s.connection.database.TemporaryDirectory)
}

func (s reportStorage) GetBudget() *memory.Budget { return s.connection.database.SessionMemory }
