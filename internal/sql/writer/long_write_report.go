package writer

import "quorate/internal/sql/session"

// GetLongWrite returns the normalized first statement of the running write if that is long, and otherwise "".
func (w *Writer) GetLongWrite() string {
	if sql := w.longWrite.Load(); sql != nil {
		return *sql
	}
	return ""
}

func (e *executor) publishLongWrite() {
	running := &e.running
	if running.pollCount > maxShortPollCount && running.write != nil && e.longWrite.Load() == nil {
		if statements := running.write.command.Request.Statements; len(statements) > 0 {
			e.longWrite.Store(new(string(session.NormalizeStatement(&statements[0]))))
		}
	}
}

func (e *executor) clearLongWrite() {
	if e.longWrite.Load() != nil {
		e.longWrite.Store(nil)
	}
}
