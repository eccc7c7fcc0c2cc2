package importer

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
)

// shownKeys is how many names a line of the report gives.
const shownKeys = 5

// Keys counts keys, and remembers the first few.
type Keys struct {
	Count int64
	names []string
	mutex sync.Mutex
}

func (k *Keys) add(name string) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.Count++
	if len(k.names) < shownKeys {
		k.names = append(k.names, fmt.Sprintf("%.80q", name))
	}
}

func (k *Keys) count() string {
	return humanize.Comma(k.Count) + " " + english.PluralWord(int(k.Count), "key", "")
}

func (k *Keys) examples() string {
	text := strings.Join(slices.Sorted(slices.Values(k.names)), ", ")
	if k.Count > shownKeys {
		text += ", ..."
	}
	return text
}

// Report is what an import did and found.
type Report struct {
	// Copied keys were written. Unchanged ones were equal already. Kept ones differed, and were not replaced.
	Copied, Unchanged, Kept Keys
	comparison

	mutex    sync.Mutex
	warnings []string
	// otherDatabases says that those have keys.
	otherDatabases bool
	// outOfReach are the source's servers that could not be asked whether it has failed over.
	outOfReach []string
	// created counts the keys that were new to Tallow, in an import that replaces none.
	created atomic.Int64
	// following says that the import kept up with the source, and followed counts the writes that it applied.
	following bool
	followed  int64
}

// comparison is what one pass over both sides found.
type comparison struct {
	// Verified keys were equal, and Differing ones not. Extra ones are in Tallow alone.
	Verified, Differing, Extra Keys

	skipped  map[string]*Keys // by reason
	activity activity         // the source's, meanwhile
	// miscounted says that the two sides have different numbers of keys.
	miscounted bool
	// cutShort, if set, says how far the pass got.
	cutShort string
}

func (r *Report) skip(reason, name string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.skipped == nil {
		r.skipped = map[string]*Keys{}
	}
	if r.skipped[reason] == nil {
		r.skipped[reason] = new(Keys)
	}
	r.skipped[reason].add(name)
}

func (r *Report) warn(warning string) {
	if !slices.Contains(r.warnings, warning) {
		r.warnings = append(r.warnings, warning)
	}
}

func (r *Report) String() string {
	lines := []string{
		fmt.Sprintf("copied %s; already equal: %s", r.Copied.count(), r.Unchanged.count()),
		fmt.Sprintf("verified %s by type, content and expiry", r.Verified.count()),
	}
	if r.following {
		lines = []string{
			fmt.Sprintf("copied %s, followed %s writes, and verified every key meanwhile", r.Copied.count(), humanize.Comma(r.followed)),
			"after the last write, counted the keys and " + lines[1] + r.cutShort,
		}
	}
	list := func(label string, keys *Keys, remark string) {
		if keys.Count > 0 {
			lines = append(lines, fmt.Sprintf("%s %s (%s): %s", label, keys.count(), remark, keys.examples()))
		}
	}
	for _, reason := range slices.Sorted(maps.Keys(r.skipped)) {
		list("SKIPPED", r.skipped[reason], reason)
	}
	list("KEPT", &r.Kept, "Tallow held another value, or a client wrote one meanwhile")
	list("DIFFERENT", &r.Differing, "Tallow does not match the source")
	list("EXTRA", &r.Extra, "only in Tallow: deleted at the source since, or never there")
	for _, warning := range r.warnings {
		lines = append(lines, "WARNING "+warning)
	}
	if r.activity != still {
		lines = append(lines, "WARNING the source was written to, or kept saving, during the comparison, so verified keys may have changed since")
	}
	return strings.Join(lines, "\n")
}

// Allowances are the ways in which the operator lets the copy differ from the source.
type Allowances struct {
	// Partial accepts the loss of what Tallow cannot hold and of other databases, and Extra the keys that only Tallow has.
	Partial, Extra bool
}

// startAfresh is the one advice that also gets rid of keys that the source has deleted.
const startAfresh = "for an exact copy, stop all writers, run FLUSHALL in Tallow, and import again"

// Verdict is nil if Tallow matches the source, as far as the allowances ask.
func (r *Report) Verdict(allow Allowances) error {
	switch {
	case r.activity != still:
		return errors.New("the source is being written to, so the copy is out of date; " + startAfresh)
	case r.Extra.Count > 0 && !allow.Extra && !r.isFirstCopy():
		return errors.New("some keys are only in Tallow, and the source may have deleted them; " + startAfresh +
			", or if they belong there, run again with --allow-extra")
	case r.Differing.Count > 0 && r.Kept.Count > 0:
		return errors.New("some keys differ; to overwrite what Tallow holds, thaw any that is frozen and run again with --replace")
	case r.Differing.Count > 0, r.miscounted:
		return errors.New("some keys differ: they were not copied, or have changed since; " + startAfresh)
	case len(r.skipped) > 0 && !allow.Partial:
		return errors.New("the copy lacks what Tallow cannot hold; to accept that, run again with --allow-partial")
	case r.otherDatabases && !allow.Partial:
		return errors.New("the source's other databases were not imported; to accept that, run again with --allow-partial")
	case len(r.outOfReach) > 0:
		return errors.New("the source may have failed over, since " + strings.Join(r.outOfReach, " and ") + " could not be asked; " +
			"check ROLE there and at any replica behind: if one has been promoted, Tallow lacks its writes, and otherwise the copy is good")
	}
	return nil
}

// isFirstCopy reports whether Tallow had none of the source's keys before, and the source still
// has all that were copied. Extra keys are then Tallow's own, and not left from an earlier import.
func (r *Report) isFirstCopy() bool {
	created := r.created.Load()
	return created > 0 && created == r.Verified.Count && r.Unchanged.Count+r.Kept.Count == 0
}
