package rowdiff

import "quorate/internal/sql/fileformat"

// maxCachedPageCount covers an ordinary step. A larger one reads its pages again.
const maxCachedPageCount = 512

// pageSource is one version of the file during a step.
type pageSource struct {
	*fileformat.File
	cached  map[uint32]*fileformat.Page
	buffers []*fileformat.Page
}

func (s *pageSource) reset(file *fileformat.File) {
	if s.File = file; s.cached == nil {
		s.cached = map[uint32]*fileformat.Page{}
	}
	clear(s.cached)
}

// readPage returns a page that is valid until reset.
func (s *pageSource) readPage(number uint32) (*fileformat.Page, error) {
	if page := s.cached[number]; page != nil {
		return page, nil
	}
	if len(s.cached) == maxCachedPageCount {
		page := new(fileformat.Page)
		return page, s.ReadPage(number, page[:])
	}
	if len(s.cached) == len(s.buffers) {
		s.buffers = append(s.buffers, new(fileformat.Page))
	}
	page := s.buffers[len(s.cached)]
	err := s.ReadPage(number, page[:])
	if err == nil {
		s.cached[number] = page
	}
	return page, err
}

func (s *pageSource) appendCells(cells []fileformat.Cell, number uint32) ([]fileformat.Cell, error) {
	page, err := s.readPage(number)
	if err != nil {
		return nil, err
	}
	return s.AppendCells(cells, number, page)
}

// isLeadingTrunk reports whether number is known to be a trunk of the freelist.
func (s *pageSource) isLeadingTrunk(number uint32) bool {
	trunk, _ := s.Header.GetFreelist()
	for count := 1; count < maxExaminedTrunkCount && trunk != 0 && trunk != number; count++ {
		page, err := s.readPage(trunk)
		if err != nil {
			return false
		}
		trunk = page.GetPointer(fileformat.NextTrunkOffset)
	}
	return trunk == number
}
