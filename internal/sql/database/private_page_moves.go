package database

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
