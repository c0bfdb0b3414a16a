package backup

import (
	"bufio"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"
)

const (
	frameMagic = "\x28\xb5\x2f\xfd"
	// The levels of zstd up to 19 need at most maxWindowBytes.
	maxWindowBytes = 8 << 20
)

// Decompress returns the content of source, the input of a restore, which may consist of Zstandard frames. It reads
// source only on the goroutine of its caller.
func Decompress(source io.Reader) io.Reader {
	buffered := bufio.NewReader(source)
	if prefix, _ := buffered.Peek(len(frameMagic)); string(prefix) != frameMagic { // A source that has failed also fails the next read.
		return buffered
	}
	// The options are valid, and such a decoder holds nothing but memory.
	decoder, _ := zstd.NewReader(buffered, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxWindowBytes))
	return frameReader{decoder}
}

// frameReader names the format in the errors of decoder.
type frameReader struct{ decoder *zstd.Decoder }

func (r frameReader) Read(destination []byte) (int, error) {
	switch byteCount, err := r.decoder.Read(destination); {
	case err == nil || errors.Is(err, io.EOF):
		return byteCount, err
	case errors.Is(err, zstd.ErrWindowSizeExceeded) || errors.Is(err, zstd.ErrDecoderSizeExceeded):
		return byteCount, fmt.Errorf("the Zstandard input needs a window of over %d MiB; decompress it first: %w", maxWindowBytes>>20, err)
	default:
		return byteCount, fmt.Errorf("decompress the Zstandard input: %w", err)
	}
}
