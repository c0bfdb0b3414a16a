package btree

// concatenation adds subtrees, whose heights never decrease, to the right edge of a table.
type concatenation struct {
	*Appender
	// The levels below openHeight have been written. rightChild is the last child of the level at that height.
	openHeight int
	rightChild uint32
}

// Concatenate moves the rows of source, whose rowids must exceed those of t, to the end of t. Neither table may be
// empty. It changes a few pages for each level, whatever the number of rows.
func (t Tree) Concatenate(source Tree) error {
	appender, err := t.NewAppender()
	if err != nil {
		return err
	}
	edge, err := source.readRightEdge()
	if err != nil {
		return err
	}
	lastRowid, _, err := source.ReadLast()
	if err != nil {
		return err
	}
	number, err := t.Store.AllocatePage() // The root of source stays in its place.
	if err == nil {
		err = t.Store.WritePage(number, &edge[0].content)
	}
	c := concatenation{Appender: appender}
	if err == nil {
		err = c.appendSubtree(number, len(edge)-1, lastRowid)
	}
	for c.openHeight < len(c.levels) && err == nil {
		err = c.closeLevel()
	}
	if err != nil {
		return err
	}
	var empty pageBuilder
	empty.reset(tableLeaf, t.getUsableBytes())
	return t.Store.WritePage(source.Root, empty.completePage(0))
}

func (c *concatenation) closeLevel() error {
	closed := c.levels[c.openHeight]
	page := closed.completePage(c.rightChild)
	c.openHeight, c.rightChild = c.openHeight+1, closed.number
	return c.tree.Store.WritePage(closed.number, page)
}

// appendSubtree takes an upper bound of the rowids below number. It divides a subtree that is higher than the table.
func (c *concatenation) appendSubtree(number uint32, height int, maxRowid int64) error {
	if height >= len(c.levels) {
		return c.appendChildren(number, height, maxRowid)
	}
	if height == len(c.levels)-1 {
		if err := c.addRootLevel(); err != nil {
			return err
		}
	}
	for c.openHeight <= height {
		if err := c.closeLevel(); err != nil {
			return err
		}
	}
	err := c.addInteriorCell(c.openHeight, appendVarint(appendPointer(nil, c.rightChild), uint64(c.lastRowid)))
	c.rightChild, c.lastRowid = number, maxRowid
	return err
}

func (c *concatenation) appendChildren(number uint32, height int, maxRowid int64) error {
	page, err := c.tree.readPage(number, 0)
	if err != nil {
		return err
	}
	for index := range page.cellCount {
		child, err := page.getCell(index)
		if err == nil {
			err = c.appendSubtree(getPointer(child.encoded), height-1, child.rowid)
		}
		if err != nil {
			return err
		}
	}
	if err := c.appendSubtree(page.content.GetPointer(rightChildOffset), height-1, maxRowid); err != nil {
		return err
	}
	return c.tree.Store.FreePage(number)
}
