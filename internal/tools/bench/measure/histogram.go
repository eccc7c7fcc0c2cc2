package measure

import (
	"encoding/json"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	longestRecorded   = time.Hour
	significantDigits = 2
)

// Histogram counts durations to within 1%, rounding up. The zero value is empty.
type Histogram struct {
	microseconds *hdrhistogram.Histogram
}

func (h *Histogram) counts() *hdrhistogram.Histogram {
	if h.microseconds == nil {
		h.microseconds = hdrhistogram.New(1, longestRecorded.Microseconds(), significantDigits)
	}
	return h.microseconds
}

// Record counts one duration.
func (h *Histogram) Record(d time.Duration) {
	// Only a value out of range is refused.
	_ = h.counts().RecordValue(min(max(d, 0), longestRecorded).Microseconds())
}

// Add counts all that other has counted.
func (h *Histogram) Add(other *Histogram) { h.counts().Merge(other.counts()) }

// Count is the number of durations recorded.
func (h *Histogram) Count() int64 { return h.counts().TotalCount() }

// PerSecond is Count for each second of a run.
func (h *Histogram) PerSecond(seconds float64) float64 {
	if seconds <= 0 {
		return 0
	}
	return float64(h.Count()) / seconds
}

// Percentile returns the duration that p percent of the others don't exceed.
func (h *Histogram) Percentile(p float64) time.Duration {
	return time.Duration(h.counts().ValueAtPercentile(p)) * time.Microsecond
}

// Max returns the longest duration.
func (h *Histogram) Max() time.Duration { return time.Duration(h.counts().Max()) * time.Microsecond }

// histogramJSON has the figures for people and scripts, and the counts, in
// HdrHistogram's compressed encoding, for merging.
type histogramJSON struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p999_ms"`
	Max   float64 `json:"max_ms"`
	HDR   string  `json:"hdr"`
}

// MarshalJSON implements json.Marshaler.
func (h *Histogram) MarshalJSON() ([]byte, error) {
	encoded, err := h.counts().Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	if err != nil {
		return nil, err
	}
	return json.Marshal(histogramJSON{
		Count: h.Count(),
		P50:   Milliseconds(h.Percentile(50)),
		P99:   Milliseconds(h.Percentile(99)),
		P999:  Milliseconds(h.Percentile(99.9)),
		Max:   Milliseconds(h.Max()),
		HDR:   string(encoded),
	})
}

// UnmarshalJSON implements json.Unmarshaler.
func (h *Histogram) UnmarshalJSON(data []byte) (err error) {
	var fields histogramJSON
	if err := json.Unmarshal(data, &fields); err != nil {
		return err
	}
	h.microseconds, err = hdrhistogram.Decode([]byte(fields.HDR))
	return err
}

// Milliseconds converts a duration to the unit of every report.
func Milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
