package snapshot

import (
	"context"
	"fmt"
	"math"
	"net"
	"slices"

	"quorate/internal/platform/codec"
	"quorate/internal/storage/pagestore"
)

// maxBitmapBytes is the part of a bitmap in one message.
const maxBitmapBytes = 256 << 10

// FetchHotPages returns the result of ListHotPages for the store that Serve offers on connection, and closes that.
func FetchHotPages(ctx context.Context, connection net.Conn) (hot pagestore.PageBitmap, err error) {
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	peer, sent := newStream(connection, DefaultIdleTimeout), newMessage(kindRequest)
	sent.content = appendRequest(sent.content, request{version: hotPagesVersion})
	err = peer.sendMessage(ctx, sent)
	for space := 0; space < pagestore.SpaceCount && err == nil; {
		var part []byte
		part, err = receiveValue(peer, kindBitmap, func(payload []byte) ([]byte, error) { return slices.Clone(payload), nil })
		if hot[space] = append(hot[space], part...); len(hot[space]) > math.MaxUint32/8+1 {
			err = fmt.Errorf("%w: the bitmap of space %d has more bits than a space has pages", codec.ErrMalformed, space)
		} else if len(part) == 0 {
			space++
		}
	}
	return hot, err
}

// sendHotPages sends the bitmap of each space in parts, and an empty part after each.
func (s *sender) sendHotPages() error {
	for _, bitmap := range s.store.ListHotPages() {
		for _, part := range append(slices.Collect(slices.Chunk(bitmap, maxBitmapBytes)), nil) {
			sent := newMessage(kindBitmap)
			sent.content = append(sent.content, part...)
			if err := s.stream.sendMessage(s.ctx, sent); err != nil {
				return err
			}
		}
	}
	return nil
}
