package values

// A trim must take bounded time, and leave the list about its true size, by which the disk's room is promised.
// The average element is no guide, since those at one end may be far shorter than the others.

const (
	// A trim reads up to so many elements and bytes to be exact.
	mostMeasured, mostMeasuredBytes = 1 << 14, 8 * mebibyte
	mostSampledElements             = 256
)

// bytesOutside measures what a trim removes or keeps, whichever is less. If that is too much
// it samples both, and goes by the one that leaves the list larger.
func (l spreadList) bytesOutside(start, stop int) int {
	kept, size := stop-start, int(l.size)
	if kept < l.count-kept {
		if within, exact := l.measure(start, stop); exact {
			return size - within
		}
	} else if head, exact := l.measure(0, start); exact {
		if tail, exact := l.measure(stop, l.count); exact {
			return head + tail
		}
	}
	return min(size-l.sample(start, stop), l.sample(0, start)+l.sample(stop, l.count))
}

func (l spreadList) measure(start, stop int) (total int, exact bool) {
	left := stop - start
	if left > mostMeasured {
		return 0, false
	}
	for element := range (List{l.Key}).Range(start, stop) {
		if total, left = total+len(element), left-1; total > mostMeasuredBytes {
			break
		}
	}
	return total, left == 0
}

// sample estimates the bytes of a range from an element in each of some equal parts.
func (l spreadList) sample(start, stop int) (total int) {
	const spread = 7919 // a prime, so that the picks do not fall in step with a pattern
	parts := min(stop-start, mostSampledElements, max(mostMeasuredBytes/int(l.elementSize()+1), 1))
	for i := range parts {
		first, end := start+(stop-start)*i/parts, start+(stop-start)*(i+1)/parts
		total += (end - first) * len(l.get(first+i*spread%(end-first)))
	}
	return total
}
