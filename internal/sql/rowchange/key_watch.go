package rowchange

// KeyWatch is a Capture of every table. The zero value is empty.
type KeyWatch struct {
	// IsInvalid says that the b-trees have changed in a way that no key describes.
	IsInvalid bool

	captures map[string]*Capture
	last     *Capture
}

func (w *KeyWatch) getCapture(table string) *Capture {
	if w.last != nil && w.last.Table == table {
		return w.last
	}
	if w.last = w.captures[table]; w.last == nil {
		if w.captures == nil {
			w.captures = map[string]*Capture{}
		}
		w.last = &Capture{Table: table}
		w.captures[table] = w.last
	}
	return w.last
}

// RecordChange implements Consumer.
func (w *KeyWatch) RecordChange(change *Change) { w.getCapture(change.Table.Name).RecordChange(change) }

// AddKeys adds the changes that other has captured.
func (w *KeyWatch) AddKeys(other *KeyWatch) {
	for table, capture := range other.captures {
		w.getCapture(table).AddKeys(capture)
	}
}

// TakeCaptures returns the captures by table, and starts again without any.
func (w *KeyWatch) TakeCaptures() map[string]*Capture {
	captures := w.captures
	w.captures, w.last = nil, nil
	return captures
}
