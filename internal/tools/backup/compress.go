package backup

import (
	"sync"

	"github.com/klauspost/compress/zstd"
)

// windowBytes bounds the memory of each compressor and decompressor.
const windowBytes = 1 << 20

// chunkCompressors is how many goroutines can compress entries at once.
const chunkCompressors = 4

// These fail only for a wrong option.

func newCompressor() *zstd.Encoder { return compressorFor(1) }

// chunkCompressor is for the EncodeAll of any goroutine.
var chunkCompressor = sync.OnceValue(func() *zstd.Encoder { return compressorFor(chunkCompressors) })

func compressorFor(goroutines int) *zstd.Encoder {
	compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(goroutines), zstd.WithWindowSize(windowBytes))
	return compressor
}

func newDecompressor() *zstd.Decoder {
	decompressor, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(windowBytes))
	return decompressor
}
