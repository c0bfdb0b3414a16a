package changeset

import (
	"quorate/internal/platform/codec"
	"quorate/internal/storage/pagestore"
)

// Target is what one operation changes: page Number of Space, or else the page count, to Number.
type Target struct {
	Space    pagestore.Space
	Number   uint32
	IsResize bool
}

// VisitOperations calls visit for each operation of body, a result of SplitEntry. Any sequence of the
// encoded operations is a valid body too.
func VisitOperations(body []byte, visit func(target Target, encoded []byte)) error {
	for reader := codec.NewReader(body); reader.Len() > 0; {
		start := len(body) - reader.Len()
		decoded := readOperation(&reader)
		if err := reader.Err(); err != nil {
			return err
		}
		visit(Target{Space: decoded.space, Number: decoded.number, IsResize: decoded.kind == operationResize}, body[start:len(body)-reader.Len()])
	}
	return nil
}
