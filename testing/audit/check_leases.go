package main

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// checkLeases wants an etcd lease's key there for its TTL from each confirmed renewal, and then gone.
func checkLeases(history History, report Report) {
	renewed, revoked, listings := map[string]*Op{}, map[string]*Op{}, history.done(ListLeased)
	for _, op := range history.done(Renew) {
		if renewed[op.Key] = op; !op.Applied {
			report("a lease ended though its client kept trying every node", op)
		}
	}
	for _, op := range history.where(func(op *Op) bool { return op.Kind == Revoke }) {
		revoked[op.Key] = op
	}
	for _, lease := range history.done(Lease) {
		safeUntil, goneBy := cmp.Or(renewed[lease.Key], lease).Call+lease.Timeout, time.Duration(math.MaxInt64)
		if revoke := revoked[lease.Key]; revoke != nil {
			if safeUntil = min(safeUntil, revoke.Call); revoke.Outcome == Done {
				goneBy = revoke.Return
			}
		}
		for _, listing := range listings {
			isListed := slices.Contains(listing.Names, lease.Key)
			if isListed && (listing.Call > goneBy || listing.Final && lease.Timeout < steadyTimeout) {
				report("a key outlived its lease", lease, listing)
				break
			}
			if !isListed && listing.Call > lease.Return {
				if goneBy = min(goneBy, listing.Return); listing.Return < safeUntil {
					report("a live lease lost its key", lease, listing)
					break
				}
			}
		}
	}
}

// checkLocks wants no two holders at once. A hold's Timeout is when its lease might end.
func checkLocks(history History, report Report) {
	holds := history.done(Hold)
	slices.SortFunc(holds, func(a, b *Op) int { return cmp.Compare(a.Call, b.Call) })
	for i, op := range holds {
		for _, later := range holds[i+1:] {
			if later.Call >= min(op.Return, op.Timeout) {
				break
			}
			if later.Key == op.Key && later.Call < later.Timeout {
				report("a lock had two holders", op, later)
			}
		}
	}
}

func isTrespass(op *Op) bool { return op.Kind == Trespass && !op.Applied }

func checkRights(history History, report Report) {
	seen := map[string]bool{}
	for _, op := range history.done(Trespass) {
		if !op.Applied && !seen[op.Key] {
			report("a call was served without the right to it", op)
		}
		seen[op.Key] = true
	}
}
