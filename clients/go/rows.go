package stratum

import (
	"bytes"
	"fmt"
	"math"
	"time"

	pb "stratum.example/stratum/tablepb"
)

// A Key names a row. Rows with one Partition are kept together in the order of Sort, and can be
// scanned and written together. Either may hold any bytes.
type Key struct {
	Partition, Sort string
}

// Columns has a string, a []byte, an int64, a float64 or a bool for each name. An int is written as
// an int64.
type Columns map[string]any

// A Row is what a table has under one key.
type Row struct {
	Key
	Columns Columns
	// Version is greater after every write to this key, and is never used again, even after a delete.
	Version uint64
	// ExpiresAt is when it will be deleted, by its shard's time. It is zero for never.
	ExpiresAt time.Time
}

func (k Key) message() *pb.Key {
	return &pb.Key{Partition: []byte(k.Partition), Sort: []byte(k.Sort)}
}

// copied shares nothing with c.
func (c Columns) copied() Columns {
	copied := make(Columns, len(c))
	for name, value := range c {
		copied[name] = copyOf(value)
	}
	return copied
}

func copyOf(value any) any {
	if blob, isBlob := value.([]byte); isBlob {
		return bytes.Clone(blob)
	}
	return value
}

// rowOf leaves out a column of a kind that is newer than this client.
func rowOf(row *pb.Row) Row {
	columns := make(Columns, len(row.GetColumns()))
	for name, value := range row.GetColumns() {
		switch kind := value.GetKind().(type) {
		case *pb.Value_Blob:
			columns[name] = kind.Blob
		case *pb.Value_Text:
			columns[name] = kind.Text
		case *pb.Value_Integer:
			columns[name] = kind.Integer
		case *pb.Value_Real:
			columns[name] = kind.Real
		case *pb.Value_Flag:
			columns[name] = kind.Flag
		}
	}
	key := Key{string(row.GetKey().GetPartition()), string(row.GetKey().GetSort())}
	return Row{key, columns, row.GetVersion(), timeOf(row.GetExpiresAtMs())}
}

// valueOf gives nil for nil.
func valueOf(column string, value any) (*pb.Value, error) {
	switch value := value.(type) {
	case nil:
		return nil, nil
	case []byte:
		return &pb.Value{Kind: &pb.Value_Blob{Blob: value}}, nil
	case string:
		return &pb.Value{Kind: &pb.Value_Text{Text: value}}, nil
	case int:
		return &pb.Value{Kind: &pb.Value_Integer{Integer: int64(value)}}, nil
	case int64:
		return &pb.Value{Kind: &pb.Value_Integer{Integer: value}}, nil
	case float64:
		return &pb.Value{Kind: &pb.Value_Real{Real: value}}, nil
	case bool:
		return &pb.Value{Kind: &pb.Value_Flag{Flag: value}}, nil
	}
	const kinds = "string, []byte, int, int64, float64 or bool"
	return nil, fmt.Errorf("%w: column %q is of type %T; give a %s", ErrInvalid, column, value, kinds)
}

func timeOf(ms uint64) time.Time {
	if ms == 0 {
		return time.Time{}
	}
	return time.UnixMilli(int64(min(ms, math.MaxInt64)))
}

// milliseconds is zero, which stands for none, only for zero.
func milliseconds(duration time.Duration) uint64 {
	if duration == 0 {
		return 0
	}
	return uint64(max(1, duration.Milliseconds()))
}
