package backupfile

import (
	"io"
	"runtime"

	"github.com/klauspost/compress/zstd"
)

const frameBytes = 1 << 20

// Compress returns the content of source as Zstandard frames, which it encodes on all processors. An error of source
// follows the frames that precede it. Close stops the reading of source.
func Compress(source io.Reader) io.ReadCloser {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(frameBytes)) // The options are valid.
	reader, writer := io.Pipe()
	frames, isClosed := make(chan chan []byte, runtime.GOMAXPROCS(0)), make(chan struct{})
	var readErr error
	go func() {
		defer close(frames)
		for readErr == nil {
			var content []byte
			content, readErr = readFrameContent(source)
			frame := make(chan []byte, 1)
			go func() { frame <- encoder.EncodeAll(content, make([]byte, 0, len(content)/2)) }()
			select {
			case frames <- frame:
			case <-isClosed:
				return
			}
		}
	}()
	go func() {
		defer close(isClosed)
		for frame := range frames {
			if _, err := writer.Write(<-frame); err != nil {
				return
			}
		}
		writer.CloseWithError(readErr)
	}()
	return reader
}

// readFrameContent differs from io.ReadFull in that it tells the end of source from its io.ErrUnexpectedEOF.
func readFrameContent(source io.Reader) (content []byte, err error) {
	for content = make([]byte, 0, frameBytes); len(content) < frameBytes && err == nil; {
		var byteCount int
		byteCount, err = source.Read(content[len(content):frameBytes])
		content = content[:len(content)+byteCount]
	}
	return content, err
}
