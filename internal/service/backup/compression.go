package backup

import (
	"bufio"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"
)

const frameMagic = "\x28\xb5\x2f\xfd"

// DecompressionError is the error of a result of Decompress whose source has Zstandard frames.
type DecompressionError struct{ error }

func (e DecompressionError) Unwrap() error { return e.error }

// Decompress returns the content of source, the input of a restore, which may consist of Zstandard frames with a
// window of up to maxWindowBytes. It reads source only on the goroutine of its caller.
func Decompress(source io.Reader, maxWindowBytes uint64) io.Reader {
	buffered := bufio.NewReader(source)
	if prefix, _ := buffered.Peek(len(frameMagic)); string(prefix) != frameMagic { // A source that has failed also fails the next read.
		return buffered
	}
	// The options are valid, and such a decoder holds nothing but memory.
	decoder, _ := zstd.NewReader(buffered, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxWindowBytes))
	return frameReader{decoder, maxWindowBytes}
}

// frameReader names the format in the errors of decoder.
type frameReader struct {
	decoder        *zstd.Decoder
	maxWindowBytes uint64
}

func (r frameReader) Read(destination []byte) (int, error) {
	switch byteCount, err := r.decoder.Read(destination); {
	case err == nil || errors.Is(err, io.EOF):
		return byteCount, err
	case errors.Is(err, zstd.ErrWindowSizeExceeded) || errors.Is(err, zstd.ErrDecoderSizeExceeded):
		return byteCount, DecompressionError{fmt.Errorf("the Zstandard input needs a window of over %d MiB; decompress it first: %w", r.maxWindowBytes>>20, err)}
	default:
		return byteCount, DecompressionError{fmt.Errorf("decompress the Zstandard input: %w", err)}
	}
}
