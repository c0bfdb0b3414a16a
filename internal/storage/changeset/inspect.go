package changeset

import "quorate/internal/storage/pagestore"

// Target is what one operation changes: page Number of Space, or else the page count, to Number.
type Target struct {
	Space    pagestore.Space
	Number   uint32
	IsResize bool
}

// VisitOperations calls visit for each operation of body, a result of SplitEntry. Any sequence of the
// encoded operations is a valid body too.
func VisitOperations(body []byte, visit func(target Target, encoded []byte)) error {
	return visitBody(body, func(decoded operation, encoded []byte) error {
		visit(Target{Space: decoded.space, Number: decoded.number, IsResize: decoded.kind == operationResize}, encoded)
		return nil
	})
}
