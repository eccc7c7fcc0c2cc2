package records

import (
	"bytes"
	"errors"
	"io"
	"strconv"
	"testing"
)

const pipedRecords = 500

// pipedValue is now and then too long to be copied.
func pipedValue(i int) []byte {
	if i%97 == 50 {
		return bytes.Repeat([]byte{byte(i)}, 2*pipeBatchBytes)
	}
	return bytes.Repeat([]byte{byte(i)}, i%40*kibibyte)
}

func produceRecords(add func(key, value []byte) error) (err error) {
	for i := 0; i < pipedRecords && err == nil; i++ {
		value := pipedValue(i)
		err = add([]byte(strconv.Itoa(i)), value)
		clear(value)
	}
	return err
}

func TestPipePassesRecordsInOrderUntilItsConsumerFails(t *testing.T) {
	for _, failAt := range []int{0, 49, 50, 300, pipedRecords - 1, pipedRecords} {
		consumed := 0
		err := new(disk).through(func(key, value []byte) error {
			if string(key) != strconv.Itoa(consumed) || !bytes.Equal(value, pipedValue(consumed)) {
				t.Errorf("record %d has the key %s and %d bytes", consumed, key, len(value))
			}
			if consumed++; consumed > failAt {
				return io.ErrShortWrite
			}
			return nil
		}, produceRecords)
		if errors.Is(err, io.ErrShortWrite) != (failAt < pipedRecords) || consumed != min(failAt+1, pipedRecords) {
			t.Errorf("with a failure at record %d, %d were consumed, with the error %v", failAt, consumed, err)
		}
	}
}

func TestPipeReturnsItsProducersError(t *testing.T) {
	err := new(disk).through(func(_, _ []byte) error { return nil }, func(add func(key, value []byte) error) error {
		return errors.Join(produceRecords(add), io.ErrUnexpectedEOF)
	})
	if !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("the error is %v", err)
	}
}
