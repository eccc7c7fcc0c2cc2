package controller

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"

	"go.etcd.io/bbolt"
)

// What checkPages needs of bbolt's format. A page starts with id:8 flags:2 count:2 overflow:4,
// and each element of a branch is position:4 size:4 child:8.
const (
	pageHeaderSize, branchElementSize = 16, 16
	branchFlag                        = 1
)

// checkPages refuses a file whose pages form a loop, which bbolt would follow until the memory ran out.
func checkPages(tx *bbolt.Tx, file []byte) error {
	walk := pageWalk{file: bytes.NewReader(file), pageSize: int64(tx.DB().Info().PageSize), seen: map[uint64]bool{}}
	if err := walk.visit(uint64(tx.Cursor().Bucket().Root())); err != nil {
		return err
	}
	for _, name := range [][]byte{headBucket, entriesBucket} {
		// A small bucket lies in its parent's page, and has no root.
		if bucket := tx.Bucket(name); bucket != nil && bucket.Root() != 0 {
			if err := walk.visit(uint64(bucket.Root())); err != nil {
				return err
			}
		}
	}
	return nil
}

type pageWalk struct {
	file     io.ReaderAt
	pageSize int64
	seen     map[uint64]bool
}

func (w pageWalk) visit(page uint64) error {
	if w.seen[page] {
		return fmt.Errorf("%w: page %d is reached twice", errDamaged, page)
	}
	w.seen[page] = true
	header, err := w.read(page, 0, pageHeaderSize)
	if err != nil || binary.NativeEndian.Uint16(header[8:])&branchFlag == 0 {
		return err
	}
	elements, err := w.read(page, pageHeaderSize, branchElementSize*int(binary.NativeEndian.Uint16(header[10:])))
	for ; err == nil && len(elements) > 0; elements = elements[branchElementSize:] {
		err = w.visit(binary.NativeEndian.Uint64(elements[8:]))
	}
	return err
}

func (w pageWalk) read(page uint64, offset int64, size int) ([]byte, error) {
	const mostPages = 1 << 32 // far more than any file has, and few enough not to overflow
	data := make([]byte, size)
	_, err := w.file.ReadAt(data, int64(min(page, mostPages))*w.pageSize+offset)
	if err == io.EOF { //nolint:errorlint // readers return io.EOF itself
		err = fmt.Errorf("%w: page %d is past its end", errDamaged, page)
	}
	return data, err
}
