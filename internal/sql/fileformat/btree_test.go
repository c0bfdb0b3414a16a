package fileformat

import "testing"

type singlePage Page

func (p *singlePage) ReadPage(_ uint32, destination []byte) error {
	copy(destination, p[:])
	return nil
}

// The tests in sqltest check valid pages against SQLite. This one requires that no content causes a panic,
// and that each reported pointer is stored at its offset.
func FuzzPage(f *testing.F) {
	f.Add([]byte{tableInterior, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 7, 0x0f, 0xfe})
	f.Add([]byte{indexLeaf, 0, 0, 0, 1, 0, 0, 0, 0, 10, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff})
	f.Add([]byte{tableLeaf, 0, 0, 0, 1, 0, 0, 0, 0, 10, 9, 1, 5, 15, 15, 15, 1, 'a', 'b', 'c', 2})
	f.Add([]byte{tableLeaf, 0, 0, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, content []byte) {
		page := new(Page)
		copy(page[:], content)
		file := &File{Reader: (*singlePage)(page)}
		_, _ = file.RenumberRoots(1, new(*page), func(root uint32) uint32 { return root / 2 })
		_, _ = ReadTrunk(file, 1)
		_ = file.VisitPointers(Reference{Number: 1}, page, func(offset int, target Reference) {
			if actual := page.GetPointer(offset); actual != target.Number {
				t.Fatalf("pointer at offset %d = %d, expected %d", offset, actual, target.Number)
			}
		})
	})
}
