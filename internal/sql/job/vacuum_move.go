package job

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/bits-and-blooms/bitset"

	"quorate/internal/sql/database"
	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/session"
	"quorate/internal/sql/writer"
)

// treeNode is a page with the path on which a walk has found it in an earlier version.
type treeNode struct {
	fileformat.Reference
	parent *treeNode // It is nil for the root of a b-tree.
	// verifiedStep is the last step that has found the path unchanged.
	verifiedStep int
}

// pageMover is one pass of a vacuum over all b-trees.
type pageMover struct {
	*vacuum
	// The roots of the walk are valid for as long as the schema has schemaVersion.
	schemaVersion uint64
	pending       []*treeNode // The pages that the next step moves. A parent precedes its children.
	// vacated receives the pages from limit on that become free.
	vacated *writer.Reservation

	// The remaining fields belong to the running step.
	stepCount      int
	head           *writer.Head
	file           *fileformat.File
	vacatedNumbers []uint32
	page           fileformat.Page
}

// movePages ends early, without an error, if the schema changes or no free page is left.
func (v *vacuum) movePages() error {
	m := &pageMover{vacuum: v, vacated: v.addGroup()}
	err := v.inspectHead(session.ModeRead, m.moveRoots)
	if err == nil {
		err = v.inspectHead(session.ModeRead, m.walkTrees)
	}
	if errors.Is(err, errConflict) {
		return nil
	}
	return err
}

// moveRoots moves many roots in a step, because every connection then loads the schema again.
func (m *pageMover) moveRoots(connection *database.Connection) error {
	m.schemaVersion = connection.State.SchemaVersion()
	roots, err := queryRoots(connection.Session, fmt.Sprint("rootpage > ", m.limit))
	if err != nil {
		return err
	}
	m.reportProgress(phaseMoving, 0, 0)
	for chunk := range slices.Chunk(roots, m.pacer.getStepPageCount()) {
		if err := m.runMovingStep(len(chunk), func() error { return m.moveRootPages(chunk) }); err != nil {
			return err
		}
	}
	return nil
}

// moveRootPages moves as many of roots as there are free pages for.
func (m *pageMover) moveRootPages(roots []fileformat.Reference) (copyError error) {
	var sources, destinations []uint32
	var pairs []string
	for _, root := range roots {
		var destination uint32
		if destination, copyError = m.copyToLowPage(root.Number); copyError != nil {
			break
		}
		sources, destinations = append(sources, root.Number), append(destinations, destination)
		pairs = append(pairs, fmt.Sprintf("(%d, %d)", root.Number+1, destination+1))
	}
	if len(pairs) == 0 {
		return copyError
	}
	err := m.head.UpdateRoots("UPDATE sqlite_schema SET rootpage = column2 FROM (VALUES " + strings.Join(pairs, ", ") + ") WHERE rootpage = column1")
	if err != nil {
		sources = destinations
	}
	m.vacatedNumbers = append(m.vacatedNumbers, sources...)
	return cmp.Or(err, copyError)
}

func (m *pageMover) walkTrees(connection *database.Connection) error {
	m.schemaVersion = connection.State.SchemaVersion()
	file, err := fileformat.Open(connection.LivePages())
	if err != nil {
		return err
	}
	stack := []*treeNode{{}}
	roots, err := queryRoots(connection.Session, "true")
	for _, root := range roots {
		stack = append(stack, &treeNode{Reference: root})
	}
	var children []fileformat.Reference
	buffer, visited := new(fileformat.Page), new(bitset.BitSet)
	for visitedCount := 0; len(stack) > 0 && err == nil; visitedCount++ {
		node := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		if children, err = file.AppendChildren(children[:0], node.Reference, buffer); err != nil {
			return err
		}
		if visited.Test(uint(node.Number)) {
			return fmt.Errorf("%w: page %d has two parents", fileformat.ErrMalformed, node.Number)
		}
		visited.Set(uint(node.Number))
		for _, child := range slices.Backward(children) {
			stack = append(stack, &treeNode{Reference: child, parent: node})
		}
		if node.Number >= m.limit && node.parent != nil {
			m.pending = append(m.pending, node)
		}
		if visitedCount%progressInterval == 0 {
			m.reportProgress(phaseMoving, visitedCount, int(m.limit))
			err = m.sleep(0)
		}
		if err == nil && (len(m.pending) >= m.pacer.getStepPageCount() || len(stack) == 0) {
			err = m.runMovingStep(len(m.pending), m.movePendingPages)
		}
	}
	return err
}

