package storefiles

import (
	"context"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// A damaged blob file cannot stay, since Pebble panics if a rewrite meets the damage. Nor can it go, since most tables
// may refer to it, and rewriting those takes much disk space. So it is written anew with each value in its old place.

// valueLengths has the length of each value of each block of a blob file, or 0 if no table refers to that value.
type valueLengths [][]uint32

func (l *valueLengths) set(place blob.HandleSuffix, length uint32) {
	*grownTo(grownTo(l, int(place.BlockID)), int(place.ValueID)) = length
}

// grownTo returns an element of a list, which it lengthens if need be.
func grownTo[S ~[]E, E any](list *S, index int) *E {
	*list = append(*list, make(S, max(index+1-len(*list), 0))...)
	return &(*list)[index]
}

func (m *Mender) rebuildBlobFiles(names map[string]bool) error {
	version := m.DB.DebugCurrentVersion()
	for file := range version.BlobFiles.All() {
		number := file.Physical.FileNum
		name := number.String() + ".blob"
		if !names[name] {
			continue
		}
		lengths, err := m.findValues(uint64(file.FileID))
		if err = errors.Join(err, m.Reserve(int64(file.Physical.Size))); err != nil {
			return err
		}
		err = m.replace(m.Inventory.pathOf(name), func(damaged *blob.FileReader, output objstorage.Writable) error {
			var source blob.ValueFetcher
			source.Init(&version.BlobFiles, onlyReaderOf(number, damaged), block.NoReadEnv)
			options := m.Options.MakeBlobWriterOptions(0)
			options.FlushGovernor = block.MakeFlushGovernor(math.MaxInt32, 100, 0, nil) // copyValues ends the blocks
			writer := blob.NewFileWriter(number, output, options)
			err := m.copyValues(writer, lengths, func(in blob.BlockID, id blob.BlockValueID) ([]byte, error) {
				value, _, err := source.Fetch(context.Background(), file.FileID, in, id)
				return value, err
			})
			_, closeErr := writer.Close()
			return errors.Join(err, closeErr, source.Close())
		})
		if err != nil {
			return err
		}
		delete(names, name)
	}
	return nil
}

// findValues includes the values of records that have been excised from their tables, since a rewrite copies those too.
func (m *Mender) findValues(fileID uint64) (lengths valueLengths, err error) {
	version := m.DB.DebugCurrentVersion()
	for level := range version.Levels {
		for table := range version.Levels[level].All() {
			for _, reference := range table.BlobReferences {
				if err == nil && uint64(reference.FileID) == fileID {
					err = m.searchTable(table.TableBacking.DiskFileNum.String()+".sst", &table.BlobReferences, fileID, &lengths)
				}
			}
		}
	}
	return lengths, err
}

func (m *Mender) searchTable(name string, references sstable.BlobReferences, fileID uint64, lengths *valueLengths) error {
	file, err := m.open(m.Inventory.pathOf(name))
	if err != nil {
		return err
	}
	table, err := sstable.NewReader(context.Background(), file, m.Options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, file.Close())
	}
	records, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.TableBlobContext{References: references})
	if err != nil {
		return errors.Join(err, table.Close())
	}
	for record := records.First(); record != nil; record = records.Next() {
		if value := record.LazyValue(); value.Fetcher != nil && uint64(value.Fetcher.BlobFileID) == fileID {
			lengths.set(blob.DecodeHandleSuffix(value.ValueOrHandle), value.Fetcher.Attribute.ValueLen)
		}
	}
	return errors.Join(records.Error(), records.Close(), table.Close())
}

func (m *Mender) open(path string) (objstorage.Readable, error) {
	file, err := m.Options.FS.Open(path)
	if err != nil {
		return nil, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return readable, nil
}

// replace gives write a new file in the place of a damaged one, and a reader of that, which is nil if all of it is lost.
func (m *Mender) replace(path string, write func(damaged *blob.FileReader, output objstorage.Writable) error) (err error) {
	var damaged *blob.FileReader
	input, err := m.open(path)
	if err == nil {
		defer func() { err = errors.Join(err, input.Close()) }()
		damaged, err = blob.NewFileReader(context.Background(), input, blob.FileReaderOptions{})
	}
	if err != nil && !errors.Is(err, errUnsound) {
		return err
	}
	output, err := m.createAnew(path)
	if err != nil {
		return err
	}
	return write(damaged, objstorageprovider.NewFileWritable(output))
}

// copyValues takes a value for lost only where the inventory has placed the damage, so no earlier read can have found it sound.
// It goes on after an error, since Pebble panics on closing a file that has no block.
func (m *Mender) copyValues(writer *blob.FileWriter, lengths valueLengths, fetch func(blob.BlockID, blob.BlockValueID) ([]byte, error)) (err error) {
	for blockID, inBlock := range lengths {
		for valueID, length := range inBlock {
			var value []byte
			if length > 0 && err == nil {
				value, err = fetch(blob.BlockID(blockID), blob.BlockValueID(valueID))
			}
			if errors.Is(err, errUnsound) {
				value, err = m.StandIn(int(length)), nil
			}
			writer.AddValue(value)
		}
		writer.AddValue(nil)     // a block without values would take no number
		writer.FlushForTesting() // nothing else ends a block
	}
	return err
}

// onlyReader is a blob.ReaderProvider. Pebble does not export the type of file numbers, so that is inferred.
type onlyReader[Number any] struct{ file *blob.FileReader }

func onlyReaderOf[Number any](_ Number, file *blob.FileReader) onlyReader[Number] {
	return onlyReader[Number]{file}
}

func (o onlyReader[Number]) GetValueReader(context.Context, Number) (blob.ValueReader, func(), error) {
	if o.file == nil {
		return nil, nil, errUnsound
	}
	return o.file, func() {}, nil
}
