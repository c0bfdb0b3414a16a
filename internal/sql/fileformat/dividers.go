package fileformat

// VisitChildren passes to visit each child of page, an interior page, with the rowid or the entry that bounds it from
// above. divider aliases page, and is nil for the last child.
func (f *File) VisitChildren(number uint32, page *Page, visit func(child uint32, divider []byte)) error {
	const pointerBytes, rightPointerOffset = 4, 8
	return f.visitCells(number, page, func(parsed cell) {
		if parsed.childOffset == 0 {
			return
		}
		start, end := parsed.childOffset+pointerBytes, parsed.payloadEnd
		switch {
		case parsed.childOffset == rightPointerOffset:
			visit(page.GetPointer(parsed.childOffset), nil)
			return
		case parsed.overflowOffset != 0:
			end += pointerBytes
		case parsed.payloadOffset == 0:
			_, end = readVarint(page[:], start)
		}
		visit(page.GetPointer(parsed.childOffset), page[start:min(end, len(page))])
	})
}
