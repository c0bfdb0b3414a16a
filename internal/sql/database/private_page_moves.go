package database

import "quorate/internal/storage/pagestore"

// Remove discards the page number, if p contains it. p must have no mark.
func (p *PrivatePages) Remove(number uint32) {
	if slot, found := p.slots[number]; found {
		p.freeSlot(slot)
		delete(p.slots, number)
	}
}

// Renumber gives the page oldNumber, which p contains, the number newNumber. p must have no mark.
func (p *PrivatePages) Renumber(oldNumber, newNumber uint32) {
	p.Remove(newNumber)
	p.slots[newNumber] = p.slots[oldNumber]
	delete(p.slots, oldNumber)
}

// GetPage is ReadPage, but avoids a copy if the page is in memory. The result is valid until p changes.
func (p *PrivatePages) GetPage(number uint32) (*[pagestore.PageSize]byte, error) {
	if slot, found := p.slots[number]; found && int(slot.index) < len(p.buffers) {
		return p.buffers[slot.index], nil
	}
	page := new([pagestore.PageSize]byte)
	return page, p.ReadPage(number, page[:])
}
