package stratum

import "time"

// A node cannot know that a call is lost, and new calls would wait behind the replies to all such.
// So a stream is ended once it has brought those for so long, and so much of them.
const (
	cloggedTimeMin  = 3 * time.Second
	cloggedBytesMin = 4 << 20
)

// unwanted counts a stream's replies to lost calls.
type unwanted struct {
	// all are those since a new call was last answered, and unbroken those since any call was.
	all, unbroken tally
	// A call is new if its tag is later, since it was made after the first of them had come.
	lastTag        uint64
	hasLostNewCall bool
}

type tally struct {
	bytes int
	since time.Time
}

func (t *tally) add(bytes int) {
	if t.bytes == 0 {
		t.since = time.Now()
	}
	t.bytes += bytes
}

func (u *unwanted) add(bytes int, lastTag uint64) {
	if u.all.bytes == 0 {
		*u = unwanted{lastTag: lastTag}
	}
	u.all.add(bytes)
	u.unbroken.add(bytes)
}

func (u *unwanted) noteAwaited(tag uint64) {
	u.unbroken = tally{}
	if tag > u.lastTag {
		u.all = tally{}
	}
}

func (u *unwanted) noteLost(tag uint64) {
	u.hasLostNewCall = u.hasLostNewCall || tag > u.lastTag
}

// clogs says whether the stream is better ended. Awaited replies keep it, until new calls time out.
func (u *unwanted) clogs(now time.Time) bool {
	counted := u.unbroken
	if u.hasLostNewCall {
		counted = u.all
	}
	return counted.bytes >= cloggedBytesMin && now.Sub(counted.since) >= cloggedTimeMin
}
