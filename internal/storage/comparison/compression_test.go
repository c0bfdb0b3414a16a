package comparison

import (
	"bytes"
	"runtime"
	"slices"
	"testing"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"quorate/internal/storage"
)

// BenchmarkCompression compresses each page of the freight database by itself.
func BenchmarkCompression(b *testing.B) {
	pages := slices.Collect(slices.Chunk(readTemplate(b), storage.PageSize))
	b.Logf("%d pages", len(pages))
	for _, compressor := range []compressor{
		{"s2", s2.Encode, s2.Decode},
		{"s2_better", s2.EncodeBetter, s2.Decode},
		newHuffmanCompressor(),
		newZstdCompressor(b, "zstd_fastest", zstd.WithEncoderLevel(zstd.SpeedFastest)),
		newZstdCompressor(b, "zstd_fastest_raw_literals", zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithNoEntropyCompression(true)),
		newZstdCompressor(b, "zstd_default"),
	} {
		b.Run(compressor.name, func(b *testing.B) {
			runtime.LockOSThread()
			buffer, records := make([]byte, 2*storage.PageSize), make([][]byte, len(pages))
			output := bytes.Repeat([]byte{1}, len(pages)*storage.PageSize)[:0]
			startTime := getThreadTime()
			for position, page := range pages {
				offset := len(output)
				output = append(output, compressor.encode(buffer, page)...)
				records[position] = output[offset:]
			}
			encodedTime := getThreadTime()
			for _, record := range records {
				_, err := compressor.decode(buffer, record)
				requireNoError(b, err)
			}
			b.ReportMetric((getThreadTime()-encodedTime).Seconds()*1e6/float64(len(pages)), "decode-µs/page")
			b.ReportMetric((encodedTime-startTime).Seconds()*1e6/float64(len(pages)), "encode-µs/page")
			b.ReportMetric(float64(len(output)/len(pages)), "B/page")
		})
	}
}

type compressor struct {
	name   string
	encode func(destination, source []byte) []byte
	decode func(destination, source []byte) ([]byte, error)
}

func newZstdCompressor(b *testing.B, name string, options ...zstd.EOption) compressor {
	encoder, err := zstd.NewWriter(nil, append(options, zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1))...)
	requireNoError(b, err)
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	requireNoError(b, err)
	return compressor{
		name,
		func(destination, source []byte) []byte { return encoder.EncodeAll(source, destination[:0]) },
		func(destination, source []byte) ([]byte, error) { return decoder.DecodeAll(source, destination[:0]) },
	}
}

// newHuffmanCompressor applies Huffman coding to the output of s2. A last byte says whether it did.
func newHuffmanCompressor() compressor {
	encoder, decoder := &huff0.Scratch{Reuse: huff0.ReusePolicyNone}, &huff0.Scratch{}
	buffer := make([]byte, 2*storage.PageSize)
	encode := func(destination, source []byte) []byte {
		intermediate := s2.Encode(destination, source)
		coded, _, err := huff0.Compress4X(intermediate, encoder)
		if err != nil {
			return append(intermediate, 0)
		}
		return append(coded, byte(len(intermediate)), byte(len(intermediate)>>8), 1)
	}
	decode := func(destination, source []byte) ([]byte, error) {
		last := len(source) - 1
		if source[last] == 0 {
			return s2.Decode(destination, source[:last])
		}
		table, coded, err := huff0.ReadTable(source[:last-2], decoder)
		if err != nil {
			return nil, err
		}
		intermediate, err := table.Decoder().Decompress4X(buffer[:0:int(source[last-2])|int(source[last-1])<<8], coded)
		if err != nil {
			return nil, err
		}
		return s2.Decode(destination, intermediate)
	}
	return compressor{"s2_huffman", encode, decode}
}
