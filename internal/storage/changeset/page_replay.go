package changeset

import "quorate/internal/storage/pagestore"

// ReplayPage applies the operations of body, a result of SplitEntry, that concern page to its content. It does not
// verify the result.
func ReplayPage(body []byte, page pagestore.PageID, content *[pagestore.PageSize]byte) error {
	return visitBody(body, func(decoded operation, _ []byte) error {
		switch {
		case decoded.space != page.Space:
		case decoded.kind == operationResize:
			if decoded.number <= page.Number {
				clear(content[:])
			}
		case decoded.number == page.Number:
			base := *content
			return decoded.buildPage(base[:], content[:])
		}
		return nil
	})
}
