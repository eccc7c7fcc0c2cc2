package keyspace

import (
	"context"
	"errors"
	"strconv"
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
)

// partitionsOf returns partitions, numbered from 0, that answer by a function.
func partitionsOf(count int, answer func(id int, name string) (resp.Value, error)) (p Partitions) {
	for id := range count {
		p.IDs = append(p.IDs, clustermap.PartitionID(id))
	}
	p.Ask = func(_ context.Context, ids []clustermap.PartitionID, args ...string) (replies []resp.Value, err error) {
		for _, id := range ids {
			reply, failure := answer(int(id), args[0])
			replies, err = append(replies, reply), errors.Join(err, failure)
		}
		return replies, err
	}
	return p
}

func TestRandomKeyFavoursNoPartition(t *testing.T) {
	const expired = 3 // counts its keys still, but has none to give
	sizes := []int64{1, 0, 9, 50}
	p := partitionsOf(len(sizes), func(id int, name string) (resp.Value, error) {
		switch {
		case name == "DBSIZE":
			return resp.Value{Kind: resp.Int, Int: sizes[id]}, nil
		case id == expired:
			return resp.Value{Kind: resp.Null}, nil
		}
		return resp.Value{Kind: resp.Bulk, Bytes: []byte(strconv.Itoa(id))}, nil
	})
	drawn := map[string]int{}
	for range 10_000 {
		key, _, _ := p.RandomKey(t.Context())
		drawn[key]++
	}
	if len(drawn) != 2 || drawn["0"] < 800 || drawn["0"] > 1200 || drawn["2"] == 0 {
		t.Errorf("drew %v, want a tenth from partition 0 and the rest from 2", drawn)
	}
}

func TestRandomKeyAfterAMassExpiryTakesFewRounds(t *testing.T) {
	const partitions, survivor = 4096, 77
	for _, survives := range []bool{false, true} {
		asked, rounds := map[int]int{}, 0
		p := partitionsOf(partitions, func(id int, name string) (resp.Value, error) {
			if name == "DBSIZE" {
				return resp.Value{Kind: resp.Int, Int: 1000}, nil
			}
			if asked[id]++; asked[id] > 1 {
				t.Errorf("partition %d was asked twice", id)
			}
			if survives && id == survivor {
				return resp.Value{Kind: resp.Bulk, Bytes: []byte("key")}, nil
			}
			return resp.Value{Kind: resp.Null}, nil
		})
		ask := p.Ask
		p.Ask = func(ctx context.Context, ids []clustermap.PartitionID, args ...string) ([]resp.Value, error) {
			rounds++
			return ask(ctx, ids, args...)
		}
		_, found, err := p.RandomKey(t.Context())
		if err != nil || found != survives || rounds > 70 || !found && len(asked) != partitions {
			t.Errorf("found a key: %v, want %v, after asking %d partitions in %d rounds (error: %v)", found, survives, len(asked), rounds, err)
		}
	}
}

func TestAForbiddenFlushIsPartialOnlyIfItHadBegun(t *testing.T) {
	for refusing := range 2 { // as while a change of the user spreads
		flushed := false
		err := partitionsOf(2, func(id int, name string) (resp.Value, error) {
			if id == refusing && name == "FLUSHALL" {
				return resp.Value{}, errors.New("NOPERM not for you")
			}
			flushed = flushed || name == "FLUSHALL"
			return resp.Value{}, nil
		}).FlushAll(t.Context())
		if err == nil || errors.As(err, new(PartialError)) != flushed || flushed != (refusing > 0) {
			t.Errorf("when partition %d refuses: %v, and some partition was flushed: %v", refusing, err, flushed)
		}
	}
}

func TestFlushAllSaysWhetherAnythingMayHaveChanged(t *testing.T) {
	for failing, wantPartial := range map[string]bool{"DBSIZE": false, "FLUSHALL": true} {
		flushed := false
		err := partitionsOf(2, func(id int, name string) (resp.Value, error) {
			if id == 1 && name == failing {
				return resp.Value{}, errors.New("down")
			}
			flushed = flushed || name == "FLUSHALL"
			return resp.Value{}, nil
		}).FlushAll(t.Context())
		if err == nil || errors.As(err, new(PartialError)) != wantPartial || flushed != wantPartial {
			t.Errorf("when %s fails: %v, and some partition was flushed: %v", failing, err, flushed)
		}
	}
}
