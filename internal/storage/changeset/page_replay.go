package changeset

import (
	"quorate/internal/platform/codec"
	"quorate/internal/storage/pagestore"
)

// ReplayPage applies the operations of body, a result of SplitEntry, that concern page to its content. It does not
// verify the result.
func ReplayPage(body []byte, page pagestore.PageID, content *[pagestore.PageSize]byte) error {
	for reader := codec.NewReader(body); reader.Len() > 0; {
		decoded := readOperation(&reader)
		switch {
		case reader.Err() != nil:
			return reader.Err()
		case decoded.space != page.Space:
		case decoded.kind == operationResize:
			if decoded.number <= page.Number {
				clear(content[:])
			}
		case decoded.number == page.Number:
			base := *content
			if err := decoded.buildPage(base[:], content[:]); err != nil {
				return err
			}
		}
	}
	return nil
}
