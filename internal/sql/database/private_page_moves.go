package database

// Remove discards the page number, if p contains it. Its space is not reused.
func (p *PrivatePages) Remove(number uint32) { delete(p.slots, number) }

// Renumber gives the page oldNumber, which p contains, the number newNumber.
func (p *PrivatePages) Renumber(oldNumber, newNumber uint32) {
	p.slots[newNumber] = p.slots[oldNumber]
	delete(p.slots, oldNumber)
}