func (m *pageMover) runMovingStep(pageCount int, move func() error) error {
	if err := m.waitForSpace(pageCount); err != nil {
		return err
	}
	return m.runPacedStep(func(head *writer.Head) (err error) {
		for _, watch := range head.KeyWatches() {
			watch.IsInvalid = true
		}
		if head.SchemaVersion() != m.schemaVersion {
			return errConflict
		}
		m.stepCount++
		m.head, m.vacatedNumbers = head, nil
		if m.file, err = fileformat.Open(head); err == nil {
			err = move()
		}
		m.pending, m.schemaVersion = nil, head.SchemaVersion()
		return errors.Join(err, erasePages(head, m.vacatedNumbers), head.AddReservedPages(m.vacated, m.vacatedNumbers))
	})
}

func (m *pageMover) movePendingPages() error {
	for _, node := range m.pending {
		if err := m.movePage(node); err != nil {
			return err
		}
	}
	return nil
}

// findPointer reads the parent of node into m.page, and returns the offset of its pointer to node, or -1.
func (m *pageMover) findPointer(node *treeNode) (pointerOffset int, err error) {
	pointerOffset = -1
	if err := m.head.ReadPage(node.parent.Number, m.page[:]); err != nil {
		return pointerOffset, err
	}
	err = m.file.VisitPointers(node.parent.Reference, &m.page, func(offset int, target fileformat.Reference) {
		if target == node.Reference {
			pointerOffset = offset
		}
	})
	return pointerOffset, err
}

// verifyPath reports whether the newest version still has the path to node.
func (m *pageMover) verifyPath(node *treeNode) (bool, error) {
	var unverified []*treeNode
	for ; node.parent != nil && node.verifiedStep != m.stepCount; node = node.parent {
		unverified = append(unverified, node)
	}
	for _, ancestor := range slices.Backward(unverified) {
		if offset, err := m.findPointer(ancestor); offset < 0 || err != nil {
			return false, err
		}
		ancestor.verifiedStep = m.stepCount
	}
	return true, nil
}

// movePage leaves a page whose path has changed to the next pass.
func (m *pageMover) movePage(node *treeNode) error {
	if isValid, err := m.verifyPath(node); !isValid {
		return err
	}
	destination, err := m.copyToLowPage(node.Number)
	if err != nil {
		return err
	}
	if err := m.redirectPointer(node, destination); err != nil {
		m.vacatedNumbers = append(m.vacatedNumbers, destination)
		return err
	}
	m.vacatedNumbers = append(m.vacatedNumbers, node.Number)
	node.Number = destination
	return nil
}

func (m *pageMover) copyToLowPage(source uint32) (destination uint32, err error) {
	if destination, err = m.allocateLowPage(); err != nil {
		return 0, err
	}
	if err := m.head.ReadPage(source, m.page[:]); err != nil {
		return 0, err
	}
	return destination, m.head.WritePage(destination, &m.page)
}

func (m *pageMover) allocateLowPage() (uint32, error) {
	for {
		number, err := m.head.AllocatePage()
		if err == nil && number == 0 {
			err = errConflict
		}
		if err != nil || number < m.limit {
			return number, err
		}
		m.vacatedNumbers = append(m.vacatedNumbers, number)
	}
}

func (m *pageMover) redirectPointer(node *treeNode, destination uint32) error {
	offset, err := m.findPointer(node)
	if err != nil {
		return err
	}
	m.page.SetPointer(offset, destination)
	return m.head.WritePage(node.parent.Number, &m.page)
}
