package bench

import (
	"cmp"
	"context"
	"errors"

	"lanternfall.example/tallow/internal/tools/bench/match"
	"lanternfall.example/tallow/internal/tools/bench/workload"
)

// Playable is Loaded for Play, which can also use the data that it has changed before.
func (s *Session) Playable(ctx context.Context) (workload.Dataset, error) {
	b, err := s.readBook(ctx)
	data := cmp.Or(b.loaded, b.played)
	if err == nil && data == (workload.Dataset{}) {
		err = ErrNotLoaded
	}
	return data, err
}

// Play runs the workload of whole matches. It keeps no ledger, so the other workloads load their data again after it.
func (s *Session) Play(ctx context.Context, plan match.Plan) (*match.Result, error) {
	if s.target != Tallow && s.target != TallowGateway || (s.target == TallowGateway) != (plan.Gateway != "") {
		return nil, errors.New("matches need the target tallow, or tallow-gateway with --gateway")
	}
	data, err := s.Playable(ctx)
	if err := cmp.Or(err, plan.Validate(data)); err != nil {
		return nil, err
	}
	if err := s.writeBook(ctx, playedField, data); err != nil {
		return nil, err
	}
	if _, err := s.store.Do(ctx, "HDEL", bookKey, loadedField); err != nil {
		return nil, err
	}
	options := s.options
	options.Patient = plan.Unpaced // a closed loop bounds its own load
	return match.Run(ctx, s.store, options, data, plan)
}
