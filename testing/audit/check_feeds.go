package main

import (
	"fmt"
	"path"
	"slices"
	"strings"
)

// checkFeeds wants each watch, of a table or of etcd, to give every change once and in order.
func checkFeeds(history History, report Report) {
	lines, watches := timelines(history, ignore), map[int64]History{}
	for _, op := range history.done(Watched) {
		watches[op.Session] = append(watches[op.Session], op)
	}
	for _, responses := range watches {
		judgeWatch(responses, lines, report)
	}
}

func judgeWatch(responses History, lines map[string]timeline, report Report) {
	type mark struct {
		version  uint64
		response *Op
	}
	start, reached, partitions, caughtUp := responses[0], map[string]int{}, map[string]mark{}, &Op{}
	// mayBeginAt says whether a watch that has said nothing of a key may take it to be in this state.
	mayBeginAt := func(line timeline, at int, op *Op) bool {
		if !start.Watch {
			first, last := line.window(start.Call, start.Return)
			return first <= at && at <= last
		}
		if start.Key == etcdLedger {
			return at == 0
		}
		first, last := line.window(start.Call, op.Return)
		return first <= at && at <= last && line[at].Value == 0
	}
	for _, op := range responses {
		for _, change := range op.Changes {
			line := lines[change.Key]
			at := line.at(change.Version)
			before, isKnown := reached[change.Key]
			reached[change.Key] = at
			first, _ := line.window(start.Call, op.Return)
			switch {
			case !strings.HasPrefix(change.Key, op.Key):
				report(fmt.Sprint("a watch was told of another's key: ", change), op)
			case isKnown && (at <= before || change.How == "existing"):
				report(fmt.Sprint("a watch was told ", change, " after ", line[before].Change), op)
			case change.How == "existing" && at < first:
				report(fmt.Sprint("a watch began with ", change, " and not ", line[first].Change), op)
			case isKnown && at > before+1, !isKnown && change.How != "existing" && !mayBeginAt(line, at-1, op):
				report(fmt.Sprint("a watch was told ", change, " and not ", line[at-1].Change), op, start)
			}
			if change.How != "existing" {
				last := partitions[path.Dir(change.Key)]
				// Rows that expire together are not one write.
				if change.Version < last.version || change.Version == last.version && last.response != op && change.How == "" {
					report(fmt.Sprint("changes came out of order, or one write's came apart, at ", change), last.response, op)
				}
				partitions[path.Dir(change.Key)] = mark{change.Version, op}
			}
		}
		if !op.Applied || op.Call == caughtUp.Call {
			continue
		}
		caughtUp = op
		for key, line := range lines {
			due, last := line.window(op.Call, op.Return)
			at, isKnown := reached[key]
			for i := due; !isKnown && i <= last; i++ {
				if mayBeginAt(line, i, op) {
					at = i
				}
			}
			if strings.HasPrefix(key, op.Key) && at < due {
				report(fmt.Sprint("a watch had caught up without ", line[due].Change), op, start)
			}
		}
	}
	if !slices.ContainsFunc(responses, func(op *Op) bool { return op.Final && op.Applied || op.Note == overtaken }) {
		report("a watch did not reach the end", responses[len(responses)-1])
	}
}
