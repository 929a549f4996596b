package main

// A restore may change some rows' versions and the ends of their TTLs. This undoes just those changes, so that the checker sees any other.

import "slices"

// A point's label is up to 2 s later than its instant.
const labelLag, labelLead = 2*second + 10_000, 10_000

// A table's restore sends what each row has left of its TTL, which counts from when that write arrives.
const loadDelayMsMax = 10_000

type partitionVersion struct {
	partition string
	version   uint64
}

type restore struct {
	isOfTable bool // Then all rows have new versions.
	highest   uint64
	oldRows   map[Row]Row              // by their columns
	underWay  map[partitionVersion]*Op // The parts of transactions that may end only after the restore.
}

func columnsOf(row Row) Row {
	row.Version, row.ExpiresMs = 0, min(row.ExpiresMs, 1)
	return row
}

func restoreOf(original *Record, momentMs int64, isOfTable bool) *restore {
	r := &restore{isOfTable: isOfTable, highest: original.highestVersion(), oldRows: map[Row]Row{}, underWay: map[partitionVersion]*Op{}}
	parts, byID := map[int64]*Op{}, original.byID()
	for _, o := range byID {
		if o.PartOf != 0 {
			parts[o.ID], parts[o.PartOf] = o, byID[o.PartOf]
		}
	}
	for _, change := range original.TableHistory {
		if change.Change != Written {
			continue
		}
		r.oldRows[columnsOf(change.stored())] = change.stored()
		// Each part has a put that names it. It may take effect after its call has ended.
		if o := parts[change.Writer]; o != nil && change.Updater == 0 && change.Sum == 0 {
			if ended := max(o.End, (change.TimeMs+lagMsMax)*1000); o.Start <= momentMs*1000+labelLead && ended >= momentMs*1000-labelLag {
				r.underWay[partitionVersion{change.Partition, change.Version}] = o
			}
		}
	}
	return r
}

func (r *restore) takeOldRows(reads []*Op) {
	for _, read := range reads {
		for i, row := range read.Rows {
			if old, ok := r.oldRows[columnsOf(row)]; ok && read.DB == "table" && r.mayHaveMade(row, old, read) {
				read.Rows[i] = old
			}
		}
	}
}

func (r *restore) mayHaveMade(row, old Row, read *Op) bool {
	part, latestEndMs := r.underWay[partitionVersion{old.Partition, old.Version}], old.ExpiresMs
	if r.isOfTable {
		latestEndMs += loadDelayMsMax
	} else if part == nil || row.Version <= r.highest {
		return false
	}
	// A TTL that such a part gives begins anew, at some time before the read.
	if part != nil {
		if i := slices.IndexFunc(part.Mutations, func(m Mutation) bool { return m.Key == row.Key && m.TTLMs > 0 }); i >= 0 {
			latestEndMs = max(latestEndMs, read.End/1000+part.Mutations[i].TTLMs+lagMsMax)
		}
	}
	return old.ExpiresMs <= row.ExpiresMs && row.ExpiresMs <= latestEndMs
}
